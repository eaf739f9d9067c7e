# A node that missed heights missed a fork

Two directories that are rolled back together exceed the fault bound, and can sign a second branch. A node compared the hashes of adjacent heights only.
It kept its positions of the first branch as done, fetched none of the tips that the second lists there, and accepted its own tip once the second had replicated that position.

**Invariant.** A position counts only if its checkpoint is an ancestor of the head. A signature does not show that.

**Fix.** Each header has a hash of all earlier listings. After a skip, the node checks it from the head backward until it meets its own verified checkpoints, and voids each one that differs, as an epoch would.
Meanwhile it neither accepts nor confirms those positions, and delivers a successor only if the log has the predecessor. The outbox also checks the listed ID before it accepts, because its file is written separately.

| Option | Verdict |
|---|---|
| Fetch all missing headers before a head takes effect | Nodes store no empty checkpoints, and a returning desk could not send meanwhile |
| Recompute `IndexHash` | It restarts with a rebuilt index, and does not say which checkpoint differs |
| Stop until the next epoch, as for adjacent heights | The operator does not see one desk's conflict, and that epoch's base would lie after the fork |

The check ends at the floor. A node that lacks those checkpoints has a gap there. That gap began at the end of the node's own branch, so it could be empty while the node lacked 326 tips.
It now has no start if the node has abandoned positions, or if its branch outlasted the floor's time.

**Second fix.** If the floor had passed the whole branch, nothing showed the fork, and the gap started too late. A higher head with fewer positions was still a conflict, which stopped that node until the next epoch.
[The rules for branches](../forks-and-epochs.md) close both (`TestGapAfterAnAbandonedBranchCoversTheFork`, `TestPeerOnAnotherBranchJoinsTheMajority`).

Tests: `TestPositionsOfAnAbandonedBranchAreUndone`, `TestSuccessorAwaitsAPredecessorWhosePositionAnotherBranchHasTaken` and `TestListingOfAnAbandonedBranchIsNotAccepted`.

In one run each on 8 real nodes, all but one desk were rolled back together, and it returned 90 s later. Before the fix it lacked 16 accepted tips without a gap. After it, every node had all 428 tips of both branches.
