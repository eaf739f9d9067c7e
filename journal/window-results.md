# Anonymity of the windows

These are the simulated results of release d30afc45, whose tips travelled in windows. Its estimators scored traces apart from drops.

Each figure is the percentage of senders that the best [estimator](../docs/adversary.md) names, with the upper end of its 95%
interval in parentheses. P4 requires that end to be at most 5%. Unless stated, a corrupt monitor keeps the colluders in
the pools, and each figure is one run among 1,000 peers with seed 44001. The seeds and sizes were fixed beforehand.

```sh
treecast-lab sim scenarios/anonymity/NAME.toml --seed 44001 --behavior drop-first
```

Over 10,000 peers, quiet networks and hours of retries have not been measured under these attacks.

## Single tips

Each run of `retried-tips` has 700 tips. Under `covert` 257, colluders drop as first hops and fake losses.

| Bursts that are forced to fail | `drop-first` | `covert` 257 |
|---|---|---|
| 3 | 0.4 (1.3) | 0.4 (1.3) |
| 12 | 0.4 (1.3) | 0.4 (1.3) |

## Crashing senders

The monitor is honest here. Each row adds up the best estimators of its seeds.

| Scenario | Seeds | All tips | Retried tips | Their number |
|---|---|---|---|---|
| `crashing-senders`: a tenth crash with an unsent tip | 51001 to 51012 | 0.2 (0.4) | 0.5 (2.5) | 222 |
| `stopped-retries`: a tenth crash within 11 s, and leaves withhold tips | 51001 to 51006 | 0.4 (0.6) | 0.9 (1.7) | 936 |
| `deferred-tips`: all crash, among 200 peers with the rules of 50,000 | 44001 to 44003 | 1.8 (2.7) | 1.8 (2.7) | 1,466 |

Among 1,000 peers, [deferred](../docs/protocol.md#the-deferral) tips outlast the run and are not counted. The last row follows
them to their delivery, with as few returning desks as the deferral assumes.

In `stopped-retries`, 56 of 9,544 tips waited through their desk's outage and were seen by colluders, who named 2 of
them. Three desks stop in each second there, which hides those senders. A real network has far fewer stops, so
[most such tips would be named](bugs/outage-shows-in-attempts.md).

## Channels

Each tip is guessed from its whole channel, among 1,000 peers. The leak budget can end a channel early, so the last two
columns describe the longest channels. The first two rows are from commit 6159807a, with seed 7001 unless stated.

| Scenario | All tips | Longest channels | Their length and number |
|---|---|---|---|
| `spared-suspects`: first hops [spare some suspects](../docs/model.md#sparing) | 1.7 (3.8) | 1.9 (4.4) | 15; 262 |
| `scenarios/conversation.toml`, seed 1: drops that the monitor cannot see | 1.0 (2.3) | 0.9 (2.3) | 15; 447 |
| `forced-retries`: three failed bursts per tip | 1.5 (2.4) | 1.8 (3.6) | 8; 436 |
| `live-directory`: roster updates, with an honest monitor | 0.2 (0.9) | 0.0 (16.8) | 8; 19 |
| `slow-timer`: a timer of 30 s that misses ticks, with an honest monitor | 0.1 (0.7) | 0.5 (3.0) | 7; 182 |
| `timer-restarts`: the same with a restart every 5 minutes | 0.6 (1.7) | 0.7 (3.8) | 10; 144 |

Few channels of some runs reach their longest length, which leaves P4 undecided for it. `returning-once-2000.toml` and
`scenarios/window-channels-zipf.toml` have no result for today's code.

The p99 of `conversation` was 29 s, against a target of 30 s. [Other attacks](earlier-results.md#channels)
were measured only on earlier commits.

## Linked tips

Here colluders know which single tips share a desk, and can tell trees from probes. The scenario is `disclosed-series`,
whose phase the last two rows change.

| Peers | Series | Tips | Named |
|---|---|---|---|
| 1,000 | 12 tips 6 s apart, with the seeds 44001 to 44003 | 3,312 to 3,840 each | 0.3 (0.5), 0.7 (2.9) and 0.2 (0.5) |
| 1,000 | 30 tips 12 s apart | 5,370 | 0.2 (0.4) |
| 10,000 | 16 tips 3 s apart | 6,096 | 0.3 (1.5) |

No desk stops or starts in these runs. With such changes, a series also reveals its sender's uptime, as a channel does.

`treecast-lab leaks scenarios/leaks.toml --seed 7101 --pairs 1` found no leak in 1,575 channels at commit 6159807a.
