# An independent test of the cuts in packets and processor time

The test covers checkpoints per round, deferred offers, shorter slots, rate limits per edge, the busy-share controller, polled commits,
direct writes and desks without UDP. It found no lost, repeated, reordered or wrongly answered tip, and one needless refusal of load, which is fixed.
All runs shared a busy machine.

## Campaigns on real processes

[A separate client and checker](final-promise-check.md) recorded 13 to 20 nodes for up to 240 s of load. Nodes and directories were killed, paused and cut off,
lost UDP or TCP alone, and restarted with old, empty, full and failing disks. "Large" is the tree and timetable of a large network.
On ext4, six or seven nodes had a loop device, and each kill dropped the writes that had not reached it.

| Seed | Commit | Setting | Accepted tips | Faults | Reports |
|---|---|---|---|---|---|
| 7301 | 682a3a93 | Defaults | 1,438 | 65 | 3 webhook repeats |
| 7302 | 682a3a93 | Large tips, ext4 with 57 power losses | 2,044 | 29 | 1 webhook repeat |
| 7303 | 682a3a93 | Large | 1,259 | 44 | 2 webhook repeats |
| 7304 | cf28e9cd | Large, 14 UDP outages, ext4 with 7 power losses | 1,590 | 44 | None |
| 7305 | cf28e9cd | Large, 3 lying relays, history of 30 s | 1,919 | 40 | 3 searches |
| 7305 | 78be2b87 | The same | 2,279 | 41 | None |
| 7306 | 78be2b87 | Large, large tips, ext4 with 19 power losses | 6,199 | 34 | None |
| 7307 | 0e5a6a85 | Large, history of 30 s | 1,603 | 42 | 1 lookup |
| 7308 | 0e5a6a85 | No faults | 893 | | None |

The reports were attributed to the checker, which was changed in two ways:

- **Webhook repeats.** Only a new `forward` process may repeat an entry, and the checker told processes apart by time, with a margin of 0.4 s.
  Each first post was recorded 0.44 to 0.75 s after a kill, on saturated cores, and its repeat 3 to 9 s later. Each process now has its own URL path. The six later runs had no repeat.
- **Searches and the lookup** returned [kept matches](../docs/tips.md#watches), which have the cursor that they had in the log, even in an erased one. The checker did not know them.
  It now requires that each is returned once, matches, and had that position at that node. The record of 7307 passes that check, and so do the 4,148 kept results of the second 7305. The first 7305 did not record which results were kept.

The checker still detects all 61 corruptions of its self-test, and three corruptions of kept matches.

## Long fault tests

43 `-long` schedules of storage, directories, delivery and overload ran, most at cf28e9cd. One faulty directory paused acceptance for at most 2.42 s.
Three failed at about 26 nodes per core, with `network_overloaded`: `LoadOf80PercentAfterABurst`, `TwoBurstsOf22Feeds` and `BackupDuringAKeyFlushAndALaterRestart`.
The [busy-share controller](busy-share.md) refused load that a small network's long slots still carry. 0e5a6a85 exempts plain trees, and all three pass there, on less loaded cores.
Only the first was compared side by side. It permits 1% of refusals among 9 relays, here on two cores:

| Other load | fd35794c | cf28e9cd | 0e5a6a85 |
|---|---|---|---|
| Other fault tests | | 30% refused | |
| The test suite's peak | Passed | 49% refused | |
| The test suite, later | | Passed twice | Passed |
| Eight busy loops | | 5.5% refused | Passed |

## Random schedules

Seeds 730001 to 730120 passed at 78be2b87, and 730121 to 730180 at 0e5a6a85.

## Not shown

No run had over 34 nodes, so the thinned probes and the rate limits per edge of large rosters were not reached on real processes. No campaign aimed at an overload of large trees.
Nothing confirmed that the ext4 runs had commits large enough for a direct write. The outages of 10 minutes were not run.
