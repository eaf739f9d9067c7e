# Positions of an abandoned branch stayed done

On real processes, three nodes that left a losing branch missed two accepted tips without a gap, and delivered their successor first. That happened in one of two runs.

**Cause.** Neighbors that are still on that branch answer with its checkpoints. Before a fetched checkpoint replaced others, the node compared only the one at its first position. Any other was overwritten, and its positions stayed done.
Simulated rollbacks of all running nodes showed a second way, in 4 of 300 runs: the check of the hashes ended at the floor, also if the fork lay below it.

**Fix.** A fetched checkpoint first undoes each one that it overlaps. If a known fork lies before all checkpoints that the node can compare, it undoes all earlier positions.

Tests: `TestMajoritysBranchIsCompleteAfterAnyMixOfBothBranches`, and the kept schedules `fork-below-the-own-floor.toml` and `predecessor-on-a-branch-below-the-floor.toml`.
