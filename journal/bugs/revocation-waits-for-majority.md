# A revocation waits while 3 of 7 relays are down

**No promise is broken. Found by** an independent test, as a lead.

**Symptom.** After a restart of the service with 3 of 7 relays down, a revocation is not published.

**Cause.** A restarted service may be a snapshot, so it [publishes only with a proven majority](revoked-relay-confirms-backup.md). That proof is rare below 60% of the relays.

**Why it stays.** 43% is beyond the fault bound of 35%, and beyond its maximum of 40%. `revoke` exits with 1, and `recover --no-network` completes the revocation, as docs/operator.md says.
With 2 of 7 down, `revoke` succeeds by itself.

**Test.** `TestNetworkOutlastsFaultsDuringRosterChanges/RevocationWith3Of7RelaysDown` checks the first case, and its control the second.
