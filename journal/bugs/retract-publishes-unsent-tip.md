# A deferred tip that had not left could not be cancelled

Found by an independent test of [the deferral](short-outage-names-sender.md), on real processes. `retract` then sent a retraction, and the tip was published hours later.

**Cause.** After a clean stop, a cancellation was refused until the tip's first decision, and for good after a gap. `retract` took every refusal for final.

**Fix.** A tip without a burst can be cancelled once the node is ready and has searched the checkpoints that it can get. Until then the answer is busy. `cancel` and `retract` repeat the request for 15 s, and `retract` then sends nothing. Nor does it if the cancellation is not stored yet.

**Test.** `TestUnsentBroadcastIsCancellableOnceItsRestartedNodeHasSearchedTheChain`.

**What remains.** A snapshot of the whole machine that is restored without [the manual step](machine-snapshot-reuses-sequence.md) can cancel a tip that its later state has sent, if a gap hides that.
[Other retractions](retraction-misses-cancellation.md) also published their tips.
