# An honest overload on thin uplinks was admitted, and accepted tips were late

Found by an independent test of the core, in simulations: 700 tips/s of 4,096 bytes for 90 s, on uplinks of 10 Mbit/s, while a fifth of the peers drop and a tenth restart.

**How it showed.** Among 100 peers, 8,978 accepted tips reached 99% of the peers after more than 30 s. The admission probability stayed at 1 throughout, while the slowest tenth of the peers fell 70 s behind.

**Cause.** Those uplinks carry about 115 tips/s, and `max_broadcast_rate` is 500. The meter took a lag for congestion only above half of that parameter and below 20 s, and never admitted less than the parameter's share of all trees.

**Fix.** Admission does not exceed what gossip carries. `throughput` takes the rate during a congestion for what the uplinks carry, and 70% of it replaces the parameter as the meter's capacity. The rest serves
the history of returning nodes. The estimate rises by 1% a second afterwards. A lag of any length counts, from a sixteenth of `max_broadcast_rate` on.

A desk's own slow link must not count as congestion at such low rates. So while heads arrive, the lag counts only as far as the head itself shows replication to lag.
A corrupt leader can fake that, but not the overdue offers of most of a node's neighbors. Leaves still shed by the parameter, so that they agree.

| Seed 1, one run each | Accepted | Busy | Late | Release to 99%, p50 |
|---|---|---|---|---|
| Before | 24,979 | 40,983 | 8,978 | 51 s |
| 60% of the measured rate | 21,450 | 44,676 | 89 | 6.6 s |
| 70% | 19,064 | 47,406 | 53 | 7.1 s |

60% fails the existing requirement that saturated uplinks keep delivering 80% of the capacity. The tips that are still late have [another cause](late-report-outruns-catch-up.md).

**Cost.** Fewer tips are accepted during and just after such an overload. Each node has its own estimate, so one that has just started admits more than the others until it sees the congestion.

**Test.** `TestAdmissionFollowsUplinksThatCarryLessThanTheCapacity`, whose queue grew to 96 to 312 s before. `TestCongestionLowersAdmissionOnlyUnderLoad` required that congestion at a fifth of the capacity
be ignored, which is this bug. It now requires the opposite there, and has a twentieth for the idle case.
