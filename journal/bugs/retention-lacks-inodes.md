# Retention could not free a disk without inodes

**Found.** By an independent reading of the store.

**Cause.** Retention creates a key file and a manifest before it deletes anything, and the reserve freed one inode. If that attempt failed, commits also took the reserve's space before the next one.

**Fix.** The reserve has seven more empty files, and grows again after a failed attempt.

**Test.** `TestRetentionWorksWithoutAFreeInode`.
