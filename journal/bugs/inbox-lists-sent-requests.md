# The tab kept sent tips' IDs and closed channels' names

**Found.** By an independent test of the web inbox. They were in the addresses that the Performance API lists.

**Cause.** Browsers record 250 requests by default.

**Fix.** The page sets that buffer's size to 0 before its first request.

**Test.** `TestInboxKeepsNoTraceOfASentTip`.

**Cost.** None.
