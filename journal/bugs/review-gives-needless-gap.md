# A review gave a time gap to a node that had every tip

An independent test saw it once, after strict mode and a stop of all nodes with a retention of 60 s.

**Cause.** A review took "most relays have removed the interval in which I refused something" for "I lack something", although the node usually gets a refused tip a moment later.

**Fix.** Its voters list what they have removed, as [neighbors do after a catch-up](complete-log-gets-gap-and-loses-channel.md). One that lists a missing key, or fails to list, still gives the gap.

**Test.** `TestReviewRecordsNoGapIfTheLogHasEveryRemovedMessage` and `core/review_gives_needless_gap`.

**Cost.** One more listing per voter, only after a proven removal.
