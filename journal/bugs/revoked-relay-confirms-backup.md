# One link to a revoked relay let a restored backup undo that revocation

**Found by** an independent test of the fixes.

**Symptom.** The service published the backup's members, a restarted member fetched that roster, and it spread. An earlier fix had
caused this.

**Cause.** To keep a network without a majority repairable, 30 s with any outbound link counted as contact with the network.

**Fix.** Only a majority counts. Without one, the operator confirms the registry with `recover --no-network`.

**Test.** `TestMinorityConfirmsNoRegistryWithoutTheOperator`.

**Cost.** A service that starts while half of the relays are down publishes nothing until they return or that command is run.
