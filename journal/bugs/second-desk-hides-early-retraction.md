# Open: a webhook with two desks can miss a retraction

**Found.** By an independent test of the clients, from reading.

**Cause.** With a query, `forward` drops an amendment that precedes its tip, and relies on that tip's field `amendment`. A webhook that has the tip from another desk, which then fails, discards the post by its idempotency key.

**Failed attempt.** 29d53b1c fetched the earlier amendment and posted it just before its tip. That broke the promised order with one desk: a fault campaign had 5 such posts among 2,468 accepted tips. It is undone.

**Rejected.** A key that includes the amendment would make a second story of a repeated tip.

**Fix for the ordinary cases.** The command pauses at an amendment without a tip until the log is complete and the amendment is 10 s old, and then reads it again.
That covers a catch-up, which fetches the newest entries first, and a tip and an amendment that cross in gossip.

On real processes, it posted a retraction that was 7 s early and two from a catch-up, and missed those that were 11 to 13 s early.

**A bug of that fix.** All waits shared one timer, so an earlier outage left none for a catch-up. An independent test showed that. Each wait now has its own timeouts.

**Cost.** Any member can delay a feed with a query by 10 s, by sending amendments without a tip. The delays do not add up. During a catch-up, newer tips wait for up to 10 minutes.

**What remains.** The tip arrives after that wait, or only a later correction matches. In the first case the other desk also has the amendment first, unless it is catching up.
No forwarder can close this with the promised order, only matching posts and a bounded delay: at the amendment, it cannot know whether a match will ever follow.

**Test.** `TestRetractionThatPrecedesItsMatchingTipIsPostedInOrder`, `TestAmendmentsWithoutATipDelayTheFeedOnce`, `TestOutageDoesNotUseUpTheWaitForTheCatchUp`. Expected failure: `TestRetractionIsPostedIfItsTipFollowsACompleteLog`.
