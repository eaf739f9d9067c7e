# The comparison with GossipSub counted half of the deliveries

**Symptom.** `bench/compare --quick` on 8 cores exited with 0, and printed an adjusted ingress of 0.56 to 0.60 per payload byte.

**Cause.** There were two. Busy desks use windows, which delay a release by 5 s, so the interval of 10 s had 104 deliveries a second instead of 200.
Only the whole run's deliveries were checked. And among 20 nodes with 22 trees per round, 22 of 27 Mbit/s are subtracted as cover, although the leaves get payloads in those cells.

| Run on 8 shared cores | Deliveries/s | Adjusted ingress |
|---|---|---|
| Before, 20 nodes at 200/s | 104 | 0.56 |
| With 10 s of load before the interval, which was expected to suffice | 206 | 0.78 |
| The same with 40 nodes at 100/s | 106 | 1.15 |
| The same with 80 nodes at 200/s, on 32 cores | 205 | 1.12 |

**Fix.** Both changes, through the scenario key `measure_after_s` and a higher default of `--nodes`. A run of either system fails if its interval lacks the offered rate,
and so does an adjusted ingress below 1.

**Tests.** `TestRunFailsUnlessItsIntervalHasTheOfferedDeliveries`, `TestMeasurementFollowsTheRampUp`, `TestSubtractCover`.

**Cost.** Each run takes 10 s longer. The bound of 1 catches only an impossible figure: the subtraction still favors Treecast's ingress, and only the direct run shows by how much.
