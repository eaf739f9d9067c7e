# A revoked login was valid again after a key change

**Found.** By an independent test of the commands. The node reopened with its new key in the same process, and the revoked
token worked.

**Cause.** Each reopening made a new table of revocations.

**Fix.** That of [the restart](restart-revives-login.md), with its costs.

**Test.** `TestRevocationSurvivesARestart`.
