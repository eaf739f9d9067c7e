# A desk whose disk hung was ready without a warning

Found by an independent test of the core.

For 75 s a desk delivered nothing and reported `ready`, because only a sync that had returned could fail.

A commit that has synced nothing for 5 s now counts as failing, in `Store.Err` and `IsSyncFailing`. A hang gives no other evidence than time. The cost is that a relay whose syncs take over 5 s
answers no probes meanwhile.

Test: `TestBlockedCommitCountsAsFailing`.
