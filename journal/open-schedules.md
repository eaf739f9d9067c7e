# Five random schedules that failed at the second release

All five have since been fixed, and are files in `internal/lab/fuzz/testdata`. The rest of this entry is from before that.

Of the 10,000 seeds from 9,000,001 on, these failed at commit 9d56c6e. Each was traced, and passes with a trial fix. **None of the fixes is
applied,** because they have not run against other schedules, and two of them change the simulator or its deadline and need a second reader.

| Seed | Cause | Trial fix | Failing simulator seeds, before and after |
|---|---|---|---|
| 9009372 | After a step back, append times are clamped to the last one, so `Watermark.Observe` sees equal times and misses a rollback. Until time is proven, `getSuspectedUntil` also compares with a future `CompleteUntil` and claims nothing, so early probes deny the loss | Raise an earlier append time to the previous one plus 1 ns, which was tried only in `memorylog`. Claim `max(provenUntil, getLostUntil())` while time has stepped back, nothing is confirmed and a loss is known | 12 of 12; 4 of 12 with the first part; 0 of 41 with both |
| 9004058 | Read errors keep a node from fetching what is offered. Its stalled links rotate until 5 are colluders, and `updateProgress` advances `CompleteUntil` on their word, despite over 30 outstanding wants | Take no complete moment while `uncheckedWants` is not empty | 3 of 6; 0 of 6 |
| 9008056 | After most hosts suspend for 8.5 s, `Estimator.followSamples` discards the wall clock's offset at 64 samples, a second before enough confirm it. Those nodes slew at 0.1 s per second and lose their links | Keep the offset until it is confirmed or `settleSampleCount` samples have arrived | 7 of 24; 0 of 24 |
| 9003164 | The simulator applies retention only after a sync, so idle logs kept a message for 143 s instead of 47 s, and all removed it as its sender accepted | Apply retention in `beginSync` when there is nothing to sync | Only the schedule's own |
| 9006725 | Channels that continue on acceptance keep submitting during the drain, so the pending broadcast was 26 s old at the end | Count the drain limit from the last submission | Only the schedule's own |

## Risks of the fixes

- One key that is never readable could keep a node catching up for ever.
- Colluders would have longer to confirm a wrong step of the wall clock.
- `removalMargin` may still permit the race of 9003164 when real retention coincides with a recovery.

9004058 has the same root as the [loss behind the live stream](history-behind-the-live-stream.md): five colluding links can vouch for completeness
while honest offers are outstanding. One rule for both would be better than a second exception.
