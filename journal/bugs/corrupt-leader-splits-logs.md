# Open: A corrupt leader can stop the chain until the next epoch

**Found by** a review of the checkpoints.

**Symptom.** Acceptance, the later tips of channels and the operator's changes stop until `replace` or `appoint`. No tip is lost, and the chain does not fork.

**Cause.** Raft trusts its leader. A corrupt one of four commits one entry at two followers and another at the third, and each signs the checkpoint that follows from its own log.

The random schedule 93000588 shows it among six directories. Two had one log and three another, so no checkpoint had four signatures until the sixth returned after 53 s. The schedule passes without the corrupt directory.

**Why no rule for recovery can exist within this protocol.** The third directory sees two signatures of another checkpoint. It cannot tell this run from one in which one of those two is corrupt,
and has given its own checkpoint a quorum together with an honest leader that is now slow. It would fork the chain in that run if it signed again, so it must not in either. The two honest signatures are no quorum.
Those two must not sign again either, because the silent leader can complete their quorum at any time. Six directories split the same way, into three and two.
A fix must therefore act before the first signature, with a round of votes between the followers, which the wire protocol lacks.

**Options.** None is built.

| Option | Verdict |
|---|---|
| A directory that has diverged resumes from a signed snapshot | It helps only if the corrupt one completes a quorum, which it need not do |
| A vote on each checkpoint before its signature, and a return to the last signed one without a quorum | The return drops committed entries, also after an ordinary outage. Those include changes of the registry whose rosters are already out |
| Byzantine consensus in place of raft | It would fix this. It adds two rounds to each checkpoint, and directories of two releases could not share an epoch |

`TestCorruptDirectoryCannotFork` and `TestForkingLeaderOnlyStopsAcceptanceUntilTheNextEpoch` assert the recovery by a new epoch.

Expected failure: `TestChainContinuesAfterACorruptLeaderHasSplitTheLogs`.
