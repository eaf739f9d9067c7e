# An outdated copy admitted a desk whose invitation was revoked

**Found by** an independent test of [the list of revocations](../revocation-log.md), by reading.

**Symptom.** One copy of the operator's state revokes a desk that no roster lists yet. An outdated copy admits it, and gets a higher serial [by false confirmations](no-network-fork-undoes-revocation.md)
or [among revoked relays](revoked-relays-confirm-recovery.md). Members took that roster.

**Cause.** The list identified only keys, and that desk had none yet.

**Fix.** Each `revoke` also lists the desk itself, by a hash of its first invitation's digest, which all copies share and no member can guess. Members refuse the outdated roster, and a merge revokes the desk whatever key it has there.
Since [the branches](long-fork-undoes-revocation.md), further IDs no longer weaken the check.

**Failed attempt.** The first version listed only desks without a key in the roster. The property test then showed a desk that had joined at both copies, and lost only one of its keys.

**Tests.** `TestForkAdmitsNoDeskWhoseInvitationWasRevoked`, and `TestForksUndoNoRevocation`, which passed 1,000 seeds.

**Cost.** The holder of a lost roster with such a revocation refuses later rosters until the operator repeats or merges it. If the lost rosters revoked a desk that the backup lacks, only a merge helps. If they revoked over 31 desks,
the merge also leaves the desks that only the merging copy has admitted `unconfirmed`.
