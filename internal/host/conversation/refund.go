package conversation

// A client stores the count of each receipt, and cannot lower it after a cancellation, because its copies only ever merge to the highest.
// So the node remembers which counts it has given out for answers and amendments that have never left. That is only in memory,
// because a cancellation leaves no trace on the disk. After a restart they count again, which errs on the safe side.

// maxRefundCount bounds the tips whose cancelled counts the node remembers.
const maxRefundCount = 1024

// charge is the range of linked counts, from before exclusive to after inclusive, that a tip's answers or amendments have taken.
type charge struct {
	author        authorKey
	before, after int
}

// refundCharge follows the cancellation of the frame that has taken cancelled. The caller holds Log.mutex.
func (index *index) refundCharge(cancelled charge) {
	if earlier, exists := index.refunds.Get(cancelled.author); exists && earlier.before <= cancelled.after && cancelled.before <= earlier.after {
		cancelled.before, cancelled.after = min(cancelled.before, earlier.before), max(cancelled.after, earlier.after)
	}
	index.refunds.Set(cancelled.author, cancelled)
}

// discountClaim returns the count that a client's claim proves. The markers count whatever has been sent since the refund. The caller holds Log.mutex.
func (index *index) discountClaim(author authorKey, claimedCount int) int {
	if refund, exists := index.refunds.Get(author); exists && claimedCount <= refund.after {
		return min(claimedCount, refund.before)
	}
	return claimedCount
}

// consumeRefund keeps a claim from being discounted for counts that taken uses again. The caller holds Log.mutex.
func (index *index) consumeRefund(taken charge) {
	if refund, exists := index.refunds.Get(taken.author); exists {
		refund.before = max(refund.before, taken.after)
		index.refunds.Set(taken.author, refund)
	}
}
