# A restored backup took refused relays for the network

**Found by** an independent test of the fixes.

**Symptom.** Three relays that were revoked after the backup gave its directory node a majority. The service published roster 202, they answered 201 for tips
that no member got, a restarted member got 403, and `recover --roster` was refused as older.

**Cause.** A node that the service had refused still answered probes, and a registry that had not been recovered could end that refusal.

**Fix.** A refused node answers no probes. Until `recover`, a check-in's answer is marked `restored`, and does not count as an acceptance.

**Test.** `TestKeyRefusalRevokesOnlyANodeThatLacksTheRosterInForce`, `TestRestoredRegistryDoesNotAcceptAKey`, and `TestRestorationUndoesNoRevocation/RevokedMajorityReturnsBeforeTheBackup`.

**Cost.** A node that starts between a restoration and `recover` checks in every one or two minutes. Relays that
[no service has refused since their start](revoked-majority-without-service.md) are not covered.
