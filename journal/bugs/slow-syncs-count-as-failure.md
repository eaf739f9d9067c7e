# Syncs of 4 s counted as a hanging disk

Found by an independent attempt to break the store's fixes.

The segment's and the index's sync shared [the timeout of 5 s](hanging-sync-raises-no-warning.md). Each now has its own.
The second sync still costs such disks much: with 4 s per sync at 5 of 6 relays, 1 of 60 tips was accepted within a minute, against 16 of 61 at 5e65a64 (one run each).

Test: `TestSlowSyncsAreNoFailure`.
