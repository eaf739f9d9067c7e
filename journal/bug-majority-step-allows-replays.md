# Open in part: recorded cells can be replayed after a majority's time steps back

**Found** while fixing [the cut-off relay](bug-cut-off-relay-forwards-replays.md). Most relays must restart together with clocks that are over a minute behind, which is beyond the fault bound,
and colluders cannot cause it. Running relays did not follow a step of all their clocks by 100 s.

**Cause.** Relays then mix rounds that they have used, and remembered a cell only for its slot.

**Fixed for running relays.** A relay keeps 8 bytes of each of its last 524,288 cells, and drops those cells after the step. One such relay on its path stops a replay.
In `core/majority_step_allows_replays`, 16 of 20 real relays restart. Two that kept running dropped none of 122 replayed cells as such before the fix. With it, they dropped 344 for 123, because restarted relays pass on more.

**Cost.** Up to 4 MB per relay, and twice that after a step.

**Still open** at the relays that have restarted, and for cells that are over about 10 hours old. If 9 in 10 have restarted, 43% of the paths with 8 honest relays have no other.
Never reusing a round would stop all tips for as long as the step. A history on disk was not built: it would tell whoever seizes a relay which cells it has mixed, and needs a write before every batch.

**Tests.** `TestRelayForwardsNoReplayAfterAMajorityStepsBack`. `TestRestartedRelayForwardsNoReplayAfterAMajorityStepsBack` is an expected failure.
