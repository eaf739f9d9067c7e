# After the upgrade, an override of the first release blocked every roster

**Found by** an independent test of the operator's tools.

**Symptom.** With `retry_delay_ms=5000`, the new default of `accept_delay_ms` was invalid. The service published nothing, and
`revoke` exited with 0.

**Cause.** Overrides were validated once, by `set`, but the defaults around them change with the release and the network's size.
Any error in them stopped the whole roster.

**Fix.** An unset `accept_delay_ms` or `slot_ms` follows the override on which it depends. Rosters leave out an override that is
still invalid, and the status names it. Fixed parameters are taken from the previous roster. Reusing all of that roster's
parameters was rejected, because they may be the unsafe ones of the first release.

`revoke` now also asks the service whether it can publish, and exits with 1 if it is down, cut off or blocked.

**Test.** `TestStoredOverridesBlockNoRevocationAndBreakNoPromise` and `TestRevocationThatNoRosterCanCarryIsReported`.

**Cost.** `revoke` can wait for up to a minute after a start of the service, and a script that revokes while the service is down
now sees a failure.
