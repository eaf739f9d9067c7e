# A correction overtook its deferred tip, and named the desk that had just returned

Found by an independent test of [the deferral](short-outage-names-sender.md), on real processes: the last desk to return was the sender of 6 of 6 such corrections.

**Cause.** Only a tip's successors waited with it. An amendment has its own tag, and one without its tip shows that its desk has had an outage. So does a revision without the one before.

**Fix.** A correction or retraction waits while its author's tip or an earlier amendment is deferred or held. A restart forgets that link, and defers all of them.

**Tests.** `TestAmendmentAwaitsTheDeferralOfItsTip` and `TestAmendmentNamesThePendingFramesOfItsAuthor`.

**Cost.** After a crash, a retraction waits with its tip, by up to 7.2 hours among 1,000 members. The desk cannot cancel that tip, so both are published then.
