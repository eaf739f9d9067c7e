# Clocks that differed by seconds delayed or prevented a cold start

**Found by** the random schedule 90002725. Nothing was lost, and the refusals were explicit and true.

**Symptom.** 16 nodes start together with clocks that are up to 8 s off, and some still answer busy 20 s later. With clocks up to 30 s off, some networks never got a common time.

**Cause.** A node needs most of its samples within 1 s of its estimate. Spread clocks have no majority that justifies a step. Each update then moved the estimate by at most 50 ms, and not at all if the center of the samples was over 10 s away.

**Invariant.** The limit of 50 ms protects a synchronized time, on which cells depend. Times that count as the same for the proof of a majority must merge.

**Fix.** An estimate that is not synchronized follows the center by up to 1 s per update, which counts as a step for `IsConfirmed` and `IsSettled`. Any estimate follows a center that is up to a minute away.

| Runs with a violation | 8 s off, seeds 25 to 224 | 30 s off, seeds 1 to 120 |
|---|---|---|
| Before | 14 | 20, of which 2 never recovered |
| 250 ms per update | 0 | 8, of which 3 never recovered |
| 1 s per update | 0 | 8, of which 3 never recovered |
| 250 ms, and up to a minute away | | 6 |
| 1 s, and up to a minute away | 0 | 0 |

**Against liars.** They move the center only in a window in which they have half of the samples. They could already move an unsynchronized estimate by 1 s per update then, with times that agree with it.
The longer distance gives them nothing, because they choose their own. Becoming synchronized still takes over half of the probes, and a node neither signs nor mixes before that.

**Wrong guess.** That a faster start would help the liars, for which the bug was first left open.

**Cost.** Honest clocks that are wrong by 10 to 60 s now draw the others to their time if they are most of those that answer. Before, both groups could stay unsynchronized.
[Groups that are further apart](late-roster-splits-network-time.md) still do.

**Tests.** `TestUnsynchronizedMemberJoinsTheLargestGroupQuickly`, and the schedules `spread-clocks-delay-cold-start` and `spread-clocks-prevent-cold-start`.
