# 256 revoked logins blocked `inbox` for a week

**Found.** By an independent test of the commands. `inbox` still exited with 75 after its `Retry-After`.

**Cause.** Revoked sessions counted against the bound on login codes.

**Fix.** Only unused codes count. [Sessions](restart-revives-login.md) have their own bound, and dropping one can only
end it.

**Test.** `TestRevokedSessionsBlockNoLoginAndTheTableIsBounded`.

**Cost.** The 257th login within 7 days ends the oldest.
