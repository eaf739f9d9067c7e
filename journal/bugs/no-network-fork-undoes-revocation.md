# A partitioned host that uses a new signing key can undo its standby's revocations

**Open only while the operator's node is the only directory. Found by** a review of the [gap of serials](equal-serial-undoes-revocation.md), and then shown on real processes.

**Symptom.** The operator runs `recover --no-network` and `rotate-signing-key` on a host that is only partitioned, and then fails over.
A relay from that side returns, and the desk that the standby has revoked reads and sends tips. The standby warns `roster_unknown`.
By reading, the same follows from a rotation in the 3 to 4 s before the host notices the partition, from over 200 rosters with repeated
confirmations, and from `--no-network` on the standby, which postpones its gap.

**Cause.** Members compare only serials, and the confirmation that no majority runs was false.

**Fix.** With 4 or 6 directories, the host [releases no roster that their quorum has not listed](../rosters-on-the-chain.md), and a standby exceeds every listed serial.
Before it, `TestChainOrdersTheOperator/PartitionedHostUndoesNoRevocation` ended with the revoked desk in roster 1,000,000.

**Why a single directory is not fixed.** It is its own quorum. Replace the standby by a thief with a copy of the registry. Members then receive the same rosters with the same
signatures, and `rotate-signing-key` promises that the new key's roster replaces the thief's. So no rule at the members serves both cases.
The host cannot refuse either: a partition looks like the loss of most relays, for which `--no-network` exists. A fresh proof before signing would
shorten the 3 to 4 s, but a partition can always begin between the proof and the roster's spread.

**Test.** `TestRotationAtAPartitionedSingleDirectoryUndoesNoRevocation` is expected to fail.
