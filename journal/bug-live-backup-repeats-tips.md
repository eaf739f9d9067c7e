# After a backup of a running desk was restored, a stored cursor repeated tips

An independent test of the clients found it with `tar`, which copied the manifest after the segments.

**Cause.** The manifest counted records that the copy lacked. They kept their positions, so cursors past them stayed valid, but their keys were gone, so the node fetched them again.

**Fix.** If a segment is shorter than the manifest says and has lost keys, the start begins a new epoch at the first of them. Later cursors get `unknown_cursor`, as after any rollback.
Cutting the log there was rejected, because key files and the stored progress can refer to later positions.

**Tests.** `TestCopyWithALaterManifestRejectsCursorsIntoItsMissingRecords` and `clients/live_backup_repeats_tips`.

**Cost.** One `stat` per segment that no key file covers, at each start. If the copy has the keys without the records, those stay `unreadable` gaps, like damaged records.
