# A backlog on thin, lossy uplinks takes over 30 s to be accepted

**Found by** the random schedules 90002738 and 90000983. No tip was lost, and none was late after its acceptance.

**Symptom.** Both have about 20 peers with uplinks of 3 Mbit/s and 5% loss, and a burst of about 1,000 tips of 4 KiB. Tips that had spread got their answer over 30 s after the last fault or load.

**Cause.** In 90002738, half of the directories are cut off while 900 tips are pooled. After the cut, they need 6 s for their links and 15 s to download those 3.8 MB, during which the chain gets one checkpoint.
The directories then list about 20 tips a second, while the other returning peers still download. A connection carries about 0.4 Mbit/s at that loss and round trip.

| Three seeds of 90002738 | Runs with the violation | p99 from submission to acceptance |
|---|---|---|
| Unchanged | 2 | 112 to 146 s |
| Without loss | 0 | 106 to 127 s |
| Uplinks of 50 Mbit/s | 0 | 106 to 108 s |
| Payloads of up to 64 bytes in the burst | 0 | 107 to 114 s |
| Eight times the directories' least window of uncommitted entries | 2 | 118 to 163 s |

**Wrong guess.** That the directories' window is the limit, as the last row shows. 90000983 was not traced separately. It has no outage, and misses the limit by a second.

[A fix of the leader](stalled-leader-repeats-whole-entries.md) lowered the runs with the violation from 11 of 36 seeds to 5. Two of those 36 then had one tip that reached a desk with a download budget up to 2.3 s late, against none before.
In the one that was traced, the tip was accepted 10 s after that desk had returned, and was [part of its history](late-report-outruns-catch-up.md).

**Left to try.** A returning directory could download the oldest tips first, and leave room on its links for the directories' own messages.

**Final fix.** [Tips wait in the node](../uplink-scheduler.md), and [admission](../admission-rate.md) refuses what the uplinks cannot carry. The schedule's `round_ms` is 1,000, at which its cells take as much as those of the earlier trees.
Test: `backlog-on-lossy-uplinks.toml` in `TestRegressionsKeepThePromises`.
