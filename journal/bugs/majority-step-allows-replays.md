# Open in part: recorded cells can be replayed after a majority's time steps back

**Found** while fixing [the cut-off relay](cut-off-relay-forwards-replays.md). Most relays must restart together with clocks that are over a minute behind, which is beyond the fault bound,
and colluders cannot cause it. Running relays did not follow a step of all their clocks by 100 s.

**Cause.** Relays then mix rounds that they have used, and remembered a cell only for its slot.

**Fixed for running relays.** A relay keeps 8 bytes of each of its last 524,288 cells, and drops those cells after the step. One such relay on its path stops a replay.
In `core/majority_step_allows_replays`, 16 of 20 real relays restart. Two that kept running dropped none of 122 replayed cells as such before the fix. With it, they dropped 344 for 123, because restarted relays pass on more.

**Fixed for restarted relays.** A relay also appends those bytes to a [file](../../docs/disk-format.md#mixed-cells) after each batch, and reads it at its start.
In `core/restarted_relay_forwards_replays`, two killed relays dropped none of 162 replayed cells as such before the fix. With it, they dropped 167 of 167 and 172 of 172.

**Cost.** Up to 4 MB of memory per relay, and twice that after a step or a restart. Up to 8 MiB of disk, and one write per batch. The file tells whoever seizes a relay which cells it has received.

**Still open** for cells that the file lacks: those before a power failure that the kernel had not written, those since a snapshot of the machine or while the disk failed, and those that are over about 10 hours old.
Never reusing a round would stop all tips for as long as the step. A sync before every batch would stop relaying on a slow disk, and was not built.

**Attempts with checkpoints.** Neither was kept. Both ran in the simulator on 6 schedules with 5 seeds each: 12 peers under load, of which 30% to 100% restart with clocks that are 5 or 60 minutes behind. Without either, all 30 runs keep the promises.

| Option | Result |
|---|---|
| A relay mixes no round over a minute before its newest checkpoint | 10 of 30 runs keep the promises, and none with a majority that is an hour behind. Two directories could also stop all delivery with one wrong time |
| A node whose clock is 1 minute to 15 hours behind its newest stored checkpoint starts after it, by a multiple of 15 minutes | 30 of 30, and real relays dropped all 234 replayed cells as late. But `time-passes-a-moment-from-before-a-step` took over 55 s to simulate on 2 of 3 seeds, against 8 s. That suggests a slow recovery, whose cause was not found. It is the option to pursue |

**Tests.** `TestRelayForwardsNoReplayAfterAMajorityStepsBack` and `TestRestartedRelayForwardsNoReplayAfterAMajorityStepsBack`.
`TestRelayThatLostItsHistoryForwardsNoReplayAfterAMajorityStepsBack` is an expected failure.
