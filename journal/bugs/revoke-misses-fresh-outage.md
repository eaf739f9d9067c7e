# `revoke` exited with 0 in the first 9 s of the directory node's outage

**Found by** an independent test of the fixes.

**Symptom.** The desk kept sending.

**Cause.** A link that had not timed out yet counted as a connection.

**Fix.** `revoke` waits until half of the node's outbound neighbors have the roster. While an earlier roster is pending, it waits
for a probe's answer instead.

**Test.** `TestRevocationNeedsFreshEvidenceFromTheNetwork`.

**Cost.** `revoke` takes a second or two longer. An outage that starts after it has returned still shows only in the status.
