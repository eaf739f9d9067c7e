# A minority kept the positions of an epoch that the chain had skipped

A new epoch can reach only a minority, whose directories then list tips while the majority continues the earlier epoch. The operator's next epoch gave the skipped number an empty term at its own base.
So the minority kept its listings up to that position. It missed the tips that the chain has there, without a gap, and could accept its own unlisted ones.

A term is now marked as skipped, and names the position at which that epoch departed from the chain. Comparing the two epochs at the node was rejected, because the outbox stores only an epoch's number.

Tests: `TestListingsOfAnEpochThatOnlyAMinorityHasAreVoid` and `TestListingOfASkippedEpochIsNeitherDoneNorAccepted`. It has not run on real nodes.

**Open.** The command knows such an epoch only from `signed-epoch.bin`. On a host without the latest one it signs the same number again, and no later epoch tells the two apart.
Left to try: put each earlier epoch's hash into its term, and store it in the outbox.

Expected failure: `TestEpochOfAMinorityIsVoidWithoutItsRecord` in `internal/admin/appointment`.
