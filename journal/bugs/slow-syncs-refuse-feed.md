# A feed at 20 tips/s was sometimes refused if its disk was slow

An independent attempt to break [the wait for hanging disks](hanging-syncs-lose-accepted-tip.md) found this price of it. With syncs of 250 ms, 2% of the tips got a busy answer.

**Cause.** That wait keeps up to 231 tips pending without any fault, and they counted toward the bound of 256.

**Fix.** Tips that have spread and are in that wait share the allowance of 256 more that unconfirmable tips have. A plain bound of 512 was rejected, because it would double the [bursts of feeds](feed-bursts-deadlock-network.md).

**Tests.** `TestWaitForHangingDisksDoesNotFillTheQueueOfFeeds` and `core/slow_syncs_refuse_feed`, which passed 3 of 3 runs with up to 279 tips pending.

**Cost.** A fast feed can keep 512 tips pending, and each write of the outbox holds them all.
