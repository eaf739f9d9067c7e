# An independent review of the merging tree

The estimators assumed that a tree lies in one round, that all cover reaches the leaves and that nothing merges. Their low
scores on the merging tree therefore meant nothing. This entry records the new estimators, the attacks, and what they found.
All runs are single seeds with 20% colluders, 10% offline, windows of 10 rounds and 3 to 6 copies. Rounds had 500 ms, and in the later runs 550.
Unless stated, they precede the probes with a delay and the change to 2 to 4 copies. "Nats" is `evidence_by_estimator`, per broadcast.

## Delivery

2,000 peers, 20 broadcasts/s for 25 s, 60% of them in channels of 2.

| Behavior | p99 to 99% of the peers | Hop success that the monitor sees | Colluders in the pools |
|---|---|---|---|
| `drop-first` | 14.2 s | | 14 to 19% |
| `flood`, first layer only, with first groups of 24 | 28.7 s | | |
| `flood-deep`, with groups of 12 and the cut by rank | 27.8 s | 0.86 | 22% |
| `covert`, methods 4 + 16 + 32 | 39.8 s | 1.00 | 22% |

With delayed probes, a score for each layer and 2 to 4 copies, the same runs give 15.1 s for `drop-first` (3% of the pools), 35.7 s for
`flood-deep`, and still 39.8 s for `covert`, at a hop success of 0.99 and 22% of the pools after 88 s.

- With batches of 20, a first group of 24 had 96 colluding senders against a batch limit of 62. The groups now have 12.
- `flood-deep` drops nothing. Honest relays carry its trees, and each halving of a pool doubles their density, so the cut by rank does not
  separate them. It was not run at 10,000 peers, where the deep pools are thinner still.
- A delayed copy, a cell with several copies, and a message that a leaf's parent has opened with the leaf's key are never probes.
  Dropping only those is invisible.

## Evidence from the tree

| Attack | Peers | Estimator | Nats | Colluders in the pools |
|---|---|---|---|---|
| `covert` (45), every first-hop cell, for 200 s | 2,000 | `failed_windows` | 0.001 ± 0.001 | falls to 11% |
| The same with 60% of them, for 86 s | 2,000 | `failed_windows` | 0.006 ± 0.001 | falls to 20% |
| The same with half of them, for 200 s | 2,000 | `failed_windows` | 0.005 ± 0.001 | 20% |
| The same with all, and a corrupt directory | 2,000 | `failed_windows` | 0.012 ± 0.002 | 22% |
| No first-hop drops | 2,000 | `cover_ends` | 0.003 ± 0.001 | 22% |
| Reveal 300, 500 and 700 ms before the retry deadline | 1,000 | `retry_deadline` | 0.000, 0.002, 0.005 ± 0.001 | 22% |
| The same three runs | 1,000 | `channel_intersection` | 0.005 to 0.008 ± 0.003 | 22% |

The exact model bounds drops by 0.017 nats and thinning by 0.005, and the measurements stay below both. They are lower bounds: the
estimators treat copies as independent, and overlapping windows hide some failures. The model lacked the retry deadline. The parent of the
leaves and one leaf hold the only copy of a tenth of all windows. Longer leads than 700 ms were not tried.

## Named channels

Percent named, with the upper end of the 95% interval. 2,000 peers unless stated.

| Channels | 8 | 16 | 24 | 32 |
|---|---|---|---|---|
| On a timer of 5 s, `window-channels` (416) | 0.2 (1.4) | 0.2 (1.4) | 0.5 (1.8) | 0.3 (1.5) |
| The same with Zipf 0.9 (221) | 0.5 (2.5) | 1.0 (3.5) | 1.0 (3.6) | 0.6 (3.3) |
| Slow, the timer unused (369) | 0.3 (1.5) | 0.5 (2.0) | 1.8 (3.8) | |
| Slow, on a timer, before the charge for outages | 3.5 (5.9) | **14 (18)** | **27 (32)** | |
| The same with Zipf 0.9 (122) | 0.8 (4.5) | **8.6 (15)** | **19 (29)** | |
| Slow, on a timer, with the charge, 1,000 peers (405) | 1.5 (4.3) | 1.1 (5.7) at its limit of 14 | | |

The first three slow rows dropped every first-hop cell, so the monitor had excluded all colluders by their end. Their evidence is uptime: 0.10 nats, and
0.14 with the timer. Five channels or fewer reached 32, because desks skip ticks and are refused after a restart.

A missed tick shows that the sender was one of the eighth of the peers that were down, which no tree hides. The charge for outages
answers that, at a price: with outages of 40 s and ticks of 30 s, half of the channels ended before their eighth broadcast. It ignores outages
under 15 s. No estimator uses the silence after a channel's last broadcast, which the charge makes informative.

## Zipf senders are not shown to be safe

The learned prior works where some channels are named (`controls/frequent-sender`). On fast channels it finds nothing to learn from. On slow ones it lost 0.2 nats
per broadcast against a uniform prior, in a run before its last correction that was not repeated. So the rows above do not bound it. With a known prior of Zipf 0.9, and uptime alone removing an eighth of the
others per broadcast, the named share is the sum over ranks k of p(k) (1 - (7/8)^n)^(k-1):

| Peers | n = 0 | 8 | 16 | 24 | 32 |
|---|---|---|---|---|---|
| 2,000 | 8.7% | 15% | 23% | 33% | 46% |
| 10,000 | 6.6% | 11% | 17% | 25% | 35% |
| 50,000 | 5.1% | 8.7% | 14% | 20% | 27% |

## The leak search

`leaks scenarios/leaks.toml --pairs 2` on the merging tree gave three findings in 3,201 channels. Two are fewer first-hop cells of the sender
in the round of a release (0.020 and 0.004 bits), which fits the unmerged bursts of one-shot tips. The third is more announcements of the message by its
sender (0.002 bits). That may be uptime, but it was not traced.

## Read, but not measured

- Colluders can end a quiet period, and let it begin again. A window that spans the change to quiet loses up to two thirds of its copies.
- The copies of a cover window share their depth, and cover windows keep their phase. Only a chain of four or more colluders sees either.
- A steered stem is drawn alike for cover and messages, so its bias shows no sender. Building takes the same work for both; it was not timed.
- `split` marks the pools of a single round, and so does not test windows. Roster changes were not attacked.

## Wrong guesses

- The first `covert` dropped every first-hop cell, on the theory that one layer in nine stays below the monitor's threshold. It does not.
- `cover_ends` first multiplied all observations of a peer, and lost 0.11 nats on its own control: the copies of a cover window share their depth.
- The prior first learned from all evidence, and lost 1.8 nats per one-shot tip. One traced or continued cell counted for each of the dozens of
  broadcasts of its round. It now learns from strong traces, counts and uptime, and loses 0.01.
