package sender

import (
	"math/rand/v2"

	"treecast/internal/core/outbox"
	"treecast/internal/core/token"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/csprng"
	"treecast/internal/format/roster"
)

// Config connects a Sender to the rest of its node.
type Config struct {
	Roster *roster.Roster
	Self   roster.Index
	Inbox  Inbox
	Random csprng.Source
	Wallet *token.Wallet
}

// environment is what every part of a Sender reads.
type environment struct {
	Config
	store      *outbox.Store[*tip]
	random     *rand.Rand
	conditions Conditions
	uptime     uptime
	// epoch is the one to which all positions in the outbox refer.
	epoch chain.EpochID
	// tickedAt is the time of the last Tick.
	tickedAt clock.Local
	// readyAt is the time of the last Tick at which the node was ready. Liars may set the time of a node that is not.
	readyAt clock.Instant
}

// hasCurrentEpoch is false while the log lacks the outbox's epoch, as after a crash.
func (env *environment) hasCurrentEpoch() bool {
	return env.epoch == env.Inbox.Chain.Epoch().ID()
}

func (env *environment) hasMerge() bool { return env.Roster.Parameters.HasDecoys() }

// getAbsentShare returns the share of the relays that the bitmap in use leaves out, less the credit for its audit.
func (env *environment) getAbsentShare() float64 {
	return 1 - env.conditions.Bitmap.GetEligibleShare(env.Roster)
}
