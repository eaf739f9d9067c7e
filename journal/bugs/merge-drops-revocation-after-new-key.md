# A merge dropped a revocation if the restored host had given the desk a new key

**Found by** an independent test of the operator's tools.

**Symptom.** The lost host had revoked a desk, and the restored one replaced its key. The desk stayed a member after the merge if it had been revoked once before the backup, or if the lost host had replaced its key too.

**Cause.** The merge guessed from the keys at the desk's index, and from a flag that never cleared.

**Fix.** The roster [identifies the revoked desk itself](fork-admits-revoked-invitation.md).

**Test.** `TestMergeRevokesADeskWhateverItsKeys`.

**Second form.** Another independent test showed the same for a desk that had joined after the backup, because the first fix identified desks by their invitations. The name's hash covers it, and a desk that still has a placeholder becomes `unconfirmed`.
`TestMergeRevokesADeskThatHasJoinedSinceTheBackup` shows both.
