# A partitioned host that uses a new signing key can undo its standby's revocations

**Found by** a review of the [gap of serials](equal-serial-undoes-revocation.md), and then shown on real processes.

**Symptom.** The operator runs `recover --no-network` and `rotate-signing-key` on a host that is only partitioned, and then fails over.
A relay from that side returns, and the desk that the standby has revoked reads and sends tips. The standby warns `roster_unknown`.
By reading, the same follows from a rotation in the 3 to 4 s before the host notices the partition, from over 200 rosters with repeated
confirmations, and from `--no-network` on the standby, which postpones its gap.

**Cause.** Members compare only serials, and the confirmation that no majority runs was false.

**Fix.** With 4 or 6 directories, the host [releases no roster that their quorum has not listed](../rosters-on-the-chain.md), and a standby exceeds every listed serial.
Before it, `TestChainOrdersTheOperator/PartitionedHostUndoesNoRevocation` ended with the revoked desk in roster 1,000,000.

**Second fix.** A single directory is its own quorum, so the members check the confirmation. After `--no-network`, a new key's rosters name the old key's later serials as unknown, until most relays have taken one.
A member with the standby's roster refuses them. The standby then warns `roster_unknown`, and needs `recover --roster` with the returning relay's rosters and then a new key, which keeps its revocations.

**Not promised, with a single directory.** That host sees a majority if it signs within 4 s of the cut, or has revoked the other side as lost. Replace the standby by a thief with a copy of the registry. Members then receive the same
rosters with the same signatures, and `rotate-signing-key` promises that the new key's roster replaces the thief's. So no rule at the members serves both cases. Repeated or further false confirmations defeat the gap likewise.

| Rejected, without building | Why |
|---|---|
| Every new key names the unknown serials | A thief who races the roster's spread would keep the network |
| A standby revokes only after the offline key has given it a later signing key | It tells the two apart, but a network that has lost that key could never revoke again. Four directories close the case without that cost |
| An epoch names the signing key, and members refuse a key that was delegated before their epoch | A thief cannot sign the standby's epoch. But it protects nothing before the standby's `appoint`, and a roster's validity would depend on which epoch a member has yet |

**Tests.** `TestRotationAtAPartitionedSingleDirectoryUndoesNoRevocation` and `TestChainOrdersTheOperator/PartitionedSingleDirectoryUndoesNoRevocation`.
`TestRotationBeforeASingleDirectoryNoticesItsPartitionUndoesNoRevocation` is expected to fail.
