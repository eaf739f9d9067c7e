# Slots of 100 ms

## Problem

The twelve slots took 1.94 s of [a tip's 3.4 s](time-with-stripes.md). A slot had 140 ms, although the median cell arrived after 70 ms.
We had explained the rest as 85 ms for the longest path and 55 ms for the upload, and had never measured it. So a patched simulator recorded the parts of each cell's arrival time.

All simulated figures are single runs with seed 1: 2,500 peers in the network of `peak.toml`, and 200 tips/s from uniform senders for 12 s. Senders skip about 14 of the 2,435 tips.

| Part, in ms | Median | 99% |
|---|---|---|
| The cell's position in its batch | 12 | 46 |
| The uplink's queue, with the cell itself | 7 | 26 |
| **The difference of the two clocks** | 0 | **34** |
| With the path, which takes 15 to 80 | 70 | 129 |

## Each change's own gain

The rows are cumulative. The third column is the slot that 99.7% of the cells meet.

| Change | Slot | Needed | Late cells | Retried tips | Median to 99% of the peers |
|---|---|---|---|---|---|
| Before | 140 ms | 140 ms | 0.32% | 27 | 3.33 s |
| A proportional pull toward the wall clocks | 140 ms | 129 ms | 0.08% | 13 | 3.32 s |
| The farthest child first, by one-way delays | 100 ms | 123 ms | 4.0% | 123 | 2.95 s |
| By round trips instead | 100 ms | 114 ms | 2.2% | 75 | 2.93 s |
| Pushes wait for a batch | 100 ms | 110 ms | 1.3% | 47 | 2.93 s |
| **Relays with near children close their batch later** | **100 ms** | **About 100 ms** | **0.33%** | **28** | **2.92 s** |

The rows with 100 ms have rounds of 1,100 ms instead of 1,060, which saves 3.6% of the cells and costs 0.04 s at p99. The eleven slots then fill one round, so no two duties of a relay collide.

**The clocks.** Each node pulled its network time by up to 10 ms toward the median of 64 wall clocks, so that the network cannot drift. With wall clocks that differ by 500 ms, that median is noise, and
every node sat at one of the two limits. The pull is now a 64th of the distance, with the same limit. Desks with accurate wall clocks had no such error, and gain nothing. A dead zone between two quantiles was not built,
because any bias would move the time to its edge, where the noise returns.

**The farthest child first** had been [rejected](tree-search.md#sending-to-the-farthest-child-first) for 11 ms. The clocks' error had hidden a part of its gain, and pools now last for 256 rounds, so two probes per child are under one a second.
Our first version took the reply's time for the one-way delay, and kept the lower of two. That kept the errors of clocks that were still converging. A child that claims to be far only moves its cells to the front.

**Pushes** could enter the uplink whenever its queue was under 5 ms. Paced cells keep it that short, so one push of 10 ms got ahead of most of each batch during the gossip of a round. Waiting did not change gossip's 0.83 s.

**The grace.** The cells that were still late ended large batches on slow uplinks, and so went to the nearest children. Those have time to spare themselves, and now wait for half of it, which is 11 ms on average. No message is needed.
Every accepted cell is mixed in the same batch, and first hops have no grace. In a Monte Carlo model, slots of 100 ms had 0.7% late cells without it and 0.12% with it. With relays on a plane instead of
the simulator's sums of two access delays, they had 0.13 and 0.07%. With 6 ms of noise in each measured delay, as polling causes, the first pair was 1.2 and 0.36%.

If all children are equally far, neither rule gains anything. The relay then adds the missing time to the delay that it reports, and the [extension](../docs/monitor.md#elastic-slots) restores it.

## Results

Among 8,000 simulated peers, with seed 2 and 200 tips/s from uniform senders for 15 s, the median and the p99 were **2.96 and 3.70 s**. Of the 2,975 tips, 13 were retried, and senders had skipped 13. That run includes
the [edges' rates](edge-rates.md) and later changes of gossip, which took 0.85 s. Among 600 peers with half behind NAT, the change of an epoch did not raise the late cells above 0.3% in any round.
64 real processes on 4 cores, with this timetable and 12 tips/s, took 2.62 and 3.53 s. Hosts with 16 nodes on a core needed slots of 180 ms, and gain nothing.

## Not built

The lengths of conversations are calculated, among 50,000 / 1,000 desks. The default has 35.0 / 15.0.

| Idea | Gain | Why not |
|---|---|---|
| 11 layers | 0.10 s | 29.7 / 14.6. With groups of 64, twice the mixing in layer 10 and four times in the leaves, still 33.0 / 15.1 |
| Batches of 12 | About 0.05 s | 33.6 / 14.9 |
| Leaves that release on arrival | About 0.04 s | About 32 / 14 |
| Senders avoid the slowest tenth of the edges | 0.17 s | Colluders claim to be near, and so gain as much as from a monitor that leaves out a further tenth |
| Layers sorted by distance | Up to 0.35 s | Colluders could choose their layer |
| Forwarding a cell's first datagram before its last has arrived | 0.4 s | A colluder withholds the last, and the next colluder sees which cell is incomplete |
| A late cell joins the next round's batch | Slots near the mean delay | Its delay marks it up to the leaves |
| Parity after all data of a batch | 0.08 s | Two system calls for each cell |
| A first slot of 200 ms, which 99.7% of the root cells meet | 0.2 s | It excludes desks with 2.3 to 6 Mbit/s, or behind a satellite. If those emitted earlier, a fifth of their tips would show their class. If they entered at layer 3, they would have 21 tips |

## What stands in the way of 3 s

At p99, the round is 1.1 s, the first slot 0.4 s and the others 1.1 s, so a tip is released after 2.6 s. A slot is now within 15 ms of the longest path. A shorter round costs cells in proportion, and cover in only
half of the rounds reveals a bit per tip, five times today's charge. So 3 s needs gossip of 0.4 s, or the first slot of 200 ms and gossip of 0.6 s.
