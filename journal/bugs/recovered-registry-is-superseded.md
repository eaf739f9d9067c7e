# A recovered service reported a stolen key, and stopped publishing

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** After `recover` without a quorum and `directories appoint directory`, the service warned `roster_unknown`, and `revoke` failed.

**Cause.** The service had stored its next version while it could not read the listed one, and never recorded that predecessor. It then found it in the head checkpoint, and took it for another copy's.

**Fix.** A recovery records each version that it follows, and the one that the head had before.

**Test.** `TestRecoveryWithoutAQuorumRecordsTheVersionThatItFollows`.
