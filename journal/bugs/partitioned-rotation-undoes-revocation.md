# `rotate-signing-key` on a partitioned host undid the standby's revocation

**Found by** a review of the [gap of serials](equal-serial-undoes-revocation.md), and then shown on real processes.

**Symptom.** The host signed roster 1,000,000, which one relay brought back after the failover. The revoked desk read and sent tips again.

**Cause.** A new signing key's serials exceed any gap, and contact from before the partition permitted that roster.

**Fix.** The first roster of a new key needs a present majority. The exceptions for a directory node that members refuse still apply.

**Test.** `TestNewSigningKeyWaitsForAMajority`.

**Cost.** Without a majority, the rotation and all later changes wait, and the status warns `publication_blocked`.
[Two cases remain](no-network-fork-undoes-revocation.md).
