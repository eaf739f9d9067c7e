# On a full disk, a pinned tip lost its retraction

**Found.** By an independent test of the clients, on real processes. Another program kept the disk full until retention had removed the retraction.

**Cause.** The failed copy was only repeated, from the log, and reported nowhere.

**Fix.** [The archive](retention-undoes-retraction.md) keeps an unwritten chunk in memory. The store writes it right after the removal has freed space, repeats that every second, and warns `storage_failed` meanwhile.

**Second fix.** If another program took the freed space first, and the node stopped before any was free again, the amendment was still lost. Retention now removes nothing until the chunks are written,
for which its reserve holds the size of the last chunk and a sixteenth of the log's more, up to 512 KiB. It does not wait for the file of the budgets, because a secret's holder has that count too.

An independent test lost a retraction again while the reserve omitted that chunk, at desks whose own small log had filled the disk. The chunks now also get the freed space before any commit (`TestReserveOfASmallLogHoldsTheLastChunk`).

**Rejected.** Waiting without a reserve would keep a disk full that the log itself has filled. A reserve for any flood of amendments would need up to 20 MiB.

**Tests.** `TestUnwritableArchiveLosesNoRetractionAndIsReported`, `TestRestartWithAnUnwritableArchiveLosesNoRetraction` and `TestRetentionFreesAFullDiskAndArchivesFirstWhatTheReserveHolds`.

**Cost.** That much disk. A fixed 512 KiB failed `BurstExceedsTheDisk`, whose disk has 2 MiB.

**Limit.** If one removal on a full disk changes more of the chunks than this process has been able to reserve, and over 32 KiB, it precedes their write as before.
