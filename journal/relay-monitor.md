# Deep trees, and a monitor that removes droppers

The monitor remains. [Windows](channel-windows.md) have replaced the tree of this entry.

## Problem

With six layers the strongest adversary named 3.6% of channels of 3, and the p99 was 17.7 s. Each further layer cuts the
exposure of an attempt 2.5 times, but loses a fifth of the attempts while colluders drop.

## Choice

Ten layers (2,1,1,1,1,1,1,1,1,2), batches of 48, rounds of 1.4 s, channels of 32, and [path probes](../docs/monitor.md) ordered by the directory.

**The first wrong guess was that the monitor would buy the anonymity.** Any test that honest relays survive under framing lets a
colluder drop about half of its cells, and the monitor may be dead. But a layer costs only 1.28 times the attempts for 2.5 times
less exposure each, so depth wins even with no monitor. In the model, a channel of 32 under selective dropping:

| Layers under 2 root copies | Mbit/s | Colluders relay | They drop selectively | And a corrupt directory makes them 29% of the pools |
|---|---|---|---|---|
| 8 | 0.87 | 1.1% | 5.2% | 53% |
| 9 | 0.97 | 0.2% | 1.6% | 25% |
| **10** | 1.08 | 0.06% | 0.8% | 10% |
| 11 | 1.18 | 0.05% | 0.4% | 4.6% |

(Rounds of 1 s, batches of 96, bursts of 4, 3,000 trials.) Ten is the most that fits the idle limit. So depth gives the anonymity, and the
monitor makes depth fast. The last column is covered by neither: nodes cannot tell a lying directory from one that has caught a
fifth of the relays. A budget of attempts per channel, weighted by how many relays are left out, brought that case to 2.8% in the
simulator at 1,000 peers. It ended those channels after about 20 broadcasts.

## How to measure a relay

| Option | Verdict |
|---|---|
| Children report how many cells each parent sent | Not built. A dropper replaces cells with its own cover, and the monitor would learn every link |
| Every cover tree loops back to its sender | Not built. A colluding leaf would learn whose tree was cover, which rules out suspects in every round |
| The monitor sends probes itself | Not built. A first hop sees who its parent is, and it would need over 1 Gbit/s |
| Relays open a sample of real cells to the monitor | Not built. A corrupt monitor gains links, and malformed cells frame honest relays |
| Members emit probes, and the monitor rebuilds each to verify it | Not built. 0.7 ms each is 17 cores at 25,000 a second |
| **Members emit probes on order, and relays report key digests** | Chosen. An emitter can lie, so it counts as a third suspect |

A digest per hop locates the loss. End-to-end probes succeed 10% of the time at ten layers, and would need about 50 per relay
where this needs 5.

## What each part gains

Simulated with `peak.toml`'s network. "Turn" is `turn.toml` at 2,000 to 2,500 peers with 64-byte payloads. Rounds were 1 s and
batches 64, except in the last two rows.

| Change | Effect |
|---|---|
| The monitor, 5,000 peers under `drop` | Hop success rises from 0.75 to 0.996, and the p99 is 7.3 s. Without a directory, at 1,000 peers under `evade`, the p99 was 138 s |
| Bursts of up to 5 instead of 3, turn | p99 28.2 s instead of 27.0, and 3.7% busy instead of 0.8%. Rejected |
| Nine layers with batches of 80, turn | p99 26.7 s. No gain worth twice the exposure |
| Weighing a failure by the other parties' failure rates | With 35% of honest relays framed, 11% instead of 22% are excluded after 90 s. A ratio of 1.5 instead of 2.5 gave 21%. It costs the turn 0.1 s. Over 200 s, framing 30% still gets 19% excluded, and the colluders 27% of the pools |
| Counting first hops in the hop success | Meant for `drop-ends`, whose p99 was 15.7 s because bursts stayed at 1. Not measured alone |
| **Twice the emission rate while under 90% of hops succeed** (commit 749ccbe), turn | p99 22.2 s instead of 26.5 s, but 6.6% busy instead of 1.9%, and a third more bytes. It helps for the 15 s that the monitor needs, and not when the directory is down, because the doubled batches hide the loss from the other estimate. Reverted |
| Rounds of 1.4 s, batches of 48 and slots of 360 ms, `peak.toml` at 50,000 | Ingress 1.27 instead of 1.36, and p99 7.1 s instead of 7.3 s. Shorter messages and a longer run account for an estimated 0.02 of that. I had overlooked that excluded droppers still send cover, which the other relays carry |
| The same with slots of 380 ms, or rounds of 1.35 s with batches of 40, at 3,000 peers | Ingress 1.290 and p99 8.0 s; 1.296 and 7.5 s. Smaller batches hide less |

Only the probes use the bandwidth that dying cells leave: their rate rises tenfold while hops fail.

## Not built

- **Packing several tips of a channel into one cell, and partner desks as first hops.** Tracing is no longer what limits a
  channel. Uptime is, and neither helps there: slow channels of 32 were named 15% of the time among 1,000 peers under heavy churn,
  so networks under 2,000 members get 16. Trusted first hops would remove the need for [holds](missed-attempts.md).
- **Several directories.** They would remove the slow case of a network that never had a bitmap, and outvote one liar. A
  second signer also doubles the ways in which views can differ.

The defense against a directory that times its bitmaps has [its own entry](bitmap-timing.md).
