# Open: a changed watch counts the backfilled matches of its earlier query

**Found by** an [independent fault campaign](../test-of-stripes-and-devices.md).

**Symptom.** A watch had 60 unseen backfilled matches. After each of two changes of its query, `new_count` still included all 60, although fewer matched.
The excess ends when the watch is marked as seen. The watch's list of backfilled tips is right.

**Cause.** Kept records belong to a watch's name. `listWatches` adds the collection's `NewBackfillCount`, which does not read the records, while the log's entries are counted again with the new query.

**Fix.** None was attempted. Advancing `SeenNumber` at a change would hide the unseen tips that match both queries, so the count has to test those records again.

**Tests.** `TestChangedWatchCountsOnlyBackfilledMatchesOfItsQuery` is expected to fail.
