# A program that kept the disk full took the erasure's reserve

An independent audit of the fixes found an accepted tip's ID in the outbox after 135 s and a stop.

**Cause.** The acceptance and the erasure are two writes. The first spent the reserve and freed the replaced file's blocks, which the other program took.

**Fix.** A hard link keeps the replaced file, which is overwritten with zeros and becomes the next reserve.

**Tests.** `TestErasuresNeedNoFreedBlock` and `TestFullDiskKeepsNoTraceOfASender/FeedIsRefusedMeanwhile`.

**Limit.** It does not help on a file system without hard links, or one that copies on write [other than Btrfs](full-btrfs-prevents-erasure.md). The node then warns `storage_failed`, as before.
