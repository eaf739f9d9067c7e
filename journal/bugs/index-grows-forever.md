# Partly open: the directories' index grows forever

**Found by** a review of the limits.

**Symptom.** It takes about 100 bytes per tip, or 1.7 GB a day at the peak rate. A 32-bit program cannot map a large file, which a run of such a program on a growing `directory.db` showed:

| Address space | Before | Now |
|---|---|---|
| 3 GiB, as under a 32-bit kernel | At 1,029 MiB all reads failed, so nobody could fetch the index. The node did not start again, and its error suggested to delete the file | Writes stop at 1,010 MiB with an error that says to keep the file. Reads and restarts work |
| 4 GiB | Writes stopped at 2,042 MiB with `invalid argument`, and the operator's guide said to delete the file | The same limit applies |

**Cause of that.** Beyond 1 GiB, bbolt unmaps the file and then asks for 2 GiB. Deleting the only directory's file would have [ended the channels below the floor](rebuilt-index-lists-again.md).

**Fix.** A 32-bit program gives bbolt a limit of 1 GiB, at which a write fails like one on a full disk. The directory signs nothing that it has not synced, and can still serve its index.
A file that cannot be mapped gets the same error at the start. Tests: `TestDirectoryDatabaseAtItsSizeLimitKeepsItsData` and `TestDirectoryThatCannotWriteStillServesItsIndex`.

**Cost.** A 32-bit program under a 64-bit kernel stops at 1 GiB instead of 2. A file that is already larger may still grow to 2 GiB.

**Why the growth has no fix.** A feed can continue after any pause, and a stored tip can be renewed after any absence. The directories must list such a tip exactly if they have not listed its ID or its sequence before.
A state of bounded size is the same for two different sets of listed IDs, so it gives a wrong verdict on an ID that is in only one of them. That either repeats a tip or loses one.
A bound therefore needs a time after which feeds end and stored tips fail. A database without a memory map would only remove the 32-bit limit, and needs a migration.

The leader's stop at 256 MiB of raft log is no such leak. Entries are deleted once most relays and the directory's own log have their tips, so that limit only holds back a chain that is ahead of its replication.
[The transfer of the index resumes](index-transfer-restarts.md).

Expected failure: `TestIndexStopsGrowingAtASteadyLoad`.
