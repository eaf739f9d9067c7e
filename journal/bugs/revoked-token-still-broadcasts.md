# A token's waiting submission was sent after its revocation

**Found.** By an independent test of the clients, on real processes.

**Cause.** The revocation was checked once, and the submission then waited up to 20 s for the node's start.

**Fix.** Each call of the core checks it, under the driver's mutex.

**Test.** `TestRevocationEndsASubmissionThatAwaitsTheStart`.
