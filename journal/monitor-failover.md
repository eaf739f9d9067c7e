# The monitor's failover

## Problem

The chain named a monitor, but nodes still used the roster's one directory. If colluders began to drop while it was down, nobody excluded them, and the p99 rose to two minutes.
A desk that restarted meanwhile got no tokens.

## Which bitmaps count

The first two options were rejected on paper.

| Option | Result |
|---|---|
| A node takes a bitmap if its own view of the chain names the signer for that second | Nodes skip empty checkpoints, and a starting node has no history. They would disagree about a bitmap, and so not forward it. The charge for splits relies on every usable bitmap reaching every node |
| A bitmap carries a checkpoint as a lease of a few seconds | A working monitor would stop whenever the directories lack a quorum |
| **A bitmap carries any checkpoint that names its signer, and that height orders the bitmaps** | Validity depends only on the epoch and the roster, and the charge applies unchanged. The checkpoint stays the same, so deltas do not grow. A former monitor keeps its power until its successor has signed |

The new order opened two splits, because nodes drop superseded bitmaps at different times. A conflict can remove the highest bitmap, and a corrupt monitor can sign a high one that is about to expire.
In both cases a node now sends what it still holds again, and charges the round.

The first election had a flaw too: a corrupt raft leader could omit the reports of one monitor after another until it was elected itself. Two directories that still receive a monitor's bitmaps now keep it.

## Tokens

| Option, on paper | Result |
|---|---|
| A key for each directory | A token would show in which monitor's time its desk drew it |
| Threshold RSA | One corrupt directory could not sign alone. But several would sign each token, and signing is the bottleneck already |
| The operator's node passes its key to the others | The key would not change with the set |
| **The roster grants one key to all directories, and changes it with the set** | Stocks survive a failover. Any corrupt directory can sign tokens, where only the operator's node could before |

Six sealed primes take 1,056 bytes, and a roster's extension fields have 1,024. Hence the wrapping key.

## Measurements

`treecast-lab sim SCENARIO --peers 1000 --seed S`. The figure is the p99 from submission to 99% of the peers, for seeds 1, 2 and 3. In *late droppers*, a tenth of the peers are offline,
10 tips a second are sent for 30 s, the monitor is down from second 2 to 102, and a fifth of the peers drop from second 5.

| Scenario | Before | After |
|---|---|---|
| Late droppers | 119.8, 119.6, 126.6 s | 27.8, 27.9, 22.6 s |
| The same, if the successor orders probes only after its first bitmap | | 32.8 s |
| The same droppers, and no loss of the monitor | | 22.3, 22.3, 22.7 s |
| `directory-loss.toml` | 11.8, 11.6, 13.0 s | 10.0, 9.9, 14.5 s |
| `peak.toml` | 15.7 s | 16.0 s |

The target of 20 s for late droppers is missed, also without any failure of the monitor. The failover adds up to 5.6 s. `directory-loss.toml` hardly changes, because its droppers are excluded before the loss.

| Senders named, seed 1 | Before | After |
|---|---|---|
| `split-directory.toml` | 0.2% (0.1 to 0.6) | 0.1% (0.0 to 0.5) |
| `corrupt-directory.toml` | 0.6% (0.3 to 1.2) | 0.4% (0.2 to 0.9) |

The first has too few retries and long channels to decide P4 for those. The second ran with `drain_limit_s = 150` and without `require_recovery`, because the old code had not finished its drain after
2,400 simulated seconds. That left 195 tips pending at running senders before, and 249 after. No scenario measures anonymity with a corrupt monitor and a failover together.

Among 8 real processes on a loaded host, where every tip needed a token, a desk that restarted just after the monitor was killed had its tip accepted 20 and 24 s after the kill.
The load of 50,000 members on a monitor that is also a raft follower has not been measured.

## A shorter failover

| Late droppers, 1,000 peers, seed 1, with later bursts than above | p99 |
|---|---|
| Before | 29.0 s |
| With [disputes](disputes.md) | 21.6 s |
| Nodes also follow the newest checkpoint instead of the one in effect, and the successor starts with an alert and signs after 2 s | 16.8 s |

The directories also replace a monitor whose bitmaps are often late. In the schedule `late-monitor-is-replaced`, 220 trees were charged as split instead of 1,873.
They bar only the last such monitor, because a slow network could otherwise bar all of them.
