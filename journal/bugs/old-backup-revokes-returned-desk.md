# Restoring an old backup revoked the desks that had returned since

**Found by** an independent test of [the branches of the revocations](long-fork-undoes-revocation.md), which caused it.

**Symptom.** A desk was revoked in the backup, and returned with a new key. After 8 further branches, `recover --roster` revoked that key.

**Cause.** The network's roster no longer proved that it had the backup's revocations, so the recovery took it for a fork.

**Fix.** A copy that has published nothing since its restoration takes such a roster for its successor.

**Test.** `TestOldBackupRevokesNoDeskThatHasReturned`.

**Cost.** The node of such a backup refuses the network's roster, so the recovery needs `--roster`.

**Second form.** That recovery still joined the two lists, which put the backup's branch back. A further independent test showed that a desk with a roster between the two then took the result for a fork. The recovery now takes the successor's list as it is, which the same test checks.

**Third form.** It still joined them if the successor had all IDs of the backup, and the desk was stranded 32 revocations later. The branches alone now decide (`TestRestorationWithFewRevocationsStrandsNoAbsentDesk`).
