# On a full disk, a feed with many pending tips could not be closed

An independent attempt to break [the shorter records](upgrade-exceeds-erasure-reserve.md) found it. No release had it.

**Cause.** Without its trailing zeros, each pending record grew by a byte at the closure, and the reserve had no room for that.

**Fix.** The fields that can change are always stored.

**Tests.** `TestChangesOfAPendingRecordKeepItsSize` and `TestFullDiskKeepsNoTraceOfASender/ClosureWith256PendingTips`.
