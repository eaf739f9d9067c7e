# After a restart, a stolen login link was reported as expired

**Found.** By an independent test of the login's fixes. A third use got no advice to change `api_token`.

**Cause.** A revocation removed the session's only stored trace.

**Fix.** It then writes an empty file with the suffix `.revoked`, which expires with the session.

**Test.** `TestThirdUseIsReportedAfterARestart`.

**Cost.** A revoked session's time stays on disk for its 7 days.
