# The comparison gave up on tips in three cases

Independent tests of gossip suspected these from reading the code. Each then showed in a Go test; none was run on real processes.

| Case | Cause | Fix | Test |
|---|---|---|---|
| Of 6,144 tips that only one member held, 1,024 spread | One frame of offers ended the pass, and the cursor passed the rest | The offers continue, also on the peer's next link, and one more pass repeats those that were not taken | `TestComparisonOffersAllUnlistedMessages` |
| Of 4,000 tips at one holder, a node had recovered 357 after 3 minutes | The recovery counted as a flood, whose rules then refused the rest for 16 minutes | It takes only half of the rate that is left below the flood threshold | `TestLargeRecoveryFromOneHolderIsNoFlood` |
| A tip that expired before a comparison found it left no gap | Expired keys were skipped | Readers get a time gap once most candidates have listed it | `TestExpiredMessageThatMostCandidatesListGivesAGap` |

**Rejected on paper.** Not counting recovered tips would let any neighbor flood a node without tokens. A gap on fewer listings would be open to forgers, who can release a message just before it expires.

**Wrong guess.** Expired entries do not use up the offers, because the peer's claim excludes them.

**Cost.** A recovery from few holders is slower, and stops while the load is at the threshold. Among 32 candidates, the gap needs 17 listings, which rotation takes at least 18 minutes to collect. A restart in that time loses it.
