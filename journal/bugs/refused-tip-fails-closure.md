# On a full disk, a channel's closure failed together with a refused tip

**Found by** reading, in an independent test of the outbox.

**Symptom.** A full disk permits erasures, but no write with a new tip. While a client submitted without a pause, a closure shared such a write, got an error, and left the channel's key on the disk.

**Cause.** A failed write undid every closure. Acceptances already went on to the next write, which follows at once and has no new tip.

**Fix.** Closures now do so too, and fail only with a write that has no new tip.

**Test.** `TestClosureOutlastsAWriteThatFailsForANewBroadcast`.
