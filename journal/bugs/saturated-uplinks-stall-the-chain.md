# A burst that saturates the directories' uplinks stalls the chain

Found by the random schedules 93000345 and 93000865. No tip was lost.

**Symptom.** They have 21 and 15 peers with uplinks of 3 Mbit/s, which get about 90 tips a second for 20 s, half of them public. No checkpoint appears for 33 to 45 s, and tips that have spread are answered over 30 s after the burst.

**Cause.** The directories' messages share their links with gossip. In 93000345, cells take nearly half of each directory's uplink, and up to 270 kB wait on its links, which is over a second of the rest.
That exceeds the election timeout of 450 ms. No sample between 36 and 64 s had a leader, and one was elected once gossip had spread the backlog.
A directory's budget gives gossip only half of its uplink, but new tips may exceed that budget while no cells are due.

**Failed attempt.** The directories' timeouts for elections, leases and the quorum were made eight times as long. That slows every failover, and removes too little:

| Runs with the violation | Unchanged | Longer timeouts |
|---|---|---|
| 93000865, five seeds | 5 of 5 | 3 of 5 |
| 93000345, five seeds | 5 of 5 | 5 of 5 |

**Left to try.** A directory could bound the gossip that waits on its links. The core does not see that queue today.
[Permanent tokens](unanalyzed-stalls.md) and [a backlog after a cut](backlog-on-lossy-uplinks.md) stall the chain on such uplinks too.

**Final fix.** [Tips wait in the node](../uplink-scheduler.md), so directory messages pass them. The schedule's `round_ms` is 875, at which its cells take as much as those of the earlier trees.
Test: `saturated-uplinks-stall-the-chain.toml` in `TestRegressionsKeepThePromises`.
