# A failed predecessor was skipped without a gap

The protocol's description listed this limit. If a channel's last broadcast failed and expired, and the next one came over 24 hours later, readers got no gap for it.

**Cause.** Only the failed broadcast's receipt kept the successor from stating it as final, and receipts are erased.

**Fix.** The channel stores the sequence of its latest failed broadcast, in 4 more bytes. The test is `TestFailedPredecessorIsNotStatedAsFinalAfterItsReceiptIsErased`.
