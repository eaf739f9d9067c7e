# False confirmations on a partitioned host undid its standby's revocations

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

**Third fix.** That host still sees a majority if it signs within 4 s of the cut. Members cannot tell its standby from a thief with a copy of the registry, but the operator can.
So with a single directory, every new key names the unknown serials, unless the operator passes `--stolen`, rotates between a restoration and `recover`, or undoes a roster.
It costs a second rotation, with the flag, if a thief has raced one without it.

**Fourth fix.** The test on real processes failed once with the undone revocation. By reading, the rotation was stored between the service's checks and its signature, so neither applied to the new key.
The service now signs only with the key that it has examined.

**What remained, with a single directory.** Three false confirmations permitted over 200 rosters, which exceed the standby's gap. An independent test of the third fix showed two more cases on real processes:

- One false confirmation and two rotations undid the revocation, because the third key's roster dropped the unspread range of the second.
- After a plain rotation at the start of a partition, the relay that holds the refused roster stayed ready and got all tips, and the revoked desk read them there.

**Fifth fix.** Members [check the revocations themselves](../revocation-log.md), whatever the serial and the key, and the relay with the outdated roster gets and serves no tips.
A false `--stolen` still replaces the standby's revocation: that flag is the operator's decision that unseen rosters are a thief's.

| Rejected, without building | Why |
|---|---|
| A standby revokes only after the offline key has given it a later signing key | It tells the two apart, but a network that has lost that key could never revoke again. Four directories close the case without that cost |
| An epoch names the signing key, and members refuse a key that was delegated before their epoch | A thief cannot sign the standby's epoch. But it protects nothing before the standby's `appoint`, and a roster's validity would depend on which epoch a member has yet |

**Tests.** `TestRotationAtAPartitionedSingleDirectoryUndoesNoRevocation` and `TestChainOrdersTheOperator/PartitionedSingleDirectoryUndoesNoRevocation`.
`TestRotationBeforeASingleDirectoryNoticesItsPartitionUndoesNoRevocation`, `TestReplacementOfAStolenKeyOvertakesUnseenRosters` and `TestRotationDuringAPollAwaitsTheNextOne`.
`TestRepeatedFalseNoNetworkConfirmationsUndoNoRevocation` and `TestSecondRotationAtAPartitionedSingleDirectoryUndoesNoRevocation`, and `TestForkedRostersUndoNoRevocation` on real processes.
