# A hanging write of `directory.db` froze the whole node

**Found by** two independent tests.

**Symptom.** While the write of a meta page hung, the node answered neither its API nor probes. A hanging sync gave no warning.

**Cause.** Each read transaction takes the lock that bbolt holds during that write, and the core read under the driver's mutex.

**Fix.** Reads run on their own goroutines, and the core asks again, as for the log. The sequencer starts all lookups of a checkpoint at once. An access that takes over 5 s is a `storage_failed`.

**Test.** `TestHangingDiskBlocksNoCallAndIsReported`, `TestReadsSeeEverySyncedWriteAndSurviveRestarts` and `TestPendingReadsAreNoProblemAndDelayLittle`.

**Cost.** Each lookup passes to another goroutine. With the check of its pages, 2,048 lookups among a million keys take 33 to 37 ms instead of 5 to 8 ms, in three alternating runs.
