# A correction overtook its deferred tip, and named the desk that had just returned

Found by an independent test of [the deferral](short-outage-names-sender.md), on real processes: the last desk to return was the sender of 6 of 6 such corrections.

**Cause.** Only a tip's successors waited with it. An amendment has its own tag, and one without its tip shows that its desk has had an outage. So does a revision without the one before.

**Fix.** A correction or retraction waits while its author's tip or an earlier amendment is deferred or held.

A second independent test found two holes in that fix. A restart forgot the link, so an amendment overtook a tip whose passed hour gave it a longer deferral. The host now restores the link from the pending frames.
And cancelling the tip released its amendments. That is now refused until they are cancelled.

**Tests.** `TestAmendmentAwaitsTheDeferralOfItsTip`, `TestAmendmentAwaitsALongerDeferralOfItsTipAfterARestart`, `TestTipIsCancelledOnlyAfterItsUnsentAmendments` and `TestAmendmentNamesThePendingFramesOfItsAuthor`.

**Cost.** After a crash, a retraction waits with its tip, by up to 7.2 hours among 1,000 members. The desk cannot cancel that tip, so both are published then.

## A published tip's retraction waited behind its deferred correction

This was a regression of the first fix, which an independent test showed at 4 of 4 desks. The wait was up to 7.2 hours among 1,000 members.

**Cause.** A retraction that left first would have shown the outage twice: by a revision that skips one, and by the correction that follows it hours later.

**Fix.** The frame of every retraction has revision 1, because all releases rank a retraction above each correction by its kind. Its receipt keeps the next revision.
A retraction then waits only for its tip. Once it has left, a correction that has to wait is cancelled, or fails if it may have left.

The same leak existed without any wait: a retraction could overtake a correction whose first window was lost, and a stop then deferred that correction.
So a retraction is accepted only after its corrections have returned, which keeps the link on the disk.

**Rejected.** Giving the retraction the revision of the superseded correction. A desk that has just returned may not know that this correction is public, and the repeated revision would then show that.

**Tests.** `amendment_test.go` of the outbox, and `TestOnlyTheReceiptOfARetractionShowsItsCorrections`.

**Cost.** The text of such a correction is never published. Two retractions from different desks are ordered by their IDs instead of their revisions.
During an upgrade, revision 1 after a correction shows that its desk has upgraded.

**A retraction from another desk** leaves a deferred correction pending, as an independent test saw. That is no bug. The correction is a stored tip, and readers rank the retraction above it.
Its lateness shows only that it has waited, which the deferral assumes of every tip, and the retraction's time says nothing about that desk's return.
