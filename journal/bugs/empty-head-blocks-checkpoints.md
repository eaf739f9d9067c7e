# An empty head of an abandoned branch blocked the other branch's checkpoints

**Found by** `NeighborsHoldTheExpiredVersion`, which rolls back all directories twice. It failed in 21 of 24 runs.

**Symptom.** In 10 of those runs, relays lacked a listed position for 90 s, and requested its checkpoint in a loop.

**Cause.** A node that skips heights can move to another branch without a visible conflict. `isConflicting` took each recent head from the first verified position on
for an ancestor, which included the abandoned branch's empty heads. The right checkpoints conflicted with those, and were ignored until 64 further heads had arrived.
Here the fork had stopped the directories, so none did.

**Fix.** During the verification, only the heads since the last skip are compared.

**What remains.** That stall occurred in none of 44 later runs, but 14 failed as the other 11 had: the nodes of the abandoned branch have the tip, and also record a gap.
After 27 hours the floor has passed the fork, so they cannot learn what the other branch listed. The scenario allows no such gap.
Without those checkpoints, a node cannot name the tips of the other branch, and so cannot rule out that it lacks one. Omitting the gap would hide a real loss in every run in which the branches differ.
Those 44 runs tried a history of 100 hours, which has no effect, because the message lifetime of 24 hours bounds it.

**Test.** `TestEmptyHeadOfAnAbandonedBranchBlocksNoCheckpoint`.

**Later.** After [the report of forks](fork-loses-tip-without-a-gap.md) and other changes, the unchanged scenario passed 10 of 10 runs. Which change made the gap rarer was not traced.
It still showed in 1 of 41 further runs, so the scenario stays out of CI.
