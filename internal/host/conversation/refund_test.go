package conversation

import (
	"slices"
	"testing"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

func TestCancelledCorrectionsDoNotCountAgainstTheLimit(t *testing.T) {
	for _, pendingCount := range []int{1, 2} {
		f, secret := newFixture(t), drawSecret()
		f.deliverRequest(Request{Kind: client.KindTip, Secret: &secret})
		// A client sends the highest count of its receipts.
		correction := Request{Kind: client.KindCorrection, Secret: &secret, LinkedCount: 1}
		submitCorrection := func() *message.Message {
			sent := f.submitRequest(correction)
			correction.LinkedCount = max(correction.LinkedCount, f.index.reservations[f.getFrame(sent).getReservationKey()].charge.after)
			return sent
		}
		for range 2 * f.getLimit() {
			var pending []*message.Message
			for range pendingCount {
				pending = append(pending, submitCorrection())
			}
			for _, sent := range slices.Backward(pending) {
				f.HandleReceipt(outbox.Receipt{ID: sent.ID(), State: outbox.StateCancelled})
			}
		}
		for range f.getLimit() - 1 {
			f.appendMessages(submitCorrection())
		}
		f.checkRefusal(correction, client.CodeBudgetExhausted)
		if count := f.index.discountClaim(secret.deriveAuthor(), correction.LinkedCount); count != f.getLimit() {
			t.Errorf("a claim of %d counts as %d after the corrections were sent; expected %d", correction.LinkedCount, count, f.getLimit())
		}
	}
}
