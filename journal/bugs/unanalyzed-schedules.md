# Five random schedules fail

**Open, and not analyzed.** They are from the sweep at 11c0abf8. The checker reported no lost, repeated or reordered tip in them, and no accepted one that most relays lacked.

| Seed | Violation | Main faults |
|---|---|---|
| 34009170 | P5: tips of one sender are pending after 20 minutes | All disks rolled back by 29 s, a flood, and a history of 46 s |
| 34001129 | 27 of 34 nodes have no network time after 20 minutes | All clocks step back by 2 minutes, and all nodes restart |
| 34005488 | P1: a minority accepts 5.2 s after its cut, where 5 s are allowed | A cut in one direction |
| 34008735 | P1: a minority accepts 54 s after its cut | Three directories are cut off, and the disks of four were full until a second before |
| 34000550 | A node keeps a message in its pool for 20 minutes | Forged orphans, and all disks rolled back |

The first four are expected failures in `internal/lab/fuzz/open`. The last takes over a minute: `treecast-lab fuzz --first-seed 34000550 --count 1`.
