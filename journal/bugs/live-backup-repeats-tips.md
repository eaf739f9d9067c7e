# After a backup of a running desk was restored, a stored cursor repeated tips

An independent test of the clients found it with `tar`, which copied the manifest after the segments.

**Cause.** The manifest counted records that the copy lacked. They kept their positions, so cursors past them stayed valid, but their keys were gone, so the node fetched them again.

**Fix.** If a segment is shorter than the manifest says and has lost keys, the start begins a new epoch at the first of them. Later cursors get `unknown_cursor`, as after any rollback.
Cutting the log there was rejected, because key files and the stored progress can refer to later positions.

An independent attempt to break this found two more cases. A copy can lack the key file of removed records (`core/live_backup_loses_keys`), which now starts an epoch too.
And the epoch's position depended on the key files, so the next start rejected all cursors again (`core/restart_after_live_backup_rejects_cursors`).

**Tests.** `TestCopyWithALaterManifestRejectsCursorsIntoItsMissingRecords`, `TestCopyWithoutTheKeysOfRemovedRecordsRejectsCursorsPastThem` and `clients/live_backup_repeats_tips`.

**Cost.** One `stat` per segment that no key file covers, at each start. If the copy has the keys without the records, those stay `unreadable` gaps, like damaged records.
