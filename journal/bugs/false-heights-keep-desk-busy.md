# Neighbors that claimed a higher head kept a desk busy

**Found by** the random fault schedule 78104, which had busy answers without any load.

**Cause.** A node was current only if five of its eight outbound neighbors announced no head beyond its own. Four liars thus kept it from being ready until it had replaced one of them.
With a fifth colluding, 5.6% of the desks have four, by calculation. Such a desk answers busy, and defers its pending tips as after an outage.

**Fix.** A claim does not outweigh a proof. A recent head that was signed after a neighbor's first status is at least what that neighbor had. A neighbor that cannot supply the height that it claims no longer counts as ahead either,
which also works while the directories are down. A neighbor that does not answer at all then still counts against the node, until its link is closed after 10 s.

**Test.** `TestFalseHeightsOfMostNeighborsLeaveANodeCurrent`. The schedule had 21 busy answers, and now has none.
