# After a catch-up, the inbox listed the newest tip below older ones

**Found.** By an independent test of the web inbox, after a desk had refilled an erased log. In one refill of 20,000 tips, all of
them were listed above the newest.

**Cause.** The page listed the log backward, and the log is in order of delivery. New tips do not wait for a catch-up, and with
over 4,096 tips to fetch it takes the last 30 s first.

**Failed attempt.** Fetching the history first. `TestRecentMessagesDoNotWaitForTheHistory` then fails: a new tip waits for
the whole history, which breaks P1 and is worse than a wrong order.

**Fix.** Gossip marks what a catch-up fetches, and the store keeps those positions in `inbox/history`. The page's search lists each
catch-up's other entries first. Entries move only within their catch-up, so a short one changes little and a lying neighbor cannot
bury a tip any deeper. A channel's successor of a live tip is not marked. The log and its cursors are unchanged.

**Rejected.** Sorting by the signed hour changes none of the runs, whose tips had one hour. Neighbors' delivery times need a wire change, and can be false.

**Limits.** A tip has no exact time, so the history keeps its order of arrival. A restart or [an outage](interrupted-catch-up-buries-tips.md) divides a catch-up into two. A crash can lose the marks of the last
30 s, and those entries keep the order of delivery, as do all beyond 65,536 runs. An open page shows that order until the catch-up ends.
[Two desks that return together](site-outage-buries-newest-tip.md) can still show the bug.

**Test.** `TestInboxListsTheNewestTipFirstAfterACatchUp`, `TestCatchUpMarksItsHistoryAndNoRecentMessage`,
`TestReorderedSearchVisitsEachEntryOnceAndHistoryLast`.

**Cost.** A file of at most 1.5 MiB, a parameter of the search and a field of the status.
