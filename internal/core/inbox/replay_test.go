package inbox_test

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

func TestReplaysWithTheirOriginalTokensTakeLittleOfThePool(t *testing.T) {
	const maxCount = 64
	d := newDesk(t)
	d.signer.Next.TokenMode = chain.TokensEnforced
	var listed []*message.Message
	for index, single := range d.signSingles(200, 1) {
		listed = append(listed, single.WithToken(message.Token{Key: [32]byte{byte(index + 1)}}))
	}
	d.add(listed...)
	d.list(listed...)
	d.signer.RaiseFloor(len(d.signer.Checkpoints))
	for round := range 2 { // A verdict leaves an early key.
		d.runWithHeads(10 * time.Second)
		if d.add(listed[:150]...); d.CountPooled() != maxCount || d.rateOffer(listed[199]) != inbox.NeedNone {
			t.Fatalf("round %d: %d replays are pooled, and a further offer has need %d; expected %d and none", round, d.CountPooled(), d.rateOffer(listed[199]), maxCount)
		}
		for _, replayed := range listed[:150] {
			d.receive(d.signer.Reject(d.now.Network, replayed, chain.ReasonListed))
		}
	}
	if need := d.rateOffer(listed[199]); need != inbox.NeedUnlisted {
		t.Errorf("a repeat has need %d after the verdicts; expected %d", need, inbox.NeedUnlisted)
	}
}
