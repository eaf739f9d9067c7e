# A second `recover` undid the operator's own roster

**Found by** an independent test of the operator's tools.

**Symptom.** After `recover --roster` with an outdated copy and `rotate-signing-key`, it revoked the members of the next roster.

**Cause.** The adopted key's range counted as one whose key this registry had held and retired.

**Fix.** An adoption records that range as foreign, until the registry publishes.

**Test.** `TestSecondRecoveryAdoptsLaterRostersOfTheAdoptedKey`.

**Cost.** None.
