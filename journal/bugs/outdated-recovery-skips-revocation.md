# A cut-off service undid a revocation after `recover --roster`

**Found by** an independent test of the fixes.

**Symptom.** It got an outdated copy, signed a serial 200 above it, and all members took that roster once its link returned.

**Cause.** The [gap of serials](equal-serial-undoes-revocation.md) needs contact with the network, and contact from before the cut
counted.

**Fix.** A recovery discards that contact, unless the directory node is in the network then.

**Test.** `TestRecoveryOfACutOffServiceWaitsForNewContact`, and `TestFailbackUndoesNoRevocation/RunningPrimaryRecoversFromOutdatedRosters`.

**Cost.** Such a service waits for a majority, as after a restart.
