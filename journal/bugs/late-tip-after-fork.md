# An accepted tip is late after rolled-back directories fork the chain

Found by the random fault schedule 32502669.

**Open.** One directory is down for 92 s, while the other 13 nodes restart with disks that are rolled back by 10 s. The chain forks at height 24.
One of 65 accepted tips reaches 99% of the desks 73 s after its acceptance, against P1's 30 s. No tip is lost, duplicated or reordered.

The cause is not analyzed. Three rolled-back directories exceed [what a quorum tolerates](../../docs/checkpoints.md#limits), but the checker counts the network as within the fault bound for this tip.

Expected failure: `TestOpenSchedulesKeepThePromises`.
