# Open: `recover` trusts revoked relays if they are most of the backup's

**Found by** a review of [the fix for restarted relays](restarted-relays-confirm-backup.md).

**Symptom.** Most relays of a backup were revoked since, and still run with its roster. `recover` without `--roster` takes that for the present one, and its next roster undoes the revocations.

**Cause.** The restored host sees the same messages as in a network whose other relays are down. Its roster skips 200 serials, so valid members accept it.

| Considered, without building | Why it is no fix yet |
|---|---|
| The recovery's rosters name the skipped serials as unknown for good | A member with a roster of the lost host that never spread would refuse every later one, and miss their revocations. [The gap](equal-serial-undoes-revocation.md) exists to replace those. `recover --roster` would first have to merge such a roster into a registry that has moved on |
| Always require `--roster` | It moves the trust to one member, whose rosters can be outdated too |

**Test.** `TestRecoveryAmongRevokedRelaysUndoesNoRevocation` is expected to fail.
