# One likelihood for the scripted colluders

All figures are simulated. *Evidence* is the mean gain in the log probability of the true sender, in nats per tip.

## The problem

The estimators for trees with a merge were written for windows. They scored drops, counts, cover that ends and traces apart, and cut off traces
that crossed honest groups. The leak budget's [joint attacker](joint-attacker.md) does neither, so a low score in the simulator showed little.

## The design

Each round is a linear system of the colluders' cells, the honest relays and the public groups. One backward pass gives every root cell's likelihood
of being lost, and one more per tip that of reaching its release. A polynomial over a desk's root cells then sums over which were copies and how
many arrived. All estimators together take 3% of the CPU time of a run with 1,000 peers.

| Control of 128 peers, with equal seeds | Best estimator before | Joint |
|---|---|---|
| Three stem layers | 0.114 | 0.134 |
| Counted copies, without a timer | 0.035 | 0.043 |
| Early thinning | 0.016 | 0.023 |
| Two root cells, on a timer | 0.139 | 0.140 |

## Beside the model

Under `spared-suspects`, an attempt with a colluding leaf gave 0.139 nats, and one without gave 0.001. That is 0.053 per attempt, where the model has 0.057.
Failures gave 0.006 where it has 0.017. The estimator noticed all 155 unseen failures of tips with two bursts, and gained 0.35 from each. Skipped attempts are a third
of those failures and say nothing, which explains a part of the gap. First hops that drop everything get 0.040 per tip, against 0.063 when they spare most desks.

Revealing withheld tips 700 or 400 ms before the retry deadline added nothing measurable, where the model has 0.008. So the budget was optimistic in no term.
It permits 12 tips among 1,000 desks, for 4.4%, and the worst run named 2.7%.

With an eighth of the desks late in 5% of the rounds, and false acknowledgments, their accounts ended their channels after 2.7 tips on average. 15 of those 330
channels were named, or 4.5%. Colluders did not link a channel to the one that continued it, and cannot date a failure in a channel of one tip, so that is a lower bound.

## Mistakes that the controls did not show

Each passed every positive control, and showed only in the evidence of a full-sized run.

| Mistake | Effect | Remedy |
|---|---|---|
| With 5 ms of jitter, a leaf's offer seems to precede its release | 95% of the attempts without a colluding leaf were missed. The earlier estimators had the same rule | A tolerance of 15 ms |
| The likelihood of an arrival was scaled by the mean count of copies | Those attempts gave -0.015 | Scale by the sum over all root cells |
| Every unseen retry was blamed on the first hops | -0.21 with three forced failures | Fit the share of other failures to those retries too: +0.23 |

Scores also differed between runs of one seed, so the control `cover ends` failed at random. We suspected the order of maps, but the logs were equal byte for byte.
The rounds were traced concurrently through one schedule, whose cipher has a scratch buffer, and a few senders got a wrong group of first hops. Each round now has its own schedule.

In the manual, the forced retries and the column *Strongest* were measured after all three remedies, `aimed-retries` before them, and most others before the last.
`dead-directory` still gives -0.008, so some error remains where most hops fail. Two floods also built one child in place of a pair, and panicked.

## What was deleted

- Dropping by the count at the merge, and marking a cell by omitting a twin. Both need a layer between the merge and the leaves, which the default no longer has.
- First hops that knew a channel's timer and adapted to its posterior. They attacked hundreds of channels at once, and the one scenario that used them did not adapt.
  The new ones attack in every round, which an honest monitor may notice.

`flood-deep` still floods only from the first layer, so a flood from the inner layers is untested.

## Later additions

| Estimator | Its control | Evidence |
|---|---|---|
| `twin_mark`: colluding parents omit one honest twin, so a release by the other shows that they had all copies | 200 peers, two root cells, no decoys | 0.019, where 0.019 was calculated. It raised the joint likelihood from 0.195 to 0.215 |
| `slot_extension`: a corrupt monitor alternates the extension, so the round of a retry shows which bitmap its sender had | 128 peers, a stolen key, 20 ms | 0.031 |

Before gossip had entry relays, colluders often missed the second twin's release, and the marks gave -0.03. The first odds of 20 for a retry's round gave the same mean as 4, with twice the error.
When pools began to last for minutes, the behavior `split` marked the same pool twice, and senders ignored its bitmaps. It now alternates between two parts of a pool.
