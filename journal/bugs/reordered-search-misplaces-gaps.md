# A reordered search misplaced gaps, and exceeded its limit

**Found.** By an independent reading of the store.

**Symptom.** With `reorder_until`, a channel gap in the fetched history was listed among the live tips, apart from the tip that follows it. And a full last page had the `retention` gap as a further entry.

**Cause.** Only messages were marked as history. The `retention` gap has no position in that order, so no cursor could continue with it.

**Fix.** A channel gap joins the history with its tip, and the cursor of position 0 stands for the `retention` gap.

**Tests.** `TestChannelGapStaysBeforeItsMessageInTheHistory` and `TestReorderedSearchVisitsEachEntryOnceAndHistoryLast`.

**Unchanged.** A time gap and a skip stay where they were recorded. They have their own times, and a reader should see them without scrolling through the history.
