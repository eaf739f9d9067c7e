# A relay that was cut off with the operator's host undid a later revocation

**Found by** an independent test of the operator's tools.

**Symptom.** It returned with three rosters of the lost host, which replaced the standby's. The revoked desk read and sent tips again.

**Cause.** [The restored registry reused the lost host's serials](equal-serial-undoes-revocation.md).

**Fix.** The same gap of serials.

**Test.** `TestRestoredRegistrySkipsAllSerialsOfACutOffHost`, and `TestRelayOfALostSiteReturns/WithThreeLaterRosters`.

**Cost.** See there.
