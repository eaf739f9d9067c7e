package sender

import (
	"cmp"

	"treecast/internal/format/chain"
)

// prepareToken chooses the content of a burst. It returns false if the burst must
// wait for a token. All bursts of a broadcast share one token.
func (t *tip) prepareToken() bool {
	if t.hasTokenBurst = false; !t.conditions.areTokensRequired() {
		return true
	}
	if t.conditions.AreTokensCommon {
		t.withToken = t.Wallet.AttachToken(cmp.Or(t.withToken, t.Message))
		t.hasTokenBurst = t.withToken != nil
	}
	return t.hasTokenBurst
}

// hasSpareToken reports whether a token remains after each broadcast that needs one has it.
func (sender *Sender) hasSpareToken() bool {
	spareCount, isEnforced := sender.Wallet.CountTokens(), sender.conditions.TokenMode == chain.TokensEnforced
	for e := range sender.store.Pending {
		if !e.IsPublic && e.withToken == nil && !e.isDeferred() && (e.phase == phaseDue || isEnforced && e.phase != phaseReturned) {
			spareCount--
		}
	}
	return sender.conditions.AreTokensCommon && spareCount > 0
}
