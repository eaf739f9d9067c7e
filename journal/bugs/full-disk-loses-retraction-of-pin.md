# On a full disk, a pinned tip lost its retraction

**Found.** By an independent test of the clients, on real processes. Another program kept the disk full until retention had removed the retraction.

**Cause.** The failed copy was only repeated, from the log, and reported nowhere.

**Fix.** [The archive](retention-undoes-retraction.md) keeps an unwritten chunk in memory. The store writes it right after the removal has freed space, repeats that every second, and warns `storage_failed` meanwhile.

**Rejected.** Stopping retention until the write succeeds would keep a disk full that the log itself has filled.

**Test.** `TestUnwritableArchiveLosesNoRetractionAndIsReported`.

**Open.** If another program takes the freed space first, and the node stops before any is free again, the amendment is lost. Expected failure: `TestRestartWithAnUnwritableArchiveLosesNoRetraction`.
A fix must write the archive before the manifest, one segment at a time, from the space of retention's reserve. That reserve would need up to 20 MiB, or a flood of amendments could keep a full disk full. It has not been built.
