# While a retraction was pending, every repeat was sent

**Found.** By an independent test of the clients, on real processes. A tip with a limit of 3 got six retractions, and another a correction after its retraction.

**Cause.** Only a logged retraction counted. A reservation could not, because it did not follow its broadcast: it outlived a cancellation, and a failed write whose client had gone.

**Fix.** Each frame in the outbox has a reservation that follows its receipts. A pending, accepted or logged retraction refuses every further amendment. A failed one permits another.

**Test.** `TestPendingRetractionIsFinalUnlessItIsNotSent`.

**Cost.** A second retraction can no longer replace the reason of the first.
