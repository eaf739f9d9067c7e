# The inbox did not mark a watch's new matches, and had no way back from older pages

**Found.** By an independent test of the web inbox.

**Cause.** A watch's list ignored its `seen_cursor`. A list keeps 200 rows, and forgot those that left its top.

**Fix.** Tips after that cursor have the label "New". The list keeps a cursor for each page that has left, and "Show newer tips" loads it again.

**Not changed.** A reload shows all tips, because the browser would have to write the search to its disk.

**Tests.** `TestInboxMarksTheNewMatchesOfAWatch` and `TestInboxReturnsFromOlderPagesWithoutSkippingTips`.

**Cost.** None.
