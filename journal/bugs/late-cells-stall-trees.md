# Tips took minutes while congestion made many cells late

**Found by** runs on overloaded real hosts, with [8,000 nodes](../host-capacity.md) and with [50,000](../where-the-time-goes.md#the-hard-case-200-nodes-per-host).

**How it shows.** Nodes take nearly all tips, few trees arrive, and the tips stay pending for minutes. No accepted tip is lost. Among 50,000 nodes, 42% of the statuses warned `fault_bound_exceeded`.

**Cause.** A relay drops a cell that misses its slot, and a tree has 11 hops in a row. The monitor can leave out relays that fail often, but not a delay that hits all of them. Admission looks at the load of gossip, which is low while the trees fail.

| Jitter among 60 simulated peers, with round trips of 30 to 160 ms | Late cells | Slowest of 36 tips |
|---|---|---|
| Up to 120 ms | Up to 0.2% | 7 to 8 s |
| 160 ms | 10% | 32 s |
| 180 ms | 25% | 237 s |
| 220 ms | 58% | 33 were still pending after 15 minutes |

| Option | Verdict |
|---|---|
| Forward a late cell in the next batch | Not built. A colluding parent could then mark a tree by delaying it, and see that mark at the leaves |
| Answer busy while hop success is low | Not built. Colluders that drop, or a corrupt monitor, could then make every desk refuse. A refused tip also arrives no sooner than a stored one |
| Longer slots and a longer `guard_ms` | The operator can set them, and every tip is then slower. [They did not help a full host](../real-machine-scale.md#what-did-not-help-a-full-host) |

**Fix.** [Elastic slots](../elastic-slots.md).

Test: `TestCongestionDelaysNoTip`, which was an expected failure. `TestDroppersDelayNoTipUnderAnHonestMonitor` is the same run without the jitter.
