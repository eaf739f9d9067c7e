# 200 orphans a second caused strict mode

An independent test with a misbehaving member found it, at under half of the threshold.

**Cause.** Each announcer of a held orphan created its want again, which counted it again.

**Fix.** A want for a held or refused message starts as counted.

**Test.** `TestOrphanCountsOnceTowardTheFloodThreshold`.
