# Open: clocks that differ by seconds can delay a cold start

**Found by** the random schedule 90002725. Nothing is lost, and the refusals are explicit and true.

**Symptom.** 16 nodes start together with clocks that are up to 8 s off, and some still answer busy 20 s later. With clocks up to 30 s off, some networks never get a common time.

**Cause.** A node needs most of its samples within 1 s of its estimate. Spread clocks have no majority that justifies a step.
Each update then moves the estimate by at most 50 ms, and not at all if the center of the samples is over 10 s away, so that liars gain little by winning one window.

**Attempts.** Each let an estimate that is not synchronized follow the center faster. The figures are the runs with a violation, with a fifth of the nodes offline.

| Version | 8 s off, seeds 25 to 224 | 30 s off, seeds 1 to 120 | Against relays that lie by 45 s |
|---|---|---|---|
| The present one | 14 | 20, of which 2 never recovered | No error in the runs below |
| 250 ms or 1 s per update | 0 | 8, of which 3 never recovered | Not run |
| 1 s, and any estimate follows a center up to a minute away (a2bfab8f) | 0 | 0 | With 3 liars among 10 relays and 4 cut off, the whole network kept a time 45 to 68 s ahead, in 4 of 4 runs on real processes |
| Only while unsynchronized, and with answers to 70% of the probes (3238cbd9) | 0 | 1 | With 7 liars among 20, 4 cut off and the other 9 restarted, it kept one 21 to 53 s ahead, in 3 of 3 |
| Also only if under a quarter of the samples agree with the estimate (a173794e) | 0 | 1 | No error in 3 runs of that schedule. No independent test has tried it |

An independent test found both wrong times. A relay that has moved reports its new time, so the liars win more windows, and the error stays after the partition.
That is worse than a slow start, so all three commits are reverted. The last version is the one to try next.

**Wrong guesses.** That liars gain nothing from a longer distance, because they choose their own. And that they do no harm while they have under half of the samples on average.

**Tests against those attempts.** `TestLiarsAmongFewAnswersDoNotMoveTheEstimate`, `TestLiarsDoNotMoveAnUnsynchronizedEstimateThatManyShare` and the schedule `liars-drag-time-during-a-partition`.

Expected failure: `spread-clocks-delay-cold-start.toml` in `TestOpenSchedulesKeepThePromises`.
