# After a stop of 30 hours, nodes with equal logs got a gap and lost their channels

An independent test of the core found it.

**Cause.** The last tip followed the stored progress, and had expired. Relays claimed their expired entries but listed only the removed ones, so nobody could clear that claim.

**Fix.** The listing continues through the expired entries.

**Test.** `TestEqualLogsGetNoGapAfterAStopThatOutlastsTheLifetime`, `TestExpiryClaimGivesAGapToALogThatLacksTheLastMessage` for the opposite error, and `TestCompleteLogHasNoGap/AllNodesReturnAfter30Hours`.

**Cost.** None measured. After about 53 hours a node has dropped the keys, and [the gap remains](complete-log-gets-gap-and-loses-channel.md).
