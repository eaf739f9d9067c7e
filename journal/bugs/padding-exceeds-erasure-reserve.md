# On a full disk, the 129th sealed receipt blocked every erasure

An independent test of the clients found this variant of [an earlier bug](full-disk-keeps-accepted-tip.md).

**Cause.** The padding grew by 15 KB, for which the reserve has no room, and only a process's first write could omit it.

**Fix.** Any write whose padding would grow can omit it.

**Tests.** `TestErasureOmitsAFurtherBlockOfPaddingThatHasNoRoom` and `TestFullDiskKeepsNoTraceOfASender/PaddingNeedsAFurtherBlock`.

**Cost.** The file then shows the exact number of receipts, instead of that there are over 128.

The outbox now [pads its own body](../disk-writes.md#the-outbox), and the test is `TestFullDiskAllowsEveryErasureButNoLargerBody`.
