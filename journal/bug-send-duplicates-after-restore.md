# One `send` broadcast twice if the data directory was restored meanwhile

**Found.** By an independent test of the [stamp](bug-send-duplicates-after-outage.md). The answer was lost, and a copy was
restored within a minute in a quiet network.

**Cause.** The stamp judged the outbox by the log's cursor, which the copy also had.

**Fix.** 24 bits of the outbox's nonce stay the same until the outbox is found missing or restored, and the stamp includes
them.

**Limit.** A snapshot of the whole machine restores the nonce file too. It is noticed if the log had grown, or by the
[stored uptime](bug-step-with-restart-defeats-stamp.md) if it precedes the stamp by a restart or 2 minutes. A later one can have the same bytes as the disk after a crash before the request.

**Tests.** `TestOutboxGenerationChangesOnlyWithALossOrRestoration`, `TestOnlyARecentStampOfThisLogStores`.
`TestRepeatAfterARecentMachineSnapshotIsNotStored` is an expected failure.

**Cost.** Two writes' nonces differ in 40 random bits instead of 64.
