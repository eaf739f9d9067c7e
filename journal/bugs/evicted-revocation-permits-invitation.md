# Open: an import can invite a desk that was invited and revoked since the backup

**Found by** the fix for [imports after a restoration](import-invites-revoked-invitee.md).

**Symptom.** A desk is invited and revoked after the backup, and never joins. Then 32 more revocations follow. After `recover`, an import of a list that still has this desk invites it.

**Cause.** The backup lacks its name, and the roster its ID.

**Why it stays.** Nothing that remains tells this desk from a new one. An import refuses only if the backup has another desk that has not joined. To refuse in every case, the registry needs a new field.
The guide says to repeat such a `revoke`.

**Second form,** from an independent test. The IDs of names depend on the signing key at the upgrade. So a backup of the previous release matches none of them if that key was replaced between the backup and the upgrade.
The changelog asks for a new backup after the upgrade.

**Test.** `TestImportInvitesNoneOfManyDesksThatWereInvitedAndRevokedSinceTheBackup` is expected to fail.
