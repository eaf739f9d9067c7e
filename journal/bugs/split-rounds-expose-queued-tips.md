# Split rounds kept revealing a channel's sender after its budget was spent

[Countersigned bitmaps](../countersigned-bitmaps.md) have since replaced these fixes and their tests.

Reading the code found two ways in which a directory that [times its bitmaps](../bitmap-timing.md) gains more than the one bit that ends a channel.

| Way | Fix | Test |
|---|---|---|
| The channel's queued tips were still sent, at about a bit each | They are withheld, and fail, before too few suspects remain | `TestQueuedBroadcastsAreWithheldOnlyAfterManySplitRounds` |
| A restart lost the charges of the last seconds | A channel with a pending tip is charged what the rounds of the start-up search cost | `TestRestartDoesNotForgetTheSplitRoundOfAPendingBroadcast` |

Among 1,000 simulated peers, 216 channels each queued 9 large tips just as the splits began. The best estimator named 0.9% (up to 3.3) before and 0.2% (2.3) after,
but none of them traces a window through a split, so the limit rests on the calculation. Pausing the queue was rejected, because a directory can wait until it resumes.
Storing the worst charge before each attempt was rejected too: it is the whole budget, so each crash would end the active channels.

**Cost.** 263 of those 1,944 tips failed. The limit is above what an honest directory's return from a partition costs.
