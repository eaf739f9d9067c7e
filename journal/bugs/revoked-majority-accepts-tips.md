# Relays that were revoked while down formed their own network

**Found by** an independent test of the operator's tools.

**Symptom.** Three of four relays were replaced, and later started again. They answered 201 for tips that reached no member.

**Cause.** The check-in after a start discarded the service's refusal, and came only after 5 to 10 s.

**Fix.** A refusal names a roster that the relays use, and a node that lacks it counts as revoked until it gets one that is as new, or the
service lists its key. A node that has that roster ignores the refusal, so a replaced key works until the activation. The first check-in
waits only for its random time.

**Test.** `TestReadyNodeReportsTheServicesRefusal`, `TestRefusedCheckInNamesOnlyARosterThatTheRelaysUse`,
`TestKeyRefusalRevokesOnlyANodeThatLacksTheRosterInForce`, and `TestRestorationUndoesNoRevocation/RevokedMajorityReturns`.

**Cost.** A refused node keeps checking in, every one or two minutes. A revoked majority that starts while the service is unreachable still
[accepts tips](revoked-majority-without-service.md).
