# One failed directory sync stopped a node, but only if it was sending

An independent test of the sender failed one `fsync` of the data directory during a submission. The node exited and logged that, which marks it as a sender.

**Cause.** After such an error either snapshot may be the durable one, so neither answer to the core is safe, and the daemon gave up.

**Fix.** It writes the same snapshot every second until that succeeds. The test is `TestWriteWithAnUnknownOutcomeIsRepeatedUntilItSucceeds`.

**Cost.** Submissions wait for as long as the fault lasts, and the status warns `storage_failed`.
