# `--failed-bursts` forced no retry of a window

**Found by** an independent test of the lab.

**Symptom.** 0 of 38 channel broadcasts were retried under `--failed-bursts 3`, so P4 had never been measured for
retried channels.

**Cause.** The controller recorded the round of emission, and compared it with the round of the leaf cell, which is the
window's last. It also could not open later copies, whose inner cell was sealed rounds earlier.

**Fix.** It records a tree under the round of its leaves, remembers each shared cell until its release, and counts every
message of the cell.

**Test.** `TestBurstsAreCountedAndForcedToFail/windows`.
