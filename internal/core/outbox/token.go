package outbox

import (
	"cmp"

	"treecast/internal/format/chain"
)

// prepareToken chooses the content of a burst. It returns false if the burst must
// wait for a token. All bursts of a broadcast share one token.
func (outbox *Outbox) prepareToken(started *entry) bool {
	if started.hasTokenBurst = false; !outbox.conditions.areTokensRequired() {
		return true
	}
	if outbox.conditions.AreTokensCommon {
		started.withToken = outbox.Wallet.AttachToken(cmp.Or(started.withToken, started.Message))
		started.hasTokenBurst = started.withToken != nil
	}
	return started.hasTokenBurst
}

// hasSpareToken reports whether a token remains after each broadcast that needs one has it.
func (outbox *Outbox) hasSpareToken() bool {
	spareCount, isEnforced := outbox.Wallet.CountTokens(), outbox.conditions.TokenMode == chain.TokensEnforced
	for _, e := range outbox.entries {
		if !e.isFinal() && !e.IsPublic && e.withToken == nil && !outbox.isDeferred(e) && (e.phase == phaseDue || isEnforced && e.phase != phaseReturned) {
			spareCount--
		}
	}
	return outbox.conditions.AreTokensCommon && spareCount > 0
}
