# A directory that restarted with a fast clock postdated its log for good

**Found by** an independent test of the core.

**How it showed.** A directory crashed under load, and started with a clock that was 30 days ahead. All later tips at that node had a `received_at` 30 days ahead, also after the clock's correction.

**Cause.** A directory replays its raft log before the node has network time, and hands the listed tips to the inbox. That dated them by the host's clock, and no later entry can have an earlier time.

**Fix.** Until the clock is synchronized, an entry's time is at most the chain's. Gaps and skips at a start had the same mistake. A minority's time is still bounded only by the host's clock, because the chain's stands still in a partition.

**Test.** `TestHostClockAloneDatesNoEntryAfterTheHead`.

**Open.** Nodes that share a fast clock and start in a minority synchronize with each other, and postdate what they exchange. `TestMinorityWithAFastClockPostdatesNoLaterEntry` is expected to fail.

Such a node sees the same as one with a correct clock that starts after a long outage: an old head, and neighbors that agree on a much later time. One date must serve both, and is wrong for one of them.

| Attempt | Result |
|---|---|
| Date every entry by the chain's time until a majority confirms the node's | Built. That test then passed. But a desk with a correct clock and a head of 10 minutes ago dated a new tip 10 minutes early. A `retention_age` of a minute removed it after 2 s instead of 62 s, so a reader could lose it |
| Let a later entry have an earlier time | Not built. Retention and the search for void tips rely on the order of the stored times |
| Deliver nothing until the time is confirmed | Not built. Every desk that restarts in a partition would get no tips until that ends |

We keep the late date, because it loses no tip.
