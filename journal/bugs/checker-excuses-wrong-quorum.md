# The checker excused the fork that a wrong quorum allows

The simulator's `fork` behavior signed only its own branch. A twin with the same key now follows the altered log and signs that too.

With a quorum of half the directories, both branches were then certified, but the run still passed: the checker computed the tolerated faults from the build's own quorum.
It now tolerates one directory, and `TestForkingLeaderOnlyStopsAcceptanceUntilTheNextEpoch` fails under that build with 16 violations of I1.
