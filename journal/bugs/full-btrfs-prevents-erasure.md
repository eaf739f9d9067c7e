# A full Btrfs prevented the erasure of an accepted tip

Known from reading since [the reserve](other-writer-takes-erasure-reserve.md) was built, and then reproduced on a loop device.

**Cause.** Btrfs copies on write, so overwriting the reserve needs free blocks too. The outbox kept the tip's ID for as long as another program kept the disk full.

**Fix.** Each new outbox and the reserve get the attribute that disables copying. A reserve of an earlier release is emptied once, because only an empty file takes it.

**Test.** `TestErasureSucceedsOnAFullBtrfs`, which is skipped without root, a loop device and `mkfs.btrfs`.

**Cost.** Btrfs keeps no checksum of those two files. The outbox has its own.

**What remains.**

- ZFS and APFS have no such attribute, and Btrfs copies each block once after a snapshot. No program can then change a file without a free block.
- A stopped node erases nothing. It must keep a pending tip, and the receipt that no client has read, for its next start.
- Beyond 128 tips in 2 minutes, the outbox's size shows a busy desk. Hiding that would make every desk write the size of the busiest each second.
