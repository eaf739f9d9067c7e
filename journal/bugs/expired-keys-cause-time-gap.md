# Two lying neighbors gave a complete log a gap

An independent attempt to break [the gap for expired tips](late-tip-expires-without-gap.md) found it. No release had it.

**Cause.** Two witnesses sufficed, and half of the nodes have two colluding neighbors.

**Fix.** It takes four. With two or three, the node dials spare links for 10 s, and then needs more witnesses than the fault bound allows among all of its outbound links.

**Test.** `TestTwoNeighborsWithAnExpiredMessageCauseNoGap` and `TestSpareLinksConfirmAnExpiryThatMostNeighborsWithhold`.

**Cost.** Two liars can delay the stored progress by 10 s after an absence that spans a full hour. Four can still cause such a gap, which ends no channel.
