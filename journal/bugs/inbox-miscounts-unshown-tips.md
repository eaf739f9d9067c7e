# The inbox miscounted tips that it had not shown

**Found.** An independent test of the web inbox: a watch counted unlisted matches as seen, muted arrivals stayed in the count, and a searched ID never appeared.

**Cause.** The counts and the search ignored what the list had.

**Fix.** A watch is seen once its visible list has reached the oldest new match. A watch reports a gap once retention has passed its seen cursor, also after the count. A mute counts the arrivals again. A search for an ID polls for it.

**Test.** `TestInboxCountsNoUnlistedMatchAsSeen`, `TestWatchReportsTheRemovalOfCountedMatches`, `TestInboxCountsNoMutedArrival`, `TestInboxFindsAnIDThatArrivesLater`.

**Cost.** A watch's count stays until all its new matches are loaded.
