# On a full disk, a pinned tip lost its retraction

**Found.** By an independent test of the clients, on real processes. Another program kept the disk full until retention had removed the retraction.

**Cause.** The failed copy was only repeated, from the log, and reported nowhere.

**Fix.** [The archive](retention-undoes-retraction.md) keeps an unwritten chunk in memory. The store writes it right after the removal has freed space, repeats that every second, and warns `storage_failed` meanwhile.

**Second fix.** If another program took the freed space first, and the node stopped before any was free again, the amendment was still lost. Retention now removes nothing until the chunks are written,
for which its reserve holds the size of the last chunk and a sixteenth of the log's more. It does not wait for the file of the budgets, because a secret's holder has that count too.

An independent test lost a retraction again while the reserve omitted that chunk, at desks whose own small log had filled the disk. The chunks now also get the freed space before any commit (`TestReserveOfASmallLogHoldsTheLastChunk`).

**Third fix.** A removal with more amendments than the reserve held still preceded their write. Retention now always waits. Each segment counts the bytes of its records that claim to be amendments, and the reserve
holds those too, up to the 20 MiB of a whole new archive. A fixed reserve of that size would not fit on small disks.

**Tests.** `TestUnwritableArchiveLosesNoRetractionAndIsReported`, `TestRestartWithAnUnwritableArchiveLosesNoRetraction`, `TestRetentionFreesAFullDiskOnlyAfterItHasArchivedTheAmendments` and `TestRetentionAwaitsTheArchiveIfAnotherProgramTakesTheReserve`.

**Cost.** Up to 20 MiB of disk, and an unused field of the manifest. If another program takes the reserve, or the archive fills the disk, that stays full until its user frees space. The node warns `storage_failed` meanwhile.
