# Partly open: recorded cells could be replayed after a majority's time steps back

**Found** while fixing [the cut-off relay](cut-off-relay-forwards-replays.md). Most relays must restart together with clocks that are over a minute behind, which is beyond the fault bound,
and colluders cannot cause it. Running relays did not follow a step of all their clocks by 100 s.

**Cause.** Relays then mix rounds that they have used, and remembered a cell only for its slot.

**Fixed for running relays.** A relay keeps 8 bytes of each of its last 524,288 cells, and drops those cells after the step. One such relay on its path stops a replay.
In `core/majority_step_allows_replays`, 16 of 20 real relays restart. Two that kept running dropped none of 122 replayed cells as such before the fix. With it, they dropped 344 for 123, because restarted relays pass on more.

**Fixed for restarted relays.** A relay also appends those bytes to a [file](../../docs/disk-format.md#mixed-cells) after each batch, and reads it at its start.
In `core/restarted_relay_forwards_replays`, two killed relays dropped none of 162 replayed cells as such before the fix. With it, they dropped 167 of 167 and 172 of 172.

**Cost.** Up to 4 MB of memory per relay, and twice that after a step or a restart. Up to 8 MiB of disk, and one write per batch. The file tells whoever seizes a relay which cells it has received.

**Fixed for power failures.** The file was not synced, so it lost up to 30 s of cells. Its writer now syncs whenever its queue is empty, outside the core, so a slow disk stops no relaying.
That costs one sync per batch, at moments that the public schedule gives. `TestHeaderFileSurvivesAPowerFailure` fails without it. No real power failure was tested.

**What remains** needs most relays to be faulty at once, and is no rate that colluders can raise.

- A power failure loses the batch whose sync is in progress. A replay then crosses one honest relay of the tips in flight, as if that relay colluded.
- A relay whose disk fails keeps no record. It counts as faulty.
- A machine that is restored from a snapshot, and started with the snapshot's time, has the state of its first run. It must mix that run's cells, so it mixes their replays too. No rule can prevent that, and neither option below would.
- The file covers about 10 hours, or by calculation a quarter of that if colluders fill all their edges. Network time never steps back beyond the activation of the roster in force.

**Attempts with checkpoints.** Neither was kept. Both ran in the simulator on 6 schedules with 5 seeds each: 12 peers under load, of which 30% to 100% restart with clocks that are 5 or 60 minutes behind. Without either, all 30 runs keep the promises.

| Option | Result |
|---|---|
| A relay mixes no round over a minute before its newest checkpoint | 10 of 30 runs keep the promises, and none with a majority that is an hour behind. Two directories could also stop all delivery with one wrong time |
| A node whose clock is 1 minute to 15 hours behind its newest stored checkpoint starts after it, by a multiple of 15 minutes | 30 of 30, and real relays dropped all 234 replayed cells as late. But `time-passes-a-moment-from-before-a-step` took over 55 s to simulate on 2 of 3 seeds, against 8 s. That was the simulator's wall time, and its cause was not found. The option also lets one wrong stored time outlast every restart, and the sync covers the same cells |

**Tests.** `TestRelayForwardsNoReplayAfterAMajorityStepsBack` and `TestRestartedRelayForwardsNoReplayAfterAMajorityStepsBack`.
`TestRelayThatLostItsHistoryForwardsNoReplayAfterAMajorityStepsBack` is an expected failure, and stands for the snapshot.
