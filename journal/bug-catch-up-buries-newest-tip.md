# After a catch-up, the inbox lists the newest tip below older ones (open)

**Found.** By an independent test of the web inbox, after a desk had refilled an erased log. No tip is lost, and search finds
it.

**Cause.** The page lists the log backward, and the log is in order of delivery. New tips do not wait for a catch-up, and with
over 4,096 tips to fetch it takes the last 30 s first. In one refill of 20,000, all of them were listed above the newest tip.
The [order within the history](bug-refill-shuffles-newest-tips.md) is fixed.

**Failed attempt.** Fetching the history first. `TestRecentMessagesDoNotWaitForTheHistory` then fails: a new tip waits for
the whole history, which breaks P1 and is worse than a wrong order.

**Rejected.** Sorting in the page. A tip has no time of sending but its signed hour, on purpose, and the page holds only 200
of the log's tips. Sorting by that hour would pass the test, but change none of the runs, whose tips had one hour.

**What is left.** Neighbors could announce their own delivery times, the log could store them, and a second index could order
the list by them. That changes the wire and disk formats, and lets a lying neighbor bury a new tip by calling it old. A flag for
each entry that came as history would need only a disk change and a search in two passes. Neither was built. The flag is no small change either: it passes through
gossip, the inbox, the log's format and the search cursor, and it would list the tips of every short catch-up below all older live ones.

**Test.** `TestInboxListsTheNewestTipFirstAfterACatchUp`, an expected failure.
