# A damaged free list made a successful command erase desks

**Found by** an independent test of the operator's tools, and by `TestDamagedRegistryGivesAnErrorOrTheStoredState`, which failed in about one run of ten.

**Symptom.** After one changed bit in bbolt's free list, `set` exited with 0 and overwrote a leaf with 11 to 16 desks, or failed with "file too large".

**Cause.** `checkPages` read the free list's page, but not its entries. A running service also skipped the check while the file's
modification time was unchanged, and a failing disk does not change it.

**Fix.** Each free ID must be in range, unique, no meta page and not part of the tree. The pages are checked before every write.

**Test.** `TestDamagedFreeListIsReportedBeforeAnyWrite` flips each low bit of each entry, and keeps the modification time. The test
that failed by chance then passed 300 of 300 runs.

**Cost.** Each write of the service reads the whole file. With 50,000 desks, an invitation, a join and a check-in took 150 to 239 ms
in six runs on a busy machine, and 11 ms in one run before, which [delayed revocations](joins-block-revocation.md). The free list is not rebuilt, so this damage needs a backup like any other.
