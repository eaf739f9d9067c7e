# After a snapshot, `recover` revoked a desk that had been invited again

**Found by** an independent test of the operator's tools.

**Symptom.** The snapshot had the desk as revoked and joined. `recover` adopted it, and the next roster revoked it.

**Cause.** [The fix for backups](recover-revokes-readmitted-desk.md) runs only when a backup is noticed.

**Fix.** `recover` ends a revocation if the roster lists the key with which the desk has joined after it.

**Test.** `TestSnapshotKeepsADeskThatJoinedAfterItsRevocation`.

**Cost.** None.
