# A hanging write of the outbox raised no warning

An independent audit stalled the sync of the nonce file. No submission was answered, and the status showed nothing.

**Cause.** Only writes that had returned counted.

**Fix.** One that has run for 5 s causes `storage_failed`. Its submissions still wait, because their outcome is unknown.

**Tests.** `TestHangingWriteOfTheOutboxCountsAsFailing` and `TestNodeReportsAndOutlastsDiskFaults/HangingSyncOfTheNonceFile`.
