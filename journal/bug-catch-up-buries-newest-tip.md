# After a catch-up, the inbox lists the newest tip below older ones (open)

**Found.** By an independent test of the web inbox, after a desk had refilled an erased log. No tip is lost, and search finds
it.

**Cause.** The page lists the log backward, and the log is in order of delivery. A catch-up pulls from several links at once,
and with over 4,096 tips to fetch it takes the last 30 s first. Among 8 real nodes, a tip came up to 0, 10, 53 and 67
positions early in four refills of 600 tips. In one refill of 20,000, all of them were listed above the newest tip.

**Failed attempt.** Fetching the history first. `TestRecentMessagesDoNotWaitForTheHistory` then fails: a new tip waits for
the whole history, which breaks P1 and is worse than a wrong order.

**Rejected.** Sorting in the page. A tip has no time of sending but its signed hour, on purpose, and the page holds only 200
of the log's tips.

**What is left.** Neighbors could announce their own delivery times, the log could store them, and a second index could order
the list by them. That changes the wire and disk formats, and lets a lying neighbor bury a new tip by calling it old. It was
not built.

**Test.** `TestInboxListsTheNewestTipFirstAfterACatchUp`, an expected failure.
