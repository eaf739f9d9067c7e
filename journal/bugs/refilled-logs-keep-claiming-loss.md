# In a network older than its retention, disks that were erased in turn gave false gaps

An independent test of the core found that [the earlier fix](sequential-disk-loss-causes-gap.md) held only until the first removal.

**Cause.** An erased relay then always records a gap for the removed past. It took that for a proof of its loss, and claimed the loss until its next restart.

**Fix.** It keeps that claim only if the gap reaches the start of its process.

**Test.** `TestLogsThatAreErasedInTurnAfterARemovalClaimOnlyThatRemoval` and `core/refilled_logs_keep_claiming_loss`. The fix costs nothing.
