# Near the fault bound, nodes lost their majority by chance

**Found by** reading, in an independent test. A prober of which 35% of the relays ignore the probes then lost its majority 85 times in 100 simulated hours, for 9 s on average.

**Symptom.** Such a node answered busy, and took those seconds for an outage, which [defers](short-outage-names-sender.md) its pending tips by up to 7.2 hours.

**Cause.** The sequential test allowed one wrong loss in 1,000 excursions, which dates from when a loss cost only seconds. Just after a start, its score was only a third as far from a loss.

**Fix.** A loss needs a likelihood ratio of 200,000, and a gained majority starts with the full score. While the score is in doubt, a batch has 12 probes instead of 4, so a real partition shows no later.
Those probes stay out of the clock's samples, because liars can prevail in a minority.

| One run each, with 200 cuts or 100 hours | Before | After |
|---|---|---|
| False losses if 35% or 33% of the relays are silent | 85 and 19 | 0 and 0 |
| Median time to notice that 0%, 20%, 40% or 50% are reachable | 4, 5.5, 9.5 and 18 s | 4, 5, 9 and 14.5 s |
| Probes a second if 35% are silent | 10.7 | 12.9 |
| Time with a false majority in an even split | 0.17% | 0.33% |

The last two rows are the cost. A false majority accepts nothing, because only checkpoints do that.

**Rejected.** Batches of 24 noticed a partition sooner, but do not pass a router that limits bursts to 20.

**Test.** `TestNodeAtTheFaultBoundKeepsItsMajorityForHours`.
