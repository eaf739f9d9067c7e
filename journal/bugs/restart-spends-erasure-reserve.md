# On a full disk, a restart spent the reserve for erasures

An independent test of [the reserve](full-disk-keeps-accepted-tip.md) restarted a desk with a full disk. Closing a channel and the erasure at the stop then failed.

**Cause.** Each process adds 15 KB of padding. The first write took that from the reserve, which was then too small for the larger file. A larger margin would have
covered only a fixed number of restarts.

**Fix.** A write uses the reserve only if the next one of its size still could. A process that has no room for its padding writes without it.

**Tests.** `TestFullDiskAllowsAnErasureButNoNewRecord` and `TestErasureOmitsPaddingThatHasNoRoom`.

**Cost.** The size of such a file shows how many sealed receipts it has.

The outbox now [pads its own body](../disk-writes.md#the-outbox), and the test is `TestFullDiskAllowsEveryErasureButNoLargerBody`.
