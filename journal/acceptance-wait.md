# The wait from a tip's release to its acceptance

**Problem.** Among 50,000 simulated peers, a tip was [accepted](time-of-one-round-trees.md) 4.4 s after its release, and 8.2 s after its submission at p99. The target is 8 s.

All figures are single runs of `peak.toml` with 15 s of load among 3,000 peers, with a temporary trace of each checkpoint's arrivals.

| Of the typical 4.24 s (seed 610002) | Time |
|---|---|
| From the release to the time of the listing checkpoint | 0.43 s, as the remainder |
| From that to the time of the replicating one | 1.31 s, of which the first takes 0.79 s to reach half of the nodes |
| The fixed delay | 2 s |
| The next scheduled write of the outbox | 0.5 s on average |

A replicating checkpoint left its directory 0.33 s after its time, and reached 99% of the nodes after 1.16 s. Of the arrivals, 0.36% took over 1.25 s, 0.045% over 1.5 s and 0.019% over 2 s.

## Options

| Change | Seed | From the release: p50, p99 | From the submission: p50, p99 | Result |
|---|---|---|---|---|
| None | 610002 | 4.24, 5.24 s | 6.77, 8.09 s | |
| 1. The first write after 1.55 s | | 3.92, 4.49 s | 6.36, 7.45 s | **Kept**, with 1.5 s |
| 1, and polls of half the size every 50 ms | | 3.93, 4.42 s | 6.37, 7.64 s | No gain |
| 1, and twice as many polls | | 4.03, 4.45 s | 6.50, 7.45 s | No gain |
| 1, and a seal every 200 instead of 250 ms | | 3.86, 4.41 s | 6.32, 10.1 s, which is a retry | a few more checkpoints for 0.05 s |
| 1, on a later build | 610003 | 3.78, 4.41 s | 6.23, 7.30 s | |
| 1, and 2. A relay syncs as soon as that lets it confirm | | 3.52, 4.41 s | 6.05, 7.14 s | **Kept**, for 0.7 more syncs a second |

The three losers changed only constants, and were not committed. The polls were the wrong guess: a proof waits for the relays' syncs, and then for a seal.

**Why 1 is safe.** A node reports nothing before a write, so the wait for that was a margin which the rule ignored. A single tip's checkpoint now has 1.5 to 2 s, and half of the tips keep the full 2 s. A node that misses the moment reports
2 s later, as before. A corrupt directory can split the nodes in that way under any delay, so the worst case is unchanged. Channels and conversations pay for each late checkpoint, and keep 2 s and their jitter.
What acceptance proves is unchanged. A paused node relies on no tip being listed and accepted within its pause, so it now doubts its log after 1.5 s.

## What stands in the way

- Both checkpoints are announced and then requested, which takes 1.5 round trips per hop. Pushing them would shorten the replication and permit a shorter delay, for more packets at every node.
- A write at each acceptance's moment would save the remaining 0.5 s, but needs about three writes a second at every node instead of one.
- The share of late nodes among 50,000 peers and on busy real hosts is not measured.

## The estimator lagged

`crash_time` still expected the earlier delay. In `controls/leave-on-accept.toml` it fell from 33 to 44% to between 9 and 20% on four seeds, and its positive control failed. With a single tip's own delay, it names 23% on the control's seed.
Runs with stopping senders that were made in between may understate what it names.
