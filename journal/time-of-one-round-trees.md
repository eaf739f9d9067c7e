# Where the time goes with one-round trees

**Question.** After [the new trees](one-round-trees.md), what does a tip wait for at full size, and why are the slowest tips last? [The earlier table](where-the-time-goes.md) has the windows on real machines.

**Answer.** In the simulator, desks wait for the timetable and for gossip. A tip that leaves in its first round has a p99 of 3.9 s, and 1.6% of the tips do not. On real processes the limit is CPU time.

## 50,000 simulated peers

One run of `peak.toml` at e101602f, with seed 560001 and `--milestones`. It covers the 11,892 tips whose senders kept running. Times are seconds since the submission.

| | Limit | Typical tip | 90% of the tips | 99% | Last tip |
|---|---|---|---|---|---|
| Stored, with the receipt | 0.003 | 0.02 | 0.02 | 0.03 | 7.5 |
| Released by a leaf | | 2.42 | 2.80 | 3.36 | 12.1 |
| At half of the desks | | 3.02 | 3.40 | 3.95 | 12.7 |
| At 90% of the desks | | 3.23 | 3.61 | 4.12 | 12.9 |
| **At 99% of the desks** | **1.4** | **3.41** | **3.79** | **4.28** | **13.0** |
| At the last desk | | 4.05 | 4.48 | 4.97 | 13.6 |
| The long tail, from 90% to the last desk | | 0.82 | 1.01 | 1.23 | 1.9 |
| Accepted | | 6.87 | 7.50 | 8.22 | Unfinished |

**The limit** is a study's calculated bound on the median, for onion paths with this level of anonymity and these round trips. The typical tip takes 2.4 times that, and took 5.5 times with windows.

| Of the typical 3.41 s | Time | Kind |
|---|---|---|
| The next round, with the outbox's sync | 0.48 s | Waiting for the timetable |
| The first slot of 400 ms, and 11 of 140 ms | 1.94 s | Waiting for the timetable. A slot is 80 ms for the longest path and 60 ms to upload a batch |
| Gossip to half of the desks | 0.59 s | Paths, the intervals between offers, and the log's commit |
| From there to 99% | 0.39 s | The same |

The first two rows are calculated from the parameters, and their sum is the measured release. The simulator has no CPU time, so it cannot divide a machine's time into computing and waiting.

## Why the last were last

The 11,707 tips that were released within 3 s reached 99% of the desks in 3.88 s at p99, and all in 4.01 s. The other 185 set the p99. We classified them only by their times:

- 129 were released after 3 to 6 s. Most of those waited a round behind an earlier tip of their desk.
- 56 took longer. The colluders counted 40 retried tips, and the longest waits for a receipt are probably those of desks that were starting.

The last desks of a tip were not identified.

## Real processes

[1,000 processes on 32 cores](elastic-slots.md#1000-real-processes) took 5.0 s at the median and 17 s at p99, with 28 to 29 cores busy. The mean tip spent 0.06 s until its receipt, 5.1 s until its release and 0.86 s in gossip.
A node takes [1.19 times](node-cost.md) the CPU time that it took with windows.

## What stands in the way

- **4 s at p99** needs 0.3 s less, or under 1% of the tips in a queue or a retry. Gossip in 0.65 s would suffice. A commit interval of 125 ms gains 0.09 s for 6% more CPU time, and a first slot of 350 ms would gain 0.05 s.
- **3 s** also needs fewer or shorter slots, because the round and the tree alone take up to 2.9 s.
- **Smaller networks** have a retry at their p99 since senders [skip attempts](bugs/rare-retries-are-named.md). Among 3,000 peers it was 4.3 s without skips and is 7.3 s, on different seeds. A retry takes 4.6 s.
- **Real hosts** need a cheaper node. Gossip with TCP and TLS is 35% of its profile, and X25519 is 17%.

The first attempt at this run was stopped. The simulator's memory limit of 40 GiB was too near its live heap of 31 GiB, and a simulated second took 10 to 60 s instead of 5.
