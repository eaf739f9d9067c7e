# The inbox did not mark a watch's new matches, and had no way back from older pages

**Found.** By an independent test of the web inbox.

**Cause.** A watch's list ignored its `seen_cursor`. A list keeps 200 rows, and forgot those that left its top.

**Fix.** Tips after that cursor have the label "New". The list keeps a cursor for each page that has left, and "Show newer tips" loads it again.

**A reload** also left every view. It now keeps the list of pins, whose history entry needs no content.

**Not changed.** It still leaves a search, a watch or a thread. Whatever outlasts a reload, the browser may write to its disk, and a sender's search for their own tip would be evidence.
Encryption under the session does not help, because the page's file has that key. Under a key in the node's memory, whoever gets the running computer could read the searches of a closed browser.

**Tests.** `TestInboxMarksTheNewMatchesOfAWatch`, `TestInboxReturnsFromOlderPagesWithoutSkippingTips` and `TestInboxShowsThePinsAgainAfterAReload`.

**Cost.** None.
