# Review of the tests that the new trees changed

A fault test may change only if its replacement is as strict. This review is independent of the changes. It covers those to channels, the monitor and acceptance between e6796d1 and a7a15866.
All figures come from unit fixtures or the model, with one seed each. A verdict without a figure rests on reading.

## Channels

| Change | Verdict |
|---|---|
| The simulator's P5 check excuses the hold | Sound. It needs the node's warning, and ends a fourteenth of the run's time after the node's start. That exceeds the real hold after a short outage, whose length `TestBroadcastsAroundAnOutageLeaveUniformlyAfterIt` checks. P1 is unaffected |
| Clients open a new channel, and the P3 check allows that | P3 is as strict, because the new tag must be unused, start at sequence 1 and follow a reported end. **It hid a loss of service.** Refusals were still counted, but an end in a receipt appeared nowhere, and the rest of a channel is no longer refused. So `refused_share` is not comparable with earlier runs. The report now has `channels_ended_early`, with a test. No check limits that count |
| The budget at every pace | **Too loose, and tightened.** It compared the lower end of the interval with 5%, and passed 5.02 ± 0.33%. It now uses the upper end, as P4 does, with ten times the trials for close cases. The worst is 4.87 ± 0.11%, for 13 tips among 1,000 members, so there is no slack |
| The account's tests replace those of exposure | Sound. They use the default parameters, and keep the restarts and failed writes |
| The times of acceptance | Sound. A single tip keeps its exact round, and a channel's jitter is measured against its charge. The tolerance of 10% covers a sampled 0.084 bits against a calculated 0.079. Only groups 250 ms apart are tested, and [wider splits are not charged](channel-account.md#late-checkpoints) |
| The adaptive attack need not beat sparing | Correct, as follows |

Two observations of one attempt are independent only given the sender's tier. Their joint probability is the product of their own, times W = Σ π(t) r₁(t) r₂(t),
where π is a tier's posterior and r its mean likelihood ratio. The model draws them independently, so a trial needs the weight W, whose mean is 1. With m as the probability of a miss, the
right estimate is W(1 − m). The former one was max(1 − Wm, 0), whose clamp can only raise the mean. It also chose the leading suspects from the unnormalized posterior. With one tier, W is 1, so only the adaptive policy seemed to gain.

The test that came with the correction only checks that the posterior sums to 1, which any division achieves. The comparison with explicit suspects now has a case with two observations.
They are named in 19.6 ± 1.4% of the trials. The model gives 19.6 ± 1.0% with the correction, and 29.0 ± 0.7% without. That no adaptive policy gains anything remains the result of a search among eight.

## Monitor

| Change | Verdict |
|---|---|
| The control `single-path` has a corrupt directory | Sound. It tests an estimator, which needs droppers in the pools, and its threshold is unchanged |
| The framing test bounds the colluders' share | **Looser, and it hid a cost.** With 20 targets, 12.8 victims are left out on average, where the former test allowed 6. So are 13.7 colluders, which keeps P4, but every relay that is left out shortens channels. The share alone allowed 3.7 victims for each colluder. The test now allows one more victim than colluders, and at most 14. The former limit is not met |
| The pool test has no lower bound for `frame` | Sound. Fewer colluders break no promise, and the other rows show that the share is measured |
| The dropper test takes the lowest hop success of 8 s | Sound. The test still requires the fall, and then every dropper and no honest relay to be left out |
| `hops_test.go` asserts the hop success | As strict. The former burst sizes changed at 0.9884 and 0.9588 by calculation, and the limits are 0.9885 and 0.96. The last case is stricter |
| The copy counter remembers 16 orders | Sound. A relay holds orders for 8 rounds, and each excuses one cell of exactly its round |

## Acceptance

| Change | Verdict |
|---|---|
| The tip that never left has running directories | **A case was lost, and is restored.** After a clean stop, the tip leaves without directories. It awaits them only after a crash, a gap and the removal of its hour's keys, where P2 needs that. The protocol's page said so, and now the changelog does |
| A gap covers a listing by its checkpoint's time | Sound. I7 still checks the end of each gap against the floor |
| `skipHistory` sets `FloorTime` | Sound. Real headers have it, and a gap that ends before the submission has its own test |

## Bugs in the new code

| Bug | Fix | Test |
|---|---|---|
| **New bursts starved a burst of windows.** While a desk had a new tip for every turn, a tip in such a burst was neither retried nor accepted, even once it was listed | The burst takes a turn after it has waited for as many as its size | `TestSteadySubmissionsDoNotStarveABurstOfWindows` |
| **A dropper could erase its disputes.** It reported a closed port for every other bitmap, and its readmission settled them unjudged. It was in the pools for 156 of 300 s instead of 30, or 131 instead of 6 in an alert | Its losses are judged meanwhile, and only a served term settles them. That gives 40 and 6 s | `TestDropperCannotEraseItsDisputesByReportingAClosedPort` |
| **A restart deferred a channel's long queue by an hour**, from about 40 large tips on. The exemption of first bursts depended on a field that is not stored | It depends on `Renewal.IsUnsent` | `TestLongQueueOfAChannelIsNotDeferred` |
| **A restart ends the hold** of a tip that was submitted after the return | [Open](bugs/short-outage-names-sender.md) | `TestRestartDoesNotEndTheHoldOfANewBroadcast`, an expected failure |

One guess was wrong: a dropper that feigns outages gained nothing of note in seven patterns, with at most 40 of 600 s in the pools against 30.
Reading found no panic and no unbounded table, and no fault in the meter, the skips, the packing, the migration or the deposition.
