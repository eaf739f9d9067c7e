package outbox

import (
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
)

// floodEvidenceTimeout is how long a message that came back during a flood may lack a
// quorum of holders before it fails. Gossip knows the holders of recent entries only,
// so after a long absence the evidence may never come.
const floodEvidenceTimeout = 20 * time.Minute

// prepareBurst chooses the content of a burst. It returns false if the burst must
// wait for a token. All bursts of a broadcast share one token. A public one waits until
// none is required, because it would take that of an anonymous broadcast.
func (outbox *Outbox) prepareBurst(started *entry) bool {
	if !outbox.conditions.AreTokensRequired {
		started.hasTokenBurst = false
		return true
	}
	if !outbox.conditions.AreTokensCommon || started.IsPublic {
		return false
	}
	if started.withToken == nil {
		started.withToken = started.Message
	}
	started.withToken = outbox.Wallet.AttachToken(started.withToken)
	started.hasTokenBurst = started.withToken != nil
	return started.hasTokenBurst
}

// hasSpareToken reports whether a token remains after each broadcast that needs one has it.
func (outbox *Outbox) hasSpareToken() bool {
	spareCount := outbox.Wallet.CountTokens()
	for _, candidate := range outbox.entries {
		if !candidate.isFinal() && !candidate.IsPublic && candidate.withToken == nil && (candidate.isBurstDue || outbox.lacksToken(candidate)) {
			spareCount--
		}
	}
	return outbox.conditions.AreTokensCommon && spareCount > 0
}

// lacksToken reports whether nodes in strict mode may have refused the latest burst.
func (outbox *Outbox) lacksToken(pending *entry) bool {
	return outbox.conditions.AreTokensEnforced && !pending.hasTokenBurst && !pending.precededStrictMode
}

// floodDoubt is what a flood leaves open about a pending broadcast.
type floodDoubt struct {
	// needsBurst: nodes in strict mode may have refused the message.
	needsBurst bool
	// isUnproven: the neighbors' acknowledgements are not evidence enough.
	isUnproven bool
	// isTimedOut: further evidence will not come.
	isTimedOut bool
}

// reviewFlood updates the evidence that a flood demands. A burst without a token that
// meets strict mode is repeated whether or not the message has come back.
func (outbox *Outbox) reviewFlood(now clock.Local, pending *entry, position inbox.Position, isLogged bool) floodDoubt {
	lacksToken := outbox.lacksToken(pending)
	if isLogged {
		pending.spread = max(pending.spread, outbox.RateSpread(position))
		pending.wasLoggedWithoutToken = pending.wasLoggedWithoutToken || lacksToken
	}
	isDoubted := isLogged && (position < outbox.Log.Progress().FloodEnd || pending.wasUnreadable) && pending.spread < inbox.SpreadQuorum
	if !isDoubted || lacksToken || pending.undoubtedAt == 0 || outbox.conditions.NotReadyReason != "" {
		pending.undoubtedAt = now
	}
	// Only a quorum of holders shows that a burst with a token has arrived after one without.
	return floodDoubt{
		needsBurst: lacksToken || isDoubted && (pending.spread < inbox.SpreadCorroborated || pending.wasLoggedWithoutToken),
		isUnproven: lacksToken || isDoubted,
		isTimedOut: now.Sub(pending.undoubtedAt) > floodEvidenceTimeout,
	}
}
