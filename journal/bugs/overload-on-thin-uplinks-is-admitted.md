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

**What remains.** The scenario still breaks P1 in two ways, both at desks that have just returned. Each of the 305 late tips of seeds 1 and 2 was [reported by a returning sender](late-report-outruns-catch-up.md).
And such a desk needs up to 2 minutes for its history, which gets only the uplinks' surplus. Among 1,000 peers the fix changes nothing (285 late tips with seed 4, against 287): gossip keeps up there, and the tips queue for minutes at their senders,
whose trees are the limit. No run on real processes has shown the bug or the fix.

The uplinks have no surplus, because the senders store about 17,000 tips before any node sees the backlog. Each node throttles only while it lags itself, so the others fill the room, and the median lag settles near the threshold.
These further attempts did not change that, and were not kept:

| Seeds 1 and 2 | Late tips | Of those, with a sender that stayed up | Late deliveries of history |
|---|---|---|---|
| As it is | 232, 73 | 0, 0 | 26,349, 19,416 |
| A: the estimate falls by 2% a second while the backlog lasts | 105, 48 | 0, 0 | 15,444, 7,033 |
| B: A, and the head's age counts while tokens are enforced | 45, 40 | 0, 0 | 10,178, 13,259 |
| C: B, and the head's lag then counts at every node | 43, 33 | 0, **9** | 8,639, 4,400 |
| C with 5% a second | 43, 990 | 0, **958** | 4,197, 3,239 |
| D: the probability may fall below the share of all trees | 107, 213 | 0, **7** | 15,358, 10,107 |
| D, and the head's age counts | 154, 55 | 0, 0 | 16,029, 10,726 |

Left to try: a capacity that the directories derive and sign, so that all nodes throttle alike, or a fixed share of each uplink for history.

**Cost.** Each node has its own estimate, so one that has just started admits more than the others until it sees the backlog. After the overload, 1,384 of 4,702 submissions were refused, instead of 314.

**Test.** `TestAdmissionFollowsUplinksThatCarryLessThanTheCapacity`. Its queue grew to 96 to 312 s before, and now to 11 s.
