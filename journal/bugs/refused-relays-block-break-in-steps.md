# Open: relays that the thief's service has refused block the steps after a break-in

**Found by** a run of `BreakInThatHasReplacedAllRelays` on an overloaded machine. The thief's roster was published a second after its activation, so the revoked relays never got it.
Relays that are stopped during the revocation reach the same state.

**Symptom.** After the restoration, the operator's node warns `udp_blocked` and never becomes ready, so `recover` and `rotate directory` fail. That had not changed after 4 minutes. No tip is lost.

**Cause.** Those relays learn of their revocation from the service's refusal, and then [answer no probes](revoked-majority-accepts-tips.md).
A restored service does not end that state, because [its registry may lack a true revocation](older-refusal-ends-revocation.md). It needs their answers to recover, so each side waits for the other.

**Not attempted.** Either rule guards a revocation, and undoing one is worse than this stall. A fix must tell a thief's refusal from the operator's, for instance by the signing key that `rotate-signing-key --stolen` has replaced.

**Remedy.** A restart of the relays' nodes ends the refusal. In one run, the steps then succeeded, and a desk reported a gap.

Expected failure: `TestDocumentedProceduresRestoreTheNetwork/BreakInThatHasRevokedStoppedRelays`.
