# An honest overload on thin uplinks was admitted, and accepted tips were late

Found by an independent test of the core, in simulations: 700 tips/s of 4,096 bytes for 90 s, on uplinks of 10 Mbit/s, while a fifth of the peers drop and a tenth restart.

**How it showed.** Among 100 peers, 8,978 accepted tips reached 99% of the peers after more than 30 s. The admission probability stayed at 1 throughout, while the slowest tenth of the peers fell 70 s behind.

**Cause.** Those uplinks carry about 115 tips/s, and `max_broadcast_rate` is 500. The meter took a lag for congestion only above half of that parameter and below 20 s, and never admitted less than the parameter's share of all trees.

**Fix.** Admission does not exceed what gossip carries. `throughput` takes the rate during a lasting backlog for what the uplinks carry, and 70% of it replaces the parameter as the meter's capacity. The rest serves
the history of returning nodes. The estimate rises by 1% a second afterwards. A lag of any length counts, from a sixteenth of `max_broadcast_rate` on.

A desk's own slow link must not count as congestion at such low rates. So while heads arrive, the lag counts only as far as the head itself shows replication to lag.
A corrupt leader can fake that, but not the overdue offers of most of a node's neighbors. A desk with a download budget ignores its lag, which throttled it in `TestBudgetedSenderEndsItsTreesWithoutDirectories`. Leaves still shed by the parameter, so that they agree.

| Seed 1, one run each | Accepted | Busy | Late | Release to 99%, p50 | Verdict |
|---|---|---|---|---|---|
| Before | 24,979 | 40,983 | 8,978 | 51 s | |
| 60% of the rate, from the first second of a backlog | 21,450 | 44,676 | 89 | 6.6 s | Below the 80% that saturated uplinks must keep delivering |
| 70% | 19,222 | 47,293 | 27 | 7.3 s | `AllLinksStallAt40Percent` failed: a stall of 7.5 s looked like saturation |
| 70% after 8 s of backlog, with a second of the head's lag excused | 22,112 | 44,054 | 99 | 9.8 s | It reacted only after 60 s |
| The same without that second | 24,464 | 41,555 | 202 | 8.3 s | Taken. It reacts within 28 s |

That left tips queued at their senders for minutes. Among 1,000 peers it changed nothing: gossip lags by under a second there, and the trees are the limit.

The uplinks had no surplus, because the senders stored about 17,000 tips before any node saw the backlog. Each node throttles only while it lags itself, so the others fill the room, and the median lag settles near the threshold.
These further attempts did not change that, and were not kept:

| Seeds 1 and 2 | Late tips | Of those, with a sender that stayed up | Late deliveries of history |
|---|---|---|---|
| The first fix | 232, 73 | 0, 0 | 26,349, 19,416 |
| A: the estimate falls by 2% a second while the backlog lasts | 105, 48 | 0, 0 | 15,444, 7,033 |
| B: A, and the head's age counts while tokens are enforced | 45, 40 | 0, 0 | 10,178, 13,259 |
| C: B, and the head's lag then counts at every node | 43, 33 | 0, **9** | 8,639, 4,400 |
| C with 5% a second | 43, 990 | 0, **958** | 4,197, 3,239 |
| D: the probability may fall below the share of all trees | 107, 213 | 0, **7** | 15,358, 10,107 |
| D, and the head's age counts | 154, 55 | 0, 0 | 16,029, 10,726 |

**Second fix.** Those attempts changed a probability that had almost no effect. A desk got more submissions than it has trees, so the rate did not depend on the share that it admitted, and its queue of 64 tips per tree took minutes to drain.

1. While the network has a sixteenth of `max_broadcast_rate`, a node answers busy if 8 tips await their first burst and one has waited for 5 s. A calm network keeps the long queue, for a desk's bursts.
2. If a quarter of the admitted trees carry a tip at saturation, the queues hide the demand. The probability then falls at once to where full trees would bring half of the capacity.

| Peers, seed | Busy | Submit to 99%, p99 | Late tips | Late deliveries of history |
|---|---|---|---|---|
| 100, 11 | 43,633, then 51,169 | 209 s, then 88 s | 73, then 44 | 15,087, then 5,928 |
| 100, 12 | 44,964, then 53,150 | 171 s, then 83 s | 143, then 0 | 28,500, then 1,046 |
| 100, 13 | 47,661, then 52,297 | 138 s, then 83 s | 177, then 5 | 50,516, then 4,924 |
| 1,000, 4 | 143, then 34,382 | 245 s, then 112 s | 45, then 1 | 95,028, then 36,210 |

The last row had a prototype of the second rule, which hardly applies there. These variants were tried with the first rule, and not kept:

| 100 peers, seeds 1 and 2 | Late tips | Late deliveries of history | Verdict |
|---|---|---|---|
| The first rule alone | 0, 20 | 2,514, 2,887 | |
| Both rules | 0, 0 | 1,031, 895 | Taken |
| Admissions limited to the probability's share of a desk's trees, and 15% less in each saturated second | 1, 0 | 724, 228 | Saturated uplinks of a large network then deliver only half of what they carry |
| A third of each uplink for history, and 8 open requests for it on each link | 0, 0 | 2,012, 334 | Not conclusive, and it can delay new tips on a slow downlink |

Among 1,000 peers, a quarter of each uplink for history, without those requests, gave 1 late tip and 31,411 late deliveries.

**What remained.** The scenarios still break P1 at desks that have just returned. Such a desk needs longer for its history than 10 Mbit/s would take, because history gets only the uplinks' surplus.
Among 1,000 peers the uplinks are full without any lag, so no node throttles. All 44 late tips of seed 11 were [reported by a returning sender](late-report-outruns-catch-up.md) to such a desk, as were all 305 of two earlier runs.
No run on real processes has shown the bug or the fixes. Left to try: relays report full uplinks in their probe replies, so that all nodes throttle alike.

One earlier run among 1,000 peers had 128 tips pending for longer than the drain limit. That did not recur with seeds 4 and 5, in which every such wait was a deferral that its sender announced after an outage.
Those runs ended with 1,479 and 1,757 tips still deferred, and had 2 late tips each, and 40,648 and 43,776 late deliveries of history. The earlier run was not traced.

**Cost.** Each node has its own estimate, so one that has just started admits more than the others until it sees the backlog. After the overload, 1,384 of 4,702 submissions were refused, instead of 314.
Under load, a desk that submits faster than it can send gets a busy answer after 5 s. In one run of `peak.toml` with 1,000 peers at 60 tips/s, that refused 32 of 3,495 submissions instead of none,
and the p99 from submission to delivery fell from 49 to 18 s.

**Tests.** `TestAdmissionFollowsUplinksThatCarryLessThanTheCapacity`. Its queue grew to 96 to 312 s before, and now to 11 s.
The second fix has `TestStandingQueueIsRefusedOnlyUnderLoad` and `TestSaturationEndsAlthoughFullTreesHideTheDemand`.

**Final fix.** [One admission rate](../admission-rate.md) follows what the relays report, and [history keeps a quarter](../uplink-scheduler.md) of a saturated uplink.
Test: `overload-starves-history.toml` in `TestRegressionsKeepThePromises`.
