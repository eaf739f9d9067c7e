# A changed watch counted the backfilled matches of its earlier query

**Found by** an [independent fault campaign](../test-of-stripes-and-devices.md).

**Symptom.** A watch had 60 unseen backfilled matches. After each of two changes of its query, `new_count` still included all 60, although fewer matched.
The excess ended when the watch was marked as seen. The watch's list of backfilled tips was right.

**Cause.** Kept records belong to a watch's name. `listWatches` added the collection's `NewBackfillCount`, without reading the records, while the log's entries were counted again with the new query.

**Fix.** Advancing `SeenNumber` at a change would hide the unseen tips that match both queries, so the count now tests each unseen record once, up to 1,024 per request.
The records that retention has kept under another query are tested too.

**Tests.** `TestChangedWatchCountsOnlyBackfilledMatchesOfItsQuery`.
