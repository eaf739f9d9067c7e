# Tips that had waited for a full disk were removed before anyone could read them

An independent test of the store's fixes found it, with a disk that stayed full for longer than `retention_age`. Readers got a `retention` gap.

**Cause.** An entry's age counted from its append, although readers see it only after its sync.

**Fix.** After a failed commit, a segment's age counts from its last write. That time is in memory, so a restart ends the extension.

**Tests.** `TestBacklogOfAFullDiskIsRetainedFromItsCommitOn` and `clients/full_disk_backlog_expires_unread`.

**Cost.** A [backlog that exceeds the disk](retention-leaves-disk-full.md) takes one `retention_age` for each part.

The entries that had awaited a *hanging* sync still aged from their append, and now count as late too (`TestBacklogOfAHangingDiskIsRetainedFromItsCommitOn`).
