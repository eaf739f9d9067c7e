# A directory that restarted with a fast clock postdated its log for good

**Found by** an independent test of the core.

**How it showed.** A directory crashed under load, and started with a clock that was 30 days ahead. All later tips at that node had a `received_at` 30 days ahead, also after the clock's correction.

**Cause.** A directory replays its raft log before the node has network time, and hands the listed tips to the inbox. That dated them by the host's clock, and no later entry can have an earlier time.

**Fix.** Until the clock is synchronized, an entry's time is at most the chain's. Gaps and skips at a start had the same mistake. A minority's time is still bounded only by the host's clock, because the chain's stands still in a partition.

**Test.** `TestHostClockAloneDatesNoEntryAfterTheHead`.

**Open.** Nodes that share a fast clock and start in a minority synchronize with each other, and postdate what they exchange. They cannot tell that from a start after a long outage.
The chain's time would then backdate new tips, and retention would remove them early. `TestMinorityWithAFastClockPostdatesNoLaterEntry` is expected to fail.
