# A later copy hid the notification of a distinct match

**Found by** reading the code while writing a test of a newsroom amid duplicates.

**Cause.** When a watch's count rose by n, the inbox searched for its newest n matches, to leave out the copies. A match that arrived between the two
requests took the position of the oldest. If it was a copy, nothing was announced, and no later search reached the distinct one.

**Fix.** `GET /v1/watches` returns `counted_cursor`, and the search starts there.

**Tests.** `TestInboxNotifiesInTheBackgroundWithoutContentByDefault` delivers a copy just before that search.
