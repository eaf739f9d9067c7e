# After a restoration, an import invited a desk that was revoked before it had joined

**Found by** an independent test, as a lead. A unit test reproduced it, and the second row.

**Invariant.** After `recover`, an import invites no desk that may have been revoked since the backup, until the operator has decided on it.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Over 32 revocations follow the backup | The roster has evicted the earliest IDs, and only the merge of a fork allowed for that | The desks that have not joined become `unconfirmed`, and an import refuses until `readmit` | `TestImportAwaitsTheRevocationsThatTheRosterHasEvicted` |
| The desk was also invited after the backup | `recover` compared the IDs only with the names that it had | An invitation compares each new name too | `TestImportInvitesNoDeskThatWasInvitedAndRevokedSinceTheBackup` |
| The desk was revoked before the backup, invited again, and revoked again. An independent test found this | Its second ID was sought only while the roster had the first, and a repeated first ID counted as known | The first four IDs are sought, and a repeated one makes the desk `unconfirmed` | `TestImportInvitesNoDeskThatWasRevokedAgainSinceTheBackup` |
| The same, but the first revocation was still pending in the backup. An independent test found this too | That one accounted for all of the desk's IDs | They are counted | `TestPendingCancellationOfABackupHidesNoLaterOne` |

The fix of the second case at first dropped the cells of the desk's row, so that it could relay after its return. An independent test found that (`TestImportStoresTheCellsOfADeskThatOnlyTheRosterRevokes`).

**Cost.** One more command after a recovery with that many revocations. By calculation, one new name in 30 million matches an ID by chance, and then needs `rotate`.

**Limit.** [The first two cases together](evicted-revocation-permits-invitation.md).
