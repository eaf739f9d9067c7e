# The service discarded the confirmation of `recover --no-network`

**Found by** an independent test of the operator's tools.

**Symptom.** Soon after half of the relays had stopped, the command succeeded, but new relays kept waiting.

**Cause.** Readiness ended the confirmation, and it outlasts a majority by up to 25 s.

**Fix.** Only a proof whose probes are later than the confirmation ends it.

**Test.** `TestOnlyALaterProofEndsTheConfirmationThatTheNetworkIsGone`.

**Cost.** None.
