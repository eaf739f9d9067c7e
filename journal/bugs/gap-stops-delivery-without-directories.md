# A desk with a recent gap delivered nothing while the directories were down

**Found** on real processes: a desk that had started empty delivered 0 of 602 tips in 100 s without a quorum, and all of them afterwards.

**Cause.** A gap raises the bar over every hour that it can cover. After a history of under about two hours, those are the hours that senders sign, so no tip was delivered without a position.

**Fix.** The bar only keeps a replay from following its successors. The node already stores its last 4,096 channel gaps, so without checkpoints it now delivers an overdue tip that is behind none of them.
Colluders can then have it deliver a tip of its time gap late, but once and in order. The checker's invariant 6 permits that after the wait for a verdict if the node can have lacked checkpoints, and P3 still judges the order.

**Limit.** A renewed tip still waits, and so does every tip if that table is full. A successor of a tip in the time gap waits too: a channel gap without a listing would let withholding neighbors cause a loss.

**Test.** `TestDeskWithAGapDeliversNewTipsButNoSkippedOneWhileTheDirectoriesAreDown`.
