# Simulated results before the shared tree limit

These figures predate the [shared tree limit and the corrected estimators](bugs/fake-load-links-single-tips.md), so those
for single and linked tips understate what colluders learn. [The manual](../docs/results.md) has the current ones.

## Delivery

Each row has the range of three runs of `treecast-lab sim scenarios/NAME.toml --peers 3000` at commit 4a33a2f, with the seeds 3401 to 3403 and the default parameters. No run had a violation or refused over 0.5%.
Their samples are too small to decide P4, which the [next section](#anonymity) does. Latency is from the submission to 99% of the peers, and bold figures miss their target.

| Scenario | p50 | p99 | Target | Acceptance, p99 |
|---|---|---|---|---|
| `peak`, at 48 tips/s | 3.7 to 3.8 s | 4.5 to 4.6 s | 5 s | 7.4 to 7.7 s |
| The same with `--behavior covert --behavior-count 52` | 3.7 s | 4.5 to 4.6 s | 7 s | 7.4 to 7.6 s |
| The same with `--behavior evade --behavior-probability 0.45` | 3.7 to 3.8 s | 5.0 to 7.4 s | 8 s | 7.7 to 9.9 s |
| `host-loss`: 4% of the peers vanish | 3.8 s | **7.9 to 10.6 s** | 6 s | 10 to 13 s |
| `directory-loss` | 3.8 s | 4.9 to **7.7 s** | 5.1 s | 7.5 to 10.5 s |
| `turn`: all colluders begin to drop | 3.9 to 4.0 s | **13.4 to 13.8 s** | 11 s | 16 to 17 s |
| `turn-without-monitor`: they do so while the monitor is down | 3.8 s | 12 to 18 s | 20 s | 15 to 20 s |
| The same with `count = 6`: all directories are down for 100 s | 11 to 12 s | **84 to 87 s** | 20 s | 107 s |
| `no-directory`: no relay is ever left out | 28 to 33 s | **176 to 242 s** | 35 s | 178 to 244 s |
| `half-behind-nat` | 8.0 s | 18 s | 20 s | 20 s |
| `newsrooms`: busy desks and channels | 3.9 s | 18 s | 25 s | 22 s |
| `busy-desk`, at its 1,000 peers: 50 tips at once in a quiet network | 20 to 27 s | 34 to 36 s | 60 s | 37 to 38 s |

- The `covert` and `evade` runs begin after a warm-up of 32 s, within which the monitor can exclude the colluders.
- `newsrooms` gives its 19 busiest desks a higher tree rate, [without which](linkable-tips.md#results) its p99 is about a minute.
- In `peak`, a tip waits 0.28 s for a round, takes 2.62 s in its tree, and 0.82 s in gossip at the median. The table predates the [shared tree limit](bugs/fake-load-links-single-tips.md), with which its p99 at this size is **8.3 s** in one run.

**At full scale,** one run of `peak` with 50,000 peers, 200 tips/s and seed 3401 had no violation in 420 million deliveries, and refused 0.3%. Its p50 was 3.9 s and its p99 4.7 s, and acceptance took 6.7 and 7.7 s.
Gossip took 0.95 s at the median. Ingress was 1.2997 per payload byte, against a limit of 1.3. The run needs about 70 GiB and 17 minutes with 24 workers.

In `conversation`, 93% of the channels reached 15 tips, 1.0% (0.4 to 3.0) of those were named, and the p99 was 30.1 s. That run was [shortened](channel-account.md#simulated). Against droppers that are excluded, [98% did](#channels).

## Anonymity

Each figure is the share of senders that the best of the [estimators](../docs/adversary.md) names in one run, with the upper end of its 95% interval. **P4 holds for single tips,
retried ones, channels and [series of single tips](#linked-tips) in these runs.** Unless a row says otherwise, a corrupt monitor keeps the colluders in the pools.
The numbers after `covert` are [sums of its methods](../docs/adversary.md#behaviors-that-aim-at-senders). Runs marked * are of commit 8a729099, those marked † of 63ff02fb, and the others of f9efa8b2 or its last predecessors.

```sh
treecast-lab sim scenarios/anonymity/NAME.toml --peers 1000 --seed 7001 --behavior covert --behavior-count 257
```

The seed is 7001 among 1,000 peers and 7002 among 2,000, unless stated. Larger networks, the quiet pace, hours of retries, and tips that wait through an outage have not been measured with the present tree.

### Single tips

A run has at least 700 tips among 1,000 peers, and 1,400 among 2,000. The first three bursts of each are forced to fail, except in the first row.

| Scenario | Behavior | 1,000 peers | 2,000 peers |
|---|---|---|---|
| `retried-tips --failed-bursts 0` | `covert` 257: first hops drop, and bursts are raised | 0.7% (1.7) | 0.7% (1.3) |
| `retried-tips` | The same | 0.4% (1.3) | 0.8% (1.4) |
| | `drop-first` | **1.7%** (3.0) | **1.6%** (2.5) |
| | `selective` | 0.4% (1.3) | 0.2% (0.6) |
| | `covert` 129: first hops drop, with `flood-deep` | 1.0% (2.1) | |
| `shrunken-pools`: colluders hold 28% of the pools | `drop-first` | **1.7%** (3.0) | 1.4% (2.2) |
| | `covert` 257 | 0.6% (1.5) | |
| `raised-bursts`: no monitor | `covert` 257 | 1.2% (2.3) | |
| `framed-relays`: an honest monitor | `frame` | 0.6% (1.5) | 0.2% (0.6) |

### Channels

*All tips* are each guessed from their whole channel. The budget can end a channel before `max_channel_length`, so *full channels* are those of the greatest length that over 250 reached.

| Scenario and behavior | Peers | All tips | Full channels | Their length and number |
|---|---|---|---|---|
| `timed-channels`, `drop-first` * | 1,000 | 0.5% (1.6) | 0.6% (1.6) | 15; 540 |
| `selective`, seed 7003 | 1,000 | 0.8% (2.0) | 0.8% (2.0) | 15; 499 |
| `covert` 171, which includes `flood-deep`, seed 7003 | 1,000 | 1.0% (2.2) | 0.9% (2.2) | 15; 464 |
| `covert` 299 with `directory_victim_share = 0.3` * | 1,000 | 1.0% (1.6) | 1.1% (1.9) | 5; 1,319 |
| `covert` 299 * | 2,000 | 1.9% (3.9) | 1.9% (4.0) | 20; 360 |
| `covert` 43 with `--failed-bursts 1`, seed 7004 | 2,000 | 0.5% (1.6) | 0.5% (1.9) | 16; 385 |
| `spared-suspects`: first hops [spare some suspects](../docs/model.md#sparing) * | 1,000 | **2.5% (4.8)** | **2.3% (4.9)** | 15; 260 |
| The same, seeds 7002 * and 7005 together | 2,000 | 1.7% (3.4) | 1.9% (3.8) | 20; 375 |
| `covert` 808, which also raises bursts, seed 7003 | 1,000 | 1.1% (2.1) | 0.9% (2.7) | 6; 324 |
| `forced-retries`: three failed bursts per tip * | 1,000 | 2.1% (3.0) | 2.3% (4.1) | 8; 472 |
| `excluded-droppers`, `drop`, an honest monitor † | 1,000 | 0.2% (1.3) | 0.0% (0.9) | 15; 415 |
| The same with `frame` 0.3 † | 1,000 | 0.4% (0.8) | 0.4% (1.1) | 4; 942 |
| `decoy-droppers`: the monitor attacks the [audits](../docs/monitor.md#audits) † | 1,000 | 0.4% (1.5) | 0.5% (1.7) | 13; 418 |
| `tree-rates`: queues at desks with raised rates, `relay`, an honest monitor | 1,000 | 2.0% (4.0) | 2.0% (4.0) | 6; 357 |

Sparing leaves almost no margin. Among 2,000 peers, each of its runs is undecided alone: seed 7005 was added because 7002 had an upper end of 5.2% at one length, and it named 2.7% (6.1) of its own full channels.
Lengths beyond those of the table have too few channels to decide. Up to 2% of the submissions were refused, so these runs decide no other promise.

### Linked tips

Here colluders know which single tips share a desk, as their times show in a quiet network. The intervals count each series as one sample.
A desk's tips [share one tree limit](bugs/fake-load-links-single-tips.md). The estimator does not model their shrinking bursts; as many trees in full bursts name about 2%.

| Scenario | Behavior | Peers | Tips per series | Series | Named by `linked_tips` |
|---|---|---|---|---|---|
| `queued-series` | `covert` 257 | 1,000 | 50 | 157 | 0.0% (2.5) |
| `spaced-series` | `covert` 257 | 1,000 | 5 | 389 | 0.3% (1.4), at 4a33a2f |
| | | 2,000 | 5 | 300 | 0.3% (1.9), at 4a33a2f |
| The same with `channel_length = 12`, at 80 tips/s for 30 s | `drop-first` | 1,000 | 12 | 186 | At most 0.5% (3.0) |
| The same with 20 tips 3 s apart, at 200 tips/s for 15 s | `drop-first` | 3,000 | 20 | 145 | At most 0.1% (2.8) |

## A later run of the shipped scenarios

Scenarios with over 1,000 peers ran with `--peers 1000`, or with 3,000 if the manual's table has them. Sixteen of the
short ones ran at 9925a08c, and the others with the outbox of 6159807a. `mass-return`, `refill`, `slow-channels` and
`window-slow` were not run. Two results were unexpected, and neither has been analyzed.

- `radio-desks` breaks P1: 31 deliveries or skips at desks with a download budget were late, the first one at 31.0 s.
- `counted-copies` should break P4 among its 2,000 peers, but named only 0.5% among 1,000. We explained that later: it predates the monitor that excludes first hops which drop.
  With 1,000 peers, 160 tips a second and seed 44001, it names 1.9% (7.3) under an honest monitor, and 29.7% (21.2 to 39.9) under the corrupt one that it now has.

`plan` assumes 1.3 s of gossip, and the measured p99 among 50,000 peers is 1.1 s. With `--gossip-s 1.1`, it recommends
twelve layers instead of the default's eleven, for conversations of 51 tips instead of 50.
