# `recover` revoked a member whose first invitation had been cancelled

**Found by** an independent test of the operator's tools.

**Symptom.** After `revoke`, `rotate`, a backup and the desk's start, the recovery's roster revoked it.

**Cause.** The record stays revoked until the check-in, and the recovery took that for an unpublished revocation.

**Fix.** A restoration clears it for a desk that has no entry and was invited again. Clearing it in `rotate` was rejected, because
after a restoration it must still apply to that desk's unnamed membership.

**Test.** `TestRecoveryKeepsADeskWhoseFirstInvitationWasRevoked`.

**Cost.** None.
