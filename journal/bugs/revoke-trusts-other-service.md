# `revoke` succeeded in a state directory that no service used

**Found by** an independent test of the operator's tools.

**Symptom.** After the state was copied, a `revoke` in the former directory exited with 0, and the desk stayed a member.

**Cause.** Commands trusted whichever service had the metrics port.

**Fix.** They also require that their directory's `serve.lock` is held. An ID in the registry was rejected, because a copy has it too.

**Test.** `TestRevocationNeedsFreshEvidenceFromTheNetwork`.

**Cost.** None.
