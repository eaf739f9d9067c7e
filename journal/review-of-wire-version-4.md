# An independent test of the changes since d30afc45

It covers the one-round trees, elastic slots, the uplink scheduler, the new outbox, log and index, their migrations, consent and withheld text.

## Real processes

Thirteen campaigns ran 20 to 23 nodes each, on seeds that were fixed beforehand. They recorded what clients sent and got, while nodes and directories were killed, paused, cut off,
and restarted with old, empty, full and failing disks. In all they had 551 faults, 25,551 accepted tips and 526,000 deliveries, and broke none of these promises:

| Promise | Exercised by |
|---|---|
| An accepted tip reaches every desk once, in order and within 30 s, or a gap takes its place. A final state stays, and a repeat is the same tip. | All. Four had a history of 15 s, four had colluders, and four had the large network's trees. |
| A stored tip survives a kill and a full disk, and a cancelled one never leaves. | All |
| An upgrade keeps logs, cursors, channels, pending tips and the chain. | Three upgrades of a killed d30afc45 network, one with windows. Each node was killed again in its first four starts, mostly at a write, sync, rename or deletion, and some had a full disk. |
| A directory fetches a deleted or outdated index, and can be replaced under load. | One campaign of such faults. A single directory without its index stalled, said so, and went on after `appoint`. |
| A desk that lacks a tip refuses its correction, and sends a retraction without the reason. | Half of the amendments lacked `tip_published`. Only a few retractions met a desk without their tip. |

The recorder's checker had to learn the state `listed` and the withheld reason. It also reported the 38 tips that forging colluders signed in their own channels, which is no violation.

Three small faults showed. `operator set` called a stored `merge_window` no number, which is fixed. A directory does not start on a full disk until its migration has room, and the receipt
of a repeated retraction does not show that the reason was withheld. The manual now says both.

Not tested: power failures, the index's expiry, `uptime_too_low`, and rosters of 1,000 running desks. Timing a relay's port named 0 of 8 senders of channels, and 1 of 20 senders of single tips.
The host was too busy for those two to prove anything.

## The changed tests

| Change | Verdict |
|---|---|
| Two schedules left `open/` with a `round_ms` of 875 and 1,000 instead of 500. | **Weaker.** They pass on 12 of 12 seeds, and fail on 6 of 6 at 500. One fails with cover of only half the uplink, so that is [an expected failure again](bugs/unanalyzed-stalls.md). |
| A schedule that leaves `open/` runs on one seed instead of 8 to 256. | **Weaker.** `overload-starves-history.toml` had come to break P1 on 7 of 8 seeds. After e67fd0e6 it passes all 8, and `churn-without-a-monitor.toml` passed all 256. |
| The kept schedules with windows got one-round trees. | Necessary. Nobody has checked that each would still catch its bug. |
| Two tests of the monitor take a mean of 8 seeds or a quantile of 12 instead of one seed. | Accepted. Their limits had held only on some seeds at d30afc45, so they are no bound on a single run. |
| The wait for a confirmed time is gone, with three tests. | Justified by [its entry](bugs/stale-hour-after-freeze.md). The test of a freeze keeps both cases and gains a third. It does not cover a roster without `renewable_messages`. |
| `WaitUntilHistoryAges` precedes three steps of the clocks. | Justified. It establishes a precondition, and no deadline changed. A step in the seconds before that is now untested, and only keeps a tip longer. |
| `TestUpgradeWithCheckpoints` no longer needs acceptance in every mix of releases. | Justified by the wire version. It now has three pending tips instead of one, and waits for every tip at every desk. |
| The erasure tests read the decrypted outbox too. | As strict. The raw bytes alone would prove nothing now. |
| P5's copies are the root cells. The meter's tests follow its new rules. | Justified by the design. |
| `stopped-retries` pools 8 seeds. Tests of windows, delayed cells and bbolt are deleted. | Accepted, since that code is gone. The control `disclosed_trees` and the test of adaptive suspects have no successor. |
