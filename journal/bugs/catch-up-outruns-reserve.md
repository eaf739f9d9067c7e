# A catch-up that filled a small disk kept it full

**Found.** By an independent test of [the wait for the archive](full-disk-loses-retraction-of-pin.md), which had made it common. Of 16 desks with 1.5 to 4 MB that returned to a backlog with many corrections, 7 delivered nothing more. Two did so without corrections.

**Cause.** The reserve grew after each commit, so one large commit took its space. The archive's chunks, or the manifest with the early keys of that commit, then never fitted.

**Invariant.** The reserve has grown for an entry before that entry is committed.

**Fix.** A commit first extends the reserve for its batch. On a full disk it returns that growth, and halves the batch. The reserve also counts the early keys, and the manifest twice.

**Test.** `TestBacklogOfAmendmentsThatExceedsTheDiskLeavesRoomForTheArchive`. On real processes, all 7 desks with 2 to 4 MB then caught up, in one run with corrections and in one without.

**Cost.** Delivery pauses while the disk has no room for the reserve.

**After an upgrade.** An earlier release's reserve has no room for the archive, and cannot grow on a full disk. A further independent test left 3 of 5 such desks full, because retention archived their whole expired log at once.
While the reserve is short, it now archives and removes one segment at a time (`TestRetentionWithAShortReserveArchivesOneSegmentAtATime`). If even the first segment's amendments do not fit, the user must free space.
