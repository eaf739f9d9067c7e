# The key that replaced a stolen one could be in the stolen directory

**Found by** an independent test of the operator's tools.

**Symptom.** A refused `join` had left a draft. After `revoke`, `rotate` and `join`, the thief's copy of it was the desk's key.

**Cause.** Any draft was reused for any later invitation.

**Fix.** A draft's name depends on its invitation, and a successful join removes all others.

**Test.** `TestDraftOfAnotherInvitationIsNotReused`.

**Cost.** A join whose answer was lost just before the upgrade [needed a new invitation at first](draft-lost-in-upgrade.md).
