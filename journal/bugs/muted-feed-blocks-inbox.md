# A muted feed kept new tips from the inbox

**Found.** By an independent test of the clients. A new tip appeared 50 s late.

**Cause.** The page followed the log only after it had found 50 older tips that were not muted.

**Fix.** It does both at once.

**Test.** `TestInboxShowsNewTipsWhileItLoadsOlderOnes`.

**Cost.** None.
