# A restored copy of a running desk could reject every cursor

**Closed by checkpoints.** The copied manifest says by itself which positions were delivered, so only a missing entry that it does not cover rejects cursors. The test is `TestCopyWhoseManifestPrecedesARemovalKeepsItsCursors`. The rest describes the state before that.

An independent attempt to break [the fix for such copies](live-backup-repeats-tips.md) found this price of it.

**Cause.** Retention removes a segment after the manifest was copied. The copy then has neither its records nor their keys, and the node rejects all later cursors.

**Why it stays.** [Without the keys](destroyed-keys-duplicate-tips.md), the node cannot tell those tips from missed ones. A valid cursor would silently get them again from any neighbor that retains them, which is worse than an error.

Expected failure: `core/live_backup_rejects_earlier_cursor`.
