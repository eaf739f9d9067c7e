# Partly open: clocks that differ by seconds can delay a cold start

**Found by** the random schedule 90002725. Nothing is lost, and the refusals are explicit and true.

**Symptom.** 16 nodes start together with clocks that are up to 8 s off, and some still answered busy 20 s later. With clocks up to 30 s off, some networks never got a common time.

**Cause.** A node needs most of its samples within 1 s of its estimate. Spread clocks have no majority that justifies a step. Each update then moved the estimate by at most 50 ms, and not at all if the center of the samples was over 10 s away.

**Fix.** An estimate that is not synchronized follows a center of up to a minute away by up to 1 s per update, which counts as a step for `IsConfirmed` and `IsSettled`.
That needs a majority, answers from other members to 70% of the probes, and that under a quarter of the samples agree with the estimate. A synchronized estimate keeps the old limits, because cells depend on it.

| Runs with a violation, with a fifth of the nodes offline | 8 s off, seeds 25 to 224 | 30 s off, seeds 1 to 120 |
|---|---|---|
| Before | 14 | 20, of which 2 never recovered |
| 250 ms per update | 0 | 8, of which 3 never recovered |
| 1 s per update | 0 | 8, of which 3 never recovered |
| 250 ms, and up to a minute away | | 6 |
| 1 s, and up to a minute away | 0 | 0 |
| That only with 70% of the answers | 0 | 1, which recovered |
| That only for an estimate that few share, as chosen | 0 | 1, which recovered |

**Against liars.** They move the center only in a window in which they have half of the samples. With 70% of the answers, 35% of liars have at most that on average, however many others are down.
They still win some windows by chance, but a node that shares its time with the honest half then has far more than a quarter of agreeing samples, and stays.
Becoming synchronized still takes over half of the probes, and a node neither signs nor mixes before that.

**Wrong guess.** That liars gain nothing from a longer distance, so the first fix (a2bfab8f) had no condition on the answers. An independent test of it cut off 4 of 10 relays, which made 3 liars most of the samples on the larger side.
They dragged its honest nodes away, and 7 of 100 runs answered tips late after the partition. On real processes, all relays then kept a time that was about a minute ahead.
Now no simulated run of 100 fails, as before that fix, and none of 7 real ones.
The condition on the answers did not suffice either: with 7 liars among 20 relays, 4 cut off and the other 9 restarted, the same test left all honest ones 21 s off. That led to the condition on the agreeing samples.

**What remains.** If about 30% of the relays are down, the rest converge as slowly as before, or never. With 5 of 16 down and clocks up to 15 s off, 6 of 60 runs have a violation and 2 never recover, against 23 and 4 before.
A node cannot tell that from the partition above. [Groups that are over a minute apart](late-roster-splits-network-time.md) do not merge either.

**Tests.** `TestUnsynchronizedMemberJoinsTheLargestGroupQuickly`, `TestLiarsAmongFewAnswersDoNotMoveTheEstimate` and `TestLiarsDoNotMoveAnUnsynchronizedEstimateThatManyShare`, and the schedules `spread-clocks-delay-cold-start`, `spread-clocks-prevent-cold-start` and `liars-drag-time-during-a-partition`.

Expected failure: `spread-clocks-among-few-relays.toml` in `TestOpenSchedulesKeepThePromises`.
