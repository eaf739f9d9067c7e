# A failed commit kept the disk full after retention had removed every entry

Two independent tests found this variant of [an earlier bug](retention-cannot-free-full-disk.md), on disks with under 9 MB for the log.

**Cause.** A commit synced its whole backlog or nothing. Its partial write took every block that retention freed.

**Fix.** On a full disk, a commit truncates the failed write and halves its batch. That alone stalled at the second removal, because an empty log had no reserve for its key file. It now keeps one.

**Tests.** `TestBacklogThatExceedsTheDiskIsCommittedInParts`, `core/retention_leaves_disk_full` and `clients/backlog_keeps_disk_full`.

**Cost.** Up to 12 failed writes a second instead of one while the disk is full, and 128 KiB for an empty log.
