# A minority kept the positions of an epoch that the chain had skipped

A new epoch can reach only a minority, whose directories then list tips while the majority continues the earlier epoch. After the operator's next epoch, the minority kept its listings up to that one's base.
It missed the tips that the chain has there, without a gap, and could accept its own unlisted ones.

The first fix marked such a term as skipped. But the command knows the epoch only from `signed-epoch.bin`, and on a host without the latest one it signs the same number again.

**Fix.** A node [verifies by hash](fork-across-missing-heights.md) that its positions precede an epoch's base, whatever the numbers say. That replaced the skipped terms.
A node does not take a second epoch of its own number, so until the next one the minority accepts nothing, and the side with the lower height answers busy. `operator directories` therefore warns `checkpoint_conflict` when it meets both, and `appoint` continues the one that more relays have.

Tests: `TestPositionsOfAnAbandonedBranchAreUndone` and `TestTwoEpochsWithOneNumberAreAConflictThatTheMajorityWins`.

On real nodes, an independent tester then got 55 false acceptances from 2 of 10 relays: their directories counted the majority's synced heights, because a probe reply named only the epoch's number. It now has a digest of the epoch.
