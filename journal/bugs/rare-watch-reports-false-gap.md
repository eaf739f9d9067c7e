# A rarely matching watch reported a false gap

**Found.** By an independent test of the clients, from reading.

**Cause.** A watch with new matches had a gap as soon as retention had passed its `seen_cursor`, even if it had counted all removed entries and none of them matched.

**Fix.** The count keeps the cursor of its first match, and reports a gap once retention has passed that. After a restart the gap is true, because the count is lost.

**Test.** `TestWatchReportsNoGapIfRetentionRemovedOnlyCountedMismatches`.
