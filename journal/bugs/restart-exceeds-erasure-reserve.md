# A restart on a full disk made every write of the outbox fail

**Found.** By an independent test of [the stored uptimes](step-with-restart-defeats-stamp.md), which had caused it. Another program kept the disk full.

**Cause.** Each start added 16 bytes to the file, and the reserve then has only the previous file's size.

**Fix.** The list of uptimes always has 32 elements.

**Test.** `TestRestartsAddNoRunsToTheOutbox`, and `TestFullDiskKeepsNoTraceOfASender/ClosureAfterRestarts`.

**Cost.** 512 bytes per write.
