# Elastic slots, and a stride for overloaded hosts

## Problem

A delay that hit all relays made most cells late, and [tips then took minutes](bugs/late-cells-stall-trees.md). In a study of d30afc45, 1,000 real processes went from a median and p99
of 8 and 17 s to 36 and 72 s when their host lost a quarter of its CPU time. Slots of 140 ms fail even sooner.

## The evidence

| Option | Verdict |
|---|---|
| The share of late cells, or a percentile of their arrival times | The prototype's. Rejected: late cells cost colluders nothing, so they could always force the longest slots |
| The success of path probes | Rejected: drops look the same, and longer slots do not help against those |
| **Each relay's own probes and timers** | Chosen. The value does not depend on the slots, so there is no control loop and no state |

A probe's reply has the receiver's network time, which gives the one-way delay with the clocks' error, as a cell meets it. Colluders own the slowest replies, so a relay extrapolates from
its 25th and 65th percentiles. A fifth of liars then move its estimate within 0.9 to 1.5 times the longest honest delay (`TestTransitDelayFollowsTheHonestRelays`). In `peak.toml`, that
lets them add about 0.3 s to a tip, by calculation. No simulated adversary tries it.

## Steps and wrong guesses

Each cell is the median and p99 to 99% of 1,000 simulated peers, one run with seed 1.

| Step | `jitter.toml` | `long-round-trips.toml` |
|---|---|---|
| Windows, fixed slots (from the study) | Collapse | p99 of 28 s |
| Windows, elastic slots | 9.4, 21.4 s | 8.6, 19.5 s |
| One-round trees, whose slots have no slack | 5.5, 14.1 s | 4.6, 11.2 s |
| The extension is 1.25 times the excess, and only the daemon subtracts its polling | 6.2, 15.8 s | 5.2, 6.3 s |
| **The onset of congestion excludes nobody** | **6.2, 7.3 s** | Not run |
| The same among 3,000 peers, seed 5501 (target: 8 s) | 6.2, 7.4 s | 5.3, 6.3 s |

**A wrong guess** was that jitter still needed longer slots. The hops failed for another reason: in the seconds before the first extension, late cells had excluded honest relays. They filled the
bitmap for 100 s, and droppers stayed in the pools. The monitor now undoes the last 8 s of exclusions when the delays double. A smaller step would let colluders, who can move the value by half, stay immune.

Probes are too small to show a slow uplink. At 10 Mbit/s, 12% of the hops failed in an idle network, and 162 of 474 tips were retried. A relay now adds the time by which a batch outlasts its part of the slot. With
1.5 times that, 27 were retried, and with the chosen 2.5 times, 8. The median rose from 3.7 to 5.5 s, and the p99 fell from 19 to 14 s.

## What real processes need

These are the timers' delays at the 97th percentile, as reported by the relay that sets the extension. The machines also ran other work.

| Host | Delay | Extension | Hops that succeed |
|---|---|---|---|
| 25 nodes per core, with idle time | 65 to 80 ms | 0 to 5 ms | 100% |
| 1,000 nodes on 32 cores, before any load | 180 to 220 ms | 140 to 200 ms | 99.8% |
| 24 nodes per core before any load, once trees are prepared in the previous round | 10 ms | 0 | 100% |
| 24 nodes per core, saturated | 90 to 420 ms | 30 to 420 ms | Mostly 88 to 99%, and 68% at the worst |

The first two rows were the cost of all nodes of a host building their trees at once. A guard of 85 ms suffices without that.

## The stride

[The busy share](busy-share.md) has replaced the evidence of this section.

Longer slots save no CPU time. The first rule (c021abcf) lengthened the stride by the same slowest timers, but those were late by 70 ms on a host with idle time and by 110 ms on a saturated one. The median delay
of the probes' timer, whose phase no other node shares, is 0 on the first and 10 to 35 ms on the second (6242a56b).

Saturation starves the directories first, because they need more than an equal share of a core. Gossip still keeps up, so admission saw no backlog while tips waited unlisted. A saturated relay therefore lowers the capacity that it
reports, but only at the longest stride and once tips accumulate. A corrupt monitor cannot cause that by itself.

Here 72 real nodes share 3 cores at 190 tips/s, which already saturates them. Most tips are public, because so few desks have too few trees. From 11 to 61 s, 36 other processes each ask for 4% of a core. Each column is one run.

| | Elastic slots alone | With the stride and the limit |
|---|---|---|
| p99 before the other processes start | 4.1 s | 5.7 s |
| p99 while they run | 41 s | 27 s |
| p99 in the next 30 s | 33 s | 12 s |
| p99 after that | 16 s | 8.0 s |
| Refused; of those, over 30 s after the other processes ended | 2.5%; none | 10.8%; none |
| Longest time with nearly no acceptance | 30 s | 30 s |
| Most relays excluded | 15 | 5 |

No tip was lost or left pending in either. With 54 nodes and 110 tips/s, 33 such processes raised the p99 from 3.5 to 3.8 s, and the stride stayed 1.

**Not solved.** Refusals begin only at the stride of 3, about 20 s into an overload, and public channels queue for another 10 s. Directories on a saturated host stall meanwhile, so give them a host or a priority of their own.
Six runs of 1,000 processes with fewer cores are not in the table: their data was on one disk and the checker had no priority, and even the two with all cores left most tips unaccepted.

## 1,000 real processes

Each cell is one run of `bench/one-machine scenarios/one-machine-dropping.toml` on 32 cores, with the seeds 570001 to 570003. The two builds of a pair ran alternately. It has the median and p99 in seconds,
and in parentheses the core-seconds for which the hypervisor kept the machine waiting. No run lost, repeated or corrupted a tip. The drain ended after 30 s, or 12 s in the second pair, with tips still pending in the slow runs.

| Build | Load | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| d30afc45 | 40 s | 32.7, 67 (683) | 8.1, 19.6 (108) | 8.0, 18.1 (415) |
| a01638b2: all nodes build their trees at the round's start | 40 s | 12.4, 44 (804) | 12.0, 41 (624) | 8.9, 37 (314) |
| 347590bc: they prepare them during the previous round | 25 s | 10.4, 28 (167) | 4.1, 13.8 (8) | 3.6, 10.8 (1) |
| e67fd0e6: and pace their cells | 25 s | 3.9, 12.8 (10) | 3.8, 12.2 (1) | 3.6, 11.3 (1) |
| 28cd4913: and pad the tick that builds a tree | 40 s | 27.5, 65 (1,537) | 8.7, 29 (478) | 5.0, 17.0 (21) |
| dfc67dde: timers' delays count twice, and the extension falls slowly | 40 s | 7.8, 41 (526) | 7.1, 29 (238) | 7.0, 20.7 (38) |

dfc67dde was meant to remove the 3 to 4% of cells that missed their slots in the fourth row, where the extension was only 40 to 65 ms. In the only pair on a quiet host it was slower, and the other two are dominated by the
hypervisor. So it is reverted.

The cover alone keeps 17 cores busy, against 10 at d30afc45, and the load takes the rest. In the fourth row, the sampled nodes emitted under half as many trees in the last 10 s as at the start of the load, so the stride had risen.
A desk then has 0.36 to 0.54 trees a second for its 0.29 tips, and its queue is the likely tail. We did not separate that from the retries. **The target of 6 s needs less CPU time, and not longer slots.**
