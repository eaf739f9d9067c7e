# After `recover --no-network`, a later `recover` dropped a revocation

**Found by** an independent test of the operator's tools.

**Symptom.** The desk had replaced its key since the backup, and stayed a member.

**Cause.** [An earlier fix](backup-keeps-no-network-flag.md) moved the confirmation to memory, where `publish` did not see it. A roster
that reached nobody then marked the revocation as published, so that it applied only to the old key.

**Fix.** Only a service that has reached the network marks it.

**Test.** `TestRosterWithoutTheNetworkDropsNoRevocation`.

**Cost.** None.
