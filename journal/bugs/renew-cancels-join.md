# `invite --renew` cancelled completed joins

**Found by** an independent test of the operator's tools.

**Symptom.** A desk that had joined and not started its node warned `revoked`.

**Cause.** A renewal included the state `joined`.

**Fix.** It replaces only open invitations.

**Test.** `TestRenewalKeepsACompletedJoin`.

**Cost.** None. `rotate` still replaces a join.
