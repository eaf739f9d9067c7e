# An open watch marked matches as seen that it had never listed

**Found.** By an independent test of the web inbox, as a hole in [an earlier fix](inbox-miscounts-unshown-tips.md).

**Cause.** The page compared the watch's count with the number of rows that it had ever listed, which included old matches. Of over 50 arrivals it lists only the newest.
After a return to the page, it also used a count that the node had not finished.

**Fix.** The list must also have reached the watch's `seen_cursor`.

**Test.** `TestInboxKeepsTheCountOfMatchesThatItHasNotListed`.

**Cost.** If the new matches fill a page exactly, the count stays until the next page is loaded.
