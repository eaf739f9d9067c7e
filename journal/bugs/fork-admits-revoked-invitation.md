# An outdated copy admitted a desk whose invitation was revoked

**Found by** an independent test of [the list of revocations](../revocation-log.md), by reading.

**Symptom.** One copy of the operator's state revokes a desk that no roster lists yet. An outdated copy admits it, and gets a higher serial [by false confirmations](no-network-fork-undoes-revocation.md)
or [among revoked relays](revoked-relays-confirm-recovery.md). Members took that roster.

**Cause.** The list identified only keys, and that desk had none yet.

**Fix.** Each `revoke` also lists the desk itself, by a hash of its name under a key that all copies share and no member has. Members refuse the outdated roster, and a merge revokes the desk whatever key it has there.
Since [the branches](long-fork-undoes-revocation.md), further IDs no longer weaken the check.

**Failed attempt.** The first version listed only desks without a key in the roster. The property test then showed a desk that had joined at both copies, and lost only one of its keys.
The second hashed the desk's first invitation, and an independent random test showed that this missed a desk that both copies had invited separately.

**Tests.** `TestForkAdmitsNoDeskWhoseInvitationWasRevoked`, `TestAdoptionRevokesADeskThatBothCopiesHaveInvited`, and `TestForksUndoNoRevocation`, which passed 1,000 seeds.

**Cost.** The holder of a lost roster with such a revocation refuses later rosters until the operator repeats or merges it. If the lost rosters revoked over 31 desks, only a merge helps,
and it leaves the desks that only the merging copy has admitted `unconfirmed`.

**Limit.** A backup of an earlier release derives that key from its signing key. If that was replaced before the upgrade, members still refuse the outdated roster, but the operator must repeat the `revoke` after the merge.
