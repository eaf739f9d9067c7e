# Directories that signed nothing were shown as `live`

**Found by** two independent tests.

**Symptom.** With two full disks, no tip was accepted, and `directories` printed "4 of 4 directories are live".

**Cause.** `live` meant that a directory had its key and its index.

**Fix.** A directory reports a failing or hanging database, and the last checkpoint that it has computed from its durable log. It is `stopped` if that is over 10 s and four heights behind the head. The header's `LiveDirectories` was not used, because a directory with a full disk keeps reporting.

**Test.** `TestDirectoryThatHasFallenBehindIsNotLive` and `TestHangingDiskBlocksNoCallAndIsReported`.

**Cost.** None.
