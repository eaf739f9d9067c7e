# `identify` revoked a member whose first invitation had been cancelled

**Found by** an independent test of the operator's tools.

**Symptom.** The desk was revoked before the backup, and invited again after it. `identify` shut it out.

**Cause.** It applied any revocation of the name, even one that is older than the membership.

**Fix.** It applies only one that was stored after the restoration, or that no roster had followed.

**Test.** `TestIdentifyAppliesNoRevocationFromBeforeTheMembership`.

**Cost.** None.
