# Where the time goes with shorter slots

**Question.** After [slots of 100 ms](shorter-slots.md), [fewer frames](frames-per-round.md) and [the busy share](busy-share.md), what does a tip wait for at full size?
[The earlier table](time-with-stripes.md) has the same seed, and [real machines](real-machines.md#32000-nodes) have their own.

**Answer.** The median fell from 3.40 to 3.19 s, but **the p99 rose from 4.01 to 4.17 s.** The slots were still extended when the load began, 32 s after the network's start.
The 6,304 tips that were submitted from 28 s on took 3.02 and 3.64 s. I chose that interval after seeing the run, so the whole run's figure is the result.

One run of `peak.toml` among 50,000 simulated peers at 4cf671d1 covers the 11,894 tips whose senders kept running. Times are seconds since the submission.

| | Limit | Typical tip | 90% of the tips | 99% | Last tip |
|---|---|---|---|---|---|
| Stored, with the receipt | 0.003 | 0.02 | 0.02 | 0.03 | 7.5 |
| Released by a leaf | | 2.23 | 2.70 | 3.09 | 10.4 |
| At half of the desks | | 2.96 | 3.48 | 3.91 | 11.1 |
| At 90% of the desks | | 3.04 | 3.54 | 3.95 | 11.2 |
| **At 99% of the desks** | **1.4** | **3.19** | **3.72** | **4.17** | **11.4** |
| At the last desk | | 3.61 | 4.18 | 4.67 | 14.9 |
| The long tail, from 90% to the last desk | | 0.57 | 0.73 | 0.87 | 12.3 |
| Accepted | | 6.43 | 7.11 | 7.75 | 13 unfinished |

The limit is that of the earlier tables. From 28 s on, the typical tip waits 0.55 s for its round, 1.52 s for the slots and 0.93 s for gossip. The simulator had no CPU time in this run.

| Submitted in the 4 s from | 0 s | 8 s | 16 s | 24 s | 32 s | 48 s |
|---|---|---|---|---|---|---|
| Earliest release | 2.02 | 1.85 | 1.75 | 1.58 | 1.53 | 1.52 |
| At 99% of the desks: p50, p99 | 3.71, 4.39 | 3.41, 4.09 | 3.25, 3.89 | 3.15, 3.70 | 3.05, 3.63 | 3.00, 3.61 |

**Why the last were last.** The slowest 1% are mostly the first seconds' tips. Their times fit an extension of about 45 ms that falls by 5 ms in 3 s, which is the rate that was chosen for busy hosts.
Why a new network extends its slots is not traced. Only 53 tips were released after 3.5 s or more. 2,004 desks were last for some tip, and none for over 142.

## What stands in the way

- **4 s in this scenario:** the extension of the network's start, or its slow fall.
- **3 s:** a round of 1.1 s, slots of 1.52 s and gossip of 0.93 s already add up to 3.55 s. Rounds of half the length would double the cover, which is over half of a node's CPU time.
  Pushes with parity [gain 0.1 s in a model](frames-per-round.md), and nothing at p99.
