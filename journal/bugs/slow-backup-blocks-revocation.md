# A backup to a hanging disk blocked `revoke`

**Found by** an independent test of the operator's tools, by reading.

**Symptom.** `revoke` failed with a timeout after a minute.

**Cause.** `Backup` wrote its files while it held the registry's lock.

**Fix.** It copies them to memory under the lock, and writes afterwards.

**Test.** `TestBackupWritesWithoutTheRegistrysLock`.

**Cost.** None.
