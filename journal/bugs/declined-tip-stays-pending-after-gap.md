# A desk with a download budget kept its tips pending after a gap

Such a desk counts a message as pooled once most neighbors have offered it. A fetched message leaves the pool after a minute below the bar, but a declined one stayed for 6,000 checkpoints.
So a desk that was paused for longer than the history took its tips for returned, and awaited listings that lay in its gap.

**Fix.** A declined message has the same lifetime below the bar.

Test: `TestDeclinedMessageLeavesThePoolAfterAGapLikeAFetchedOne`.
