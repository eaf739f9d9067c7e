# A minority released its roster to new relays while the directory node was catching up

**Found by** an independent test of the operator's tools.

**Symptom.** Nine new relays accepted a tip that the majority never got.

**Cause.** That of [the false success of `revoke`](catching-up-hides-minority.md).

**Fix.** The same.

**Test.** `TestCatchingUpWithoutAProofIsNoEvidence`, and `TestServiceInAMinorityChangesNothing/NewRelaysWith4Of10RelaysEarly`.

**Cost.** None.
