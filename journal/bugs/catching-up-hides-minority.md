# `revoke` exited with 0 in a minority while the directory node was catching up

**Found by** an independent test of the operator's tools.

**Symptom.** With 5 of 11 relays, it succeeded 11 s after the cut.

**Cause.** [The earlier fix](pending-roster-hides-minority.md) took the absence of the warning `majority_unproven` for a proof, but only
a ready node gives that warning.

**Fix.** The core's status states the proof itself, and the service uses that.

**Test.** `TestCatchingUpWithoutAProofIsNoEvidence`, and `TestServiceInAMinorityChangesNothing/RevocationWith4Of10RelaysEarly`.

**Cost.** None.
