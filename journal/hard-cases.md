# The hard cases, and why most miss their targets

[The manual](../docs/results.md#other-cases) has the runs, at 667da73b. A patched simulator also counted the skipped attempts, which a report cannot show. Only [the floods](edge-rates.md) led to a change.

## Where the p99 is a skip

Senders now [skip](causes-of-retries.md) 1% of the first attempts among 3,000 peers, and 0.07% among 50,000. The targets date from before that rule.

| Case | Tips | Retried | Skipped | p98 | Target for the p99 |
|---|---|---|---|---|---|
| `peak` | 2,930 | 31 | 29 | 3.6 s | |
| `evade` | 2,930 | 32 | 29 | 3.6 s | 5 s |
| `directory-loss` | 723 | 12 | 12 | 3.6 s | 5 s |
| `half-behind-nat` | 2,930 | 36 | 34 | 3.8 s | 6 s |
| `jitter` | 2,930 | 30 | 29 | 7.0 s | 8 s |
| `long-round-trips` | 2,930 | 29 | 29 | 6.0 s | 8 s |

At most 0.1% of these attempts failed by themselves, so a large network should meet all five targets. No run has shown that. `quiet` had 7 retries and 7 skips.

## Where it is a real retry

A retry leaves after four rounds. Three would save 1.1 s, and meet the targets of `covert` and probably `turn`. But the sender would then decide 1.8 s after the release, and colluding parents can delay the last of 3,000 desks by as much.
A needless retry would name such a desk.

| Case | Retried beyond the skips | What stands in the way |
|---|---|---|
| `covert`: 7.5 s instead of 7 | 3.9% | Colluders hold both leaves of that share. Four leaves would shorten conversations by 11% |
| `host-loss`: 7.3 s instead of 5 | 1.3% | Senders use the lost relays for 4.5 s, of which the bitmap's activation is 2.5 s. Under 1% needs a longer run or a third copy in every tree, which costs 15% of a conversation |
| `turn`: 10.6 s instead of 10 | 20% | The droppers are excluded after [6 to 7 s](monitor-for-one-round-trees.md#droppers-that-turn), so the earliest tips fail twice |
| `no-directory`: 123 s instead of 30 | 90% | 7% of the attempts arrive. So 99% of the tips need up to 63 attempts, which is 70 s even with one in every round |

**Larger bursts** were not built. By calculation, a first retry of four attempts under a measured loss would leave `turn` above 10 s, and save a tenth in `no-directory`. It would give retried tips up to four times the evidence whenever a monitor fakes that loss.

**`busy-desk`** had 27 s instead of 15. Its tips need two trees, which are 9.9 s apart in a quiet network, and in this run a skipped body of 16 tips needed a third. With seed 1 and no skip it had 12 s, before the shorter slots.
We had believed that the first tree ends the quiet pace. It does not, because one desk stays below 4 tips a second. If it did, the next bitmap would apply about 6 s after that tree, which would save under 4 s, and still miss in half of the runs.
It would also end the quiet of networks with 2 tips a second. Only more cover helps.

## Small pools

A sender respects the bitmap in a small pool of a large network, up to the plausible share (`TestSmallPoolWithManyAbsentRelaysStillAvoidsMostOfThem`). Among 1,000 peers, whose pools are smallest, `peak` had 55 retries and 55 skips.
