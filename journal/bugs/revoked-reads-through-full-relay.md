# Open: a revoked desk can read through a relay that restarts with a full disk

Found by an independent test of the operator's tools.

A node wrote a downloaded roster to its disk before it applied it. A relay with a full disk therefore kept the old one, and served the revoked desk.

Rosters are now assembled and applied in memory. Another goroutine stores them and repeats a failed write every second, so a disk that hangs delays nothing either.
A relay that restarts before the write has succeeded uses the old roster until it has downloaded the new one again.
A possible fix, not built: after a start, a relay serves no desk until its neighbors have named their rosters.

Test: `TestRosterIsAppliedWhileItCannotBeStored`. `TestRestartKeepsARosterThatCouldNotBeStored` is expected to fail.
