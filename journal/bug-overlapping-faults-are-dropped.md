# Overlapping faults were dropped silently

**Found by** an independent test of the lab.

**Symptom.** A fault that began during another one on the same peers left the report unchanged.

**Cause.** `full_disk` and `read_error` were flags, which the first end cleared. Other faults select among the running
peers, and an empty selection went unnoticed.

**Fix.** Disk faults are counted. A fault that selects nobody, or too few because another fault has stopped peers for a
while, is in `not_applied`, which makes the run inconclusive.

**Test.** `TestDiskFaultOutlastsAnEarlierOneThatItOverlaps`, `TestFaultThatMissesStoppedPeersIsListed`.

**Rejected.** Letting crashes select paused peers would move the stored regression schedules off the paths that they
test.
