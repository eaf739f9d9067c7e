# The steps after a break-in revived replaced keys

**Found by** an independent test of the operator's tools.

**Symptom.** A desk's old computer was a member again, and desks that had been revoked since the backup returned.

**Cause.** An undo took every difference between the backup and the roster for the thief's.

**Fix.** Desks that the roster revokes or lists with another key are shut out as `unconfirmed`, and `recover` names them. The
operator repeats `revoke` or `rotate`, and the new command `readmit` restores the others.

**Test.** `TestUndoRevivesNoReplacedOrRevokedKey`.

**Cost.** A thief's victims stay out until `readmit`. If fewer than four relays remain, `recover` exits with 1 and says so.
