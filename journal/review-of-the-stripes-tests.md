# Review of the tests that stripes, outbound relays and split trees changed

This review is independent of the changes. It covers the tests and scenarios that were changed or deleted from 12cab0e2 to 0d3a73ce. A verdict without a figure rests on reading.

## Less strict than before

| Change | Verdict |
|---|---|
| Four controls and five cases of the leak search set `stripe_count = 0` | They still test the estimators on offers. **No control shows that those find a leak in the times of pushes,** which the default network has |
| Nine anonymity scenarios replace `require_recovery` by `allow_pending` | The estimates omit the tips that are deferred beyond the run, and a tip that never leaves now passes. `forced-retries` runs for 250 s instead of 600 s, with as many tips |
| `returning-once-2000` is deleted, and two other such scenarios have rounds of 30 s instead of 5 s | Deferrals after long outages have no scenario for 2,000 desks |
| `admission/processor_test.go` | The design changed, and five cases replace one. The former test measured the admitted rate. The new one checks the share, and the sender's test only a refusal of all tips, so nothing tests that the rate falls by that share |
| `no_majority` must be reported 5.3 s after the first unreplicated listing, instead of 5 s after the split | **The former test fails,** with 337 checks that lack the warning and no wrong acceptance. Every node is now checked again from 6.5 s after the split, with or without such a listing. The manual promises no delay for the warning |
| `TestSingleTipLimitsFallWithTheAbsentRelays` | With 45% of the relays absent, bursts may have 2 trees instead of 1. That follows from the new tree's budget, and no case reaches the limit of 1 now |
| An outage of the link defers for less time | Intended. Each kind of outage keeps its test of uniformity, but one order of two outages was missing (see below) |
| `TestInboxPublishesNothingWithTheSecretOfAQuestion` | It now checks that the controls disappear for a labelled secret, and no longer attempts a retraction with a real one |
| `baseline` and `flood-churn` have 240 peers instead of 300 | They keep the small tree. Their figures are not comparable with earlier ones |

## As strict as before

| Change | Verdict |
|---|---|
| `operator/pages_test.go` | It damages the same byte, and can no longer match a claim's value instead |
| `nat_readers = true` in 49 kept schedules | It keeps their former meaning. Six scenarios without it, such as `mass-return`, now have outbound relays, and random schedules no longer drew readers behind NAT. Now 40% of those with NAT do, and the first 24 such seeds pass |
| `gossip/push_test.go` is deleted | Each of its four tests has a successor for stripes |
| `TestDutyIsEvenOverAMinute` is deleted | Pools are now fixed for an epoch. Within a class, duties differ by at most one |
| The audit's case of flooded parents is deleted | A probe has no parent any more. Two mixed networks are new |
| The outbox's tests moved to `core/sender` | They keep 1,000 members. The expected failure for series of single tips is now an assertion |
| The replay test crashes 60% of the nodes instead of 30%, and the header file has 3 syncs instead of 4 | Both keep their checks of the content |
| A conversation's budget on real processes has 4 tips instead of 3 | The fourth is the reserved correction, and one more refusal is checked |
| Two positive controls got larger samples after they had failed (d06ef123) | Their criteria are unchanged, but they no longer show that the smaller samples suffice |
| Two browser tests turn grouping off | They test other things. The load test therefore does not measure grouping |
| All others | New signatures, defaults or routes, or added cases |

## A second review, up to fd35794c

| Change | Verdict |
|---|---|
| The checker permits a single tip's acceptance from 1.5 s after its checkpoint instead of 2 s | It follows the sender's rule, and is looser only for a channel's first tip, which it treats as single. No test told the two moments apart; four cases of `TestEachRuleOfTheChain` now do |
| The majority that replicates a tip may be that of the roster at its listing or at its replication | As strict as before while the relays stay the same, as in every earlier test. Otherwise a proof for either roster is valid. It requires one whole majority, not a mixture. No defect exercises the second roster |
| A refusal for the limit of a series counts as busy | **Less strict:** it was exempt from every rule on refusals, so a node that refused all tips for that reason passed. It now needs an earlier tip of the same sender. The size of the limit is still checked only by the sender's own tests |
| Three cuts of TCP run without stripes, and `TCPResetAt8Of24WithStripes` is new | The three are unchanged otherwise. **The default network's test is less strict, because its promise is weaker:** a tip of the minority may end as *listed*, and then only the majority must deliver it. Nothing is accepted during the cut, as before. The minorities of 12 of 25 and 20 of 60 have no test with stripes |
| The control `cover ends` has four times the sample | The criterion is unchanged, and is now met with 4.8 standard errors instead of 2.0. A positive control needs only to show that the estimator finds the leak. The variation between runs was a data race, which is fixed |
| The upgrade test's operator has an activation delay of 4 s instead of 3 s | Right: the product refuses 3 s with the default rounds, and the changelog says so. The test uses those rounds again. No check depends on the delay |

## Bugs that reading the code found

| Bug | Fix and test |
|---|---|
| The short deferral after an outage of the link stayed in force through a later suspension or disk failure. 40 tips left within 220 s of the desk's return, instead of uniformly within 648 s | An outage of the host replaces it. `TestOutageOfTheHostReplacesTheDeferralOfALinkOutage`. A single stalled write does not, because it could separate a retraction from its tip |
| `forward` took the acceptance of a request from before an outage as proof that the webhook accepts other entries. A proxy that answered 403 for a minute made 93 of 200 entries dead letters | Only a request that starts after the first refusal counts. `TestAcceptanceOfAnEarlierRequestMakesNoDeadLetter` |
| A directory that had just started or been appointed could not reach outbound relays, and confirmed a corrupt monitor's claim that they were offline | It samples only after the longest interval between keepalives. `TestNewDirectoryDoesNotTakeOutboundRelaysForOffline` |

Not reviewed: the tests that are new in this range, the promotion of standbys, the choice of stripes' parents, the prober's side of gateways, and the inbox's scripts.
