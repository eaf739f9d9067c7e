# A correction overtook its deferred tip, and named the desk that had just returned

Found by an independent test of [the deferral](short-outage-names-sender.md), on real processes: the last desk to return was the sender of 6 of 6 such corrections.

**Cause.** Only a tip's successors waited with it. An amendment has its own tag, and one without its tip shows that its desk has had an outage. So does a revision without the one before.

**Fix.** A correction or retraction waits while its author's tip or an earlier amendment is deferred or held.

A second independent test found two holes in that fix. A restart forgot the link, so an amendment overtook a tip whose passed hour gave it a longer deferral. The host now restores the link from the pending frames.
And cancelling the tip released its amendments. That is now refused until they are cancelled.

**Tests.** `TestAmendmentAwaitsTheDeferralOfItsTip`, `TestAmendmentAwaitsALongerDeferralOfItsTipAfterARestart`, `TestTipIsCancelledOnlyAfterItsUnsentAmendments` and `TestAmendmentNamesThePendingFramesOfItsAuthor`.

**Cost.** After a crash, a retraction waits with its tip, by up to 7.2 hours among 1,000 members. The desk cannot cancel that tip, so both are published then.
The retraction of a published tip also awaits a deferred correction. If it left first, its revision or the later correction would show that its desk had returned just before.
An independent test showed that wait at 4 of 4 desks. It is a regression of this fix, and is kept. No test covers it.
