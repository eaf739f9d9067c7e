# Open: an outdated copy can admit a desk whose invitation was revoked

**Found by** an independent test of [the list of revocations](../revocation-log.md), by reading.

**Symptom.** One copy of the operator's state revokes a desk that no roster lists yet. An outdated copy admits it, and gets a higher serial [by false confirmations](no-network-fork-undoes-revocation.md)
or [among revoked relays](revoked-relays-confirm-recovery.md). Members take that roster.

**Cause.** The list identifies keys, and that desk has none yet.

**Considered, without building.** Listing each cancelled invitation would evict the revocations of members sooner, and would strand every holder of a lost roster with such a cancellation.

**Test.** `TestForkAdmitsNoDeskWhoseInvitationWasRevoked` is expected to fail.
