# A hidden question made `forward` report missing tips

**Found.** By an independent test of the clients, on real processes.

**Cause.** A stream without a filter did not move its cursor past replies, and a retention gap counted them as tips.

**Fix.** Every stream sends that cursor, and the log records the positions of removed replies like [those of canaries](canaries-cause-false-gap.md).

**Test.** `TestRetentionGapCountsNoReply`.
