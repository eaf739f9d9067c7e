# Merging, delaying, or both

## The problem

A colluding first hop knows whose copy it drops, and the first release showed at the leaves how many copies had arrived. Merging the
copies hides their count, but a failure still points at the round's drops. Delaying them hides their round, but not their count.
Merging adds no time, and delaying does. We built all three combinations in the real core.

| Design | Commit | Parameters besides the defaults of 11e8ae4 |
|---|---|---|
| Same-round merging | 614bea6; e96cee4 lets later code and estimators express it | `fanout = [3,1,1,1,1,1,1,1,1,3]`, `merge_layer = 7`, `merge_window = 1`, `min_copy_count = 1`, `batch_size = 24`, `slot_ms = 240`, `branch_slot_ms = 80`, `round_ms = 1400` |
| Delaying alone | d3c44ba | None. A channel's broadcast is 3 copies in consecutive rounds. Each, and 45% of the cover, is delayed by 0 to 9 rounds in layer 6 |
| Windows: both | 11e8ae4 | None: 3 to 6 copies in 10 rounds. The default later fell to 2 to 4 ([leak budget](leak-budget.md)) |

Each loser is reverted by the next commit. Unless a row names another commit, all runs below are of 11e8ae4 with that commit's change applied, seed 1, one run each.

## The attack

`window-channels.toml`: 2,000 peers, about 400 channels of 32 with a broadcast every 5 s. The behavior is `covert`, except against delaying
alone, where it is `drop-first`. That design got the estimator `delayed_copies`. It takes the timer's phase from the broadcasts that happened to have no
delay, which gives the three rounds of emission, and weighs the rounds of the releases against the drops in those.

| Named, best estimator | After 8 | 16 | 24 | 32 (95% interval) | Submit to 99%: p50, p99 | Refused |
|---|---|---|---|---|---|---|
| Same-round merging | 1.0% | 2.2% | 2.7% | 2.3% (1.2 to 4.3) | 4.4 s, 15.1 s | 0.1% |
| Delaying alone | 2.4% | 8.1% | 14.4% | 23.3% (19.4 to 27.7) | 5.3 s, 13.5 s | 0.4% |
| Windows | 0.5% | 0.5% | 0.0% | 0.3% (0.1 to 1.9) | 9.2 s, 34.1 s | 4.6% |
| Windows of 2 to 4 copies, at 49b40e4, which has the queue for busy desks | 0.2% | 0.5% | 0.5% | 0.5% (0.1 to 1.8) | 9.0 s, 29.7 s | 0.5% |

Same-round merging peaked at 3.2% (1.9 to 5.4) after 18, so it does not show P4. Without a timer, it had 0.3% after 32.

## Newsroom traffic

3,000 peers with 20% dropping everything and 10% offline, for 90 s at the peak rate scaled to that size: Zipf 0.7 senders, 100 to 2,500 bytes,
and 40% of the broadcasts in channels of 12 with one every 6 s. These runs precede the queue for busy desks.

| | Submit to 99%: p50, p99 | To acceptance, p99 | Refused | Ingress per payload byte |
|---|---|---|---|---|
| Same-round merging | 4.3 s, 15.7 s | 22.0 s | 3.4% | 2.76 |
| Delaying alone | 3.8 s, 8.7 s | 19.9 s | 3.5% | 2.53 |
| Windows | 4.2 s, 21.2 s | 28.2 s | 5.1% | 2.53 |

## The choice

Windows, because anonymity comes first. They are the slowest of the three, and not by little.

Delaying alone is the fastest, since the first of three copies delivers and no relay is a single point of failure. A model had
promised 1.6% for it at this size, for unknown submission times. A timer gives those away, and then the delays hide almost nothing.

Same-round merging was closer than expected: a model with ideal colluders had predicted 13% after 32. We did not run slow channels
against it, where uptime multiplies what drops reveal. Its longer rounds also make every retry slow.
