# Overlapping faults were dropped silently

**Found by** an independent test of the lab.

**Symptom.** A fault that began during another one on the same peers left the report unchanged.

**Cause.** `full_disk` and `read_error` were flags, which the first end cleared. Other faults select among the running
peers, and an empty selection went unnoticed.

**Fix.** Disk faults are counted. A fault that selects nobody, or too few because another fault has stopped peers for a
while, is in `not_applied`, which makes the run inconclusive.

That first fix missed senders that `kill_sender` has stopped, because their downtime depends on the run. Their restart ended a planned crash early, and
its disk state was never applied. The checker now lists those overlaps too.

**Test.** `TestDiskFaultOutlastsAnEarlierOneThatItOverlaps`, `TestFaultThatMissesStoppedPeersIsListed`,
`TestOverlappingCrashMakesTheVerdictInconclusive`.

**Rejected.** Letting crashes select paused peers would move the stored regression schedules off the paths that they
test.
