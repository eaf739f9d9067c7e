# One account per channel, and the tree that pays for it

## The problem

Channels had 8 tips among 1,000 members and 18 among 50,000, because the limit assumed that other members are offline for each tip. Against colluders that the monitor does not see, their p99 was 37 to 52 s.
Attempts, late bitmaps, outages and answers were charged in three different units, and one late checkpoint cost four tips. The goal was 15 and 45 tips within an hour, at a p99 of 30 s.

## The shape

The table has the model's longest conversation within 5%, among 1,000 and 50,000 members. Unless stated, a window has 8 rounds, and 5% are skipped. Most rows have 300 to 1,000 trials, which is about ±3%.

| Shape | Merge | Length | Withheld releases |
|---|---|---|---|
| `1,1,1,1,1,1,1,1,1,3`, 10 rounds, no skips: the former default | 8 | 13.7, 40 | 12.6% |
| The same with 8 rounds and 10% skips | 8 | 15.4, 45 | 12.6% |
| `1,1,1,1,1,1,1,3,1,1` | 7 | 11.2, 30 | 2.4% |
| `1,1,1,1,1,1,1,1,3,1` | 8 | 13.2, 37 | 5.2% |
| `1,1,1,1,1,1,1,2,2,1` | 7 | 11.1, 31 | 2.1% |
| `1,1,1,1,1,1,1,1,2,2` | 8 | 11.3, 35 | 6.7% |
| `1,1,1,1,1,1,1,1,3,1,1` | 7 | 14.6, 44 | 2.4% |
| `1,1,1,1,1,1,1,1,1,1,3` | 8 | 17.6, 54 | 12.6% |
| `1,1,1,1,1,1,1,1,1,3,1` | 7 | 15.6, 47 | 5.2% |
| `1,1,1,1,1,1,1,1,1,3,1` without skips | 8 | 14.1, 42 | 5.2% |
| **`1,1,1,1,1,1,1,1,1,3,1`** | **8** | **16.4, 50** | 5.2% |
| The same with 10% skips | 8 | 17.8, 53 | 5.2% |

So the meter gives most of the gain, and the skips give the rest. The tails are for latency, and cost 0.2 s and 9% more cells, or 19% among 1,000 members.
With plain leaves and 10% skips, about 38% of the windows fail against unseen colluders, and the p99 needs a fourth burst.

Three bursts fit into 30 s only with windows of 8 rounds. Bursts of 1, 1 and 1 windows leave about 2% undelivered. Bursts of 1, 2 and 2 add 17% to the evidence, and 1, 1 and 2 add 8%.

With 76% of 10,000 members relaying, 13 layers permit about 20 broadcasts instead of 11. The default therefore has them below 85%.

## Wrong guesses

- **Tails do not unlink a release from its merge.** A passive trace through three tails is rarer than the formula said: 0.019 instead of 0.079 bits for `1,1,1,1,1,1,1,3,1,1`, by sampling. But a colluding
  branch relay, or its colluding children, can choose how many leaves release, and gossip shows that. The model therefore counts a link as soon as a trace reaches the branch. That is an upper bound, and no script does it.
- **Adaptive first hops gain nothing.** Their [gain](first-hop-attacks.md) was an error of the model, which first made a merge in layer 7 look better. It showed as a limit that stopped growing with the network.
- The policy with the most bits is not always the one that names most senders, so the model now evaluates four.
- Prepaying the retries of the worst policy would have left about 5 tips while droppers are excluded. Each window is therefore charged when it is sent.
- The plain tangent of the closed form named 4.95% at a pace between a conversation and a slow channel, with an upper end above 5%. Uptime therefore costs 7% more, which gives at most 4.8% at the paces tried.
- A factor that slows the growth of traces with the colluders' share gained 0.2 tips, and was dropped.

The constants of the closed form come from a random search against 103 such rows, with a high penalty for too long a channel. It exceeds none by more than 0.4 broadcasts, and is up to 10% short for the default.

## The meter

| Question | Decision |
|---|---|
| Store the set of suspects? | No. It is 6 KB for each of 4,096 channels, in a file that is written every second, and it would date the channel's windows. A restart costs about 0.3 bits instead |
| Check the monitor by the node's own probes? | No. Colluders could ignore the probes of some suspects, and read the result from the channel's length. An assumed least churn bounds the lie instead |
| Trust the monitor's exclusions? | No. A corrupt monitor, or colluders that frame honest relays, look the same. **So droppers that get caught shorten every channel**, to 6 tips among 1,000 and 12 among 50,000. The former limits of 8 and 18 ignored that case, for which the model permits about 6 and 11 with the former tree |

## Late checkpoints

The side of a split is a whole bit only because the two sides accepted at different, fixed times. These are calculated for groups that are 250 ms apart.

| Option | Bits | Cost |
|---|---|---|
| Round up to a multiple of 2 s, as before | 1 | |
| A jitter only after a late checkpoint | Up to 1 | The directory aims at that threshold instead |
| A uniform jitter of up to 2 s | 0.125 | 1 s on average for a channel's acceptance |
| **The sum of two uniform jitters of up to 1 s** | 0.079; 0.084 in the outbox's test | The same |
| Randomized rounding, 2 s later | 0.066 | 2 s |

Groups that are 500 ms apart give 0.24 bits, and a node that is late by itself gives more. Neither is charged.

## Simulated

All runs have 1,000 peers. A client continues in a new channel once a receipt has no remaining broadcast.

| Run | p99 | Channels | Refused as exhausted |
|---|---|---|---|
| `conversation.toml`, seed 1, before the monitor had disputes | 29.1 s | 434 of about 500 reached 15 tips, and 1.2% (0.5 to 2.7) of those were named | 4 of 7,568 |
| The same with `--behavior-count 52`, which that monitor caught within 2 minutes | 28.0 s | They ended after 8 to 10 tips | 55 of 7,568 |
| The [shortened main job](cost-of-checkpoints.md#1000-real-processes), whose droppers are excluded | 17.3 s | They had 7 tips at most | 20 of 5,181 |
| The same in a build that takes every checkpoint for late | 17.3 s | | 49 of 5,181 |
| That build, once a submission needed only the bits of its first window | 17.3 s | They had 6 tips at most | 19 of 5,181 |
| `conversation.toml`, seed 2, with the final prices and the monitor's disputes. Tips were 11 s apart, with the same churn per channel | **30.1 s** | 287 of 307 reached 15 tips, and 1.0% (0.4 to 3.0) of those were named | 3 of 4,607 |
| The same with `--behavior-count 52`, which that monitor catches within seconds | 18.7 s | **They ended after 6 to 8 tips** | 9 of 4,607 |
| `split-directory.toml` | 24.0 s | 0.4% (0.1 to 1.5) of the channels of 8 were named | 429 of 12,539 |
