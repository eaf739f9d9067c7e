# An accepted tip is late after rolled-back directories fork the chain

Found by the random fault schedule 32502669.

One directory is down for 92 s, while the other 13 nodes restart with disks that are rolled back by 10 s. The chain forks at height 24.
One of 65 accepted tips reaches 99% of the desks 73 s after its acceptance, against P1's 30 s. No tip is lost, duplicated or reordered.

**Cause.** A desk that had been offline returned with the first branch, saw the conflict, and fetched nothing until the next epoch.

**Fix.** It [follows the branch that most relays confirm](../forks-and-epochs.md).

Test: `late-tip-after-fork.toml` among the kept schedules.
