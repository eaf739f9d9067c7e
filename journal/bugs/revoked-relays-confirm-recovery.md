# `recover` trusted revoked relays if they were most of the backup's

**Found by** a review of [the fix for restarted relays](restarted-relays-confirm-backup.md).

**Symptom.** Most relays of a backup were revoked since, and still run with its roster. `recover` without `--roster` takes that for the present one, and its next roster undid the revocations.

**Cause.** The restored host sees the same messages as in a network whose other relays are down. Its roster skips 200 serials, and members compared only serials.

**Fix.** The host cannot know, but the members can: they [refuse a roster that lacks their revocations](../revocation-log.md). They also ignore that service's refusal of their key.
`recover --roster` now merges a roster with a lower serial, and the next roster reaches both sides without the directories.

| Considered, without building | Why not |
|---|---|
| The recovery's rosters name the skipped serials as unknown for good | Every holder of a lost roster would refuse them, even if it has no revocation |
| Always require `--roster` | It moves the trust to one member, whose rosters can be outdated too |

**Limit.** After `--stolen`, a repeated undo from a second outdated copy still loses the revocations after that copy. A member that holds them has the same state as one that holds a thief's
latest roster, which must be replaceable, or [the thief blocks the recovery](stolen-key-blocks-recovery.md). Without that flag, members now refuse.

**Tests.** `TestRecoveryAmongRevokedRelaysUndoesNoRevocation`, `TestOutdatedRegistryMergesARosterWithALowerSerial`, `TestRefusalOfARegistryWithoutTheDesksRevocationsDoesNotCount` and
`TestForkedRostersUndoNoRevocation/RecoveryAmongRevokedRelays`.
