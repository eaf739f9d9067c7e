# A monitor that left out honest relays named retried single tips

`scenarios/anonymity/shrunken-pools.toml --seed 7001` named 5.3% (3.9 to 7.2) of 700 tips, in bursts of three trees.

**Cause.** The tree limit assumed that colluders hold 22% of the pools. A corrupt monitor raised that to 28%. A channel's account paid for it, but a single tip kept its 10 trees.

**Fix.** The limits on trees and windows follow from the share of relays that the bitmap leaves in. A node cannot tell excluded droppers from honest relays, so they also fall under an honest monitor.

**Test.** `TestSingleTipLimitsFallWithTheAbsentRelays`.

**The adversary had two gaps.** Its corrupt monitor always signed a hop success of 1, and so never raised a burst. And `arrival_pattern` took all bursts to have one size: with bursts of 7 and 3 trees it
named 6 of 700 senders, and 27 in the same log once it fitted the tree limit. Ruling out windows before that limit gave 25, and was dropped.
