# A late second use of a login link revoked nothing

**Found.** By an independent test of the clients. After 2 minutes, the link's owner read "expired" while its first user
stayed signed in.

**Cause.** A used code was forgotten with the unused ones.

**Fix.** A session's ID is the digest of its code, so the [stored session](restart-revives-login.md) recognizes the code
for its whole life, across restarts.

**Test.** `TestLateSecondUseRevokes`.

**Cost.** Opening an old link from the browser's history signs its tab out.
