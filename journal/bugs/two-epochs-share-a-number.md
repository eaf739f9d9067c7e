# A minority kept the positions of an epoch that the chain had skipped

A new epoch can reach only a minority, whose directories then list tips while the majority continues the earlier epoch. After the operator's next epoch, the minority kept its listings up to that one's base.
It missed the tips that the chain has there, without a gap, and could accept its own unlisted ones.

The first fix marked such a term as skipped. But the command knows the epoch only from `signed-epoch.bin`, and on a host without the latest one it signs the same number again.

**Fix.** A node [verifies by hash](fork-across-missing-heights.md) that its positions precede an epoch's base, whatever the numbers say. That replaced the skipped terms.
A node did not take a second epoch of its own number, so the minority accepted nothing, and the side with the lower height answered busy. Epochs now have [unique IDs](../forks-and-epochs.md), and every node takes the highest.

Tests: `TestPositionsOfAnAbandonedBranchAreUndone` and `TestLaterOfTwoEpochsWithOneNumberIsContinued`.

On real nodes, an independent tester then got 55 false acceptances from 2 of 10 relays: their directories counted the majority's synced heights, because a probe reply named only the epoch's number. It now has a digest of the epoch.
