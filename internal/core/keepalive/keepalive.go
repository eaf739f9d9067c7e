// Package keepalive keeps an outbound relay reachable. A NAT passes datagrams only from the peers to which
// the relay has recently sent, and those peers learn its address from the same datagrams.
package keepalive

import (
	"maps"
	"math/rand/v2"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// MaxInterval is the longest time between two keepalives for one peer. One may be lost within 30 s, the shortest common UDP timeout.
	MaxInterval = 14 * time.Second
	// LeadTime before a peer is needed suffices for two keepalives.
	LeadTime = 20 * time.Second

	// The keepalives that are due leave together, at most once per stepInterval. They need no timer, because the node ticks at least as often.
	stepInterval = 500 * time.Millisecond
	interval     = MaxInterval - 2*stepInterval
	// maxStepSize keeps a step within the bursts that small routers pass.
	maxStepSize = 48
)

// Config connects a Sender to the rest of its node.
type Config struct {
	// ListPeers returns the members that must be able to reach this node, most urgent first. One can appear twice.
	ListPeers func() []roster.Index
	Random    *rand.Rand
	Output    *wire.Output
	Counters  *counter.Set
}

// Sender sends the keepalives of one node.
type Sender struct {
	Config
	nextStepAt clock.Local
	dueTimes   map[roster.Index]clock.Local
}

// New returns a Sender that has reached no peer yet.
func New(config Config) *Sender {
	return &Sender{Config: config, dueTimes: map[roster.Index]clock.Local{}}
}

// Reset makes all keepalives due, as after an outage in which the NAT may have lost its mappings.
func (sender *Sender) Reset() { clear(sender.dueTimes) }

// Tick sends the keepalives that are due.
func (sender *Sender) Tick(now clock.Local) {
	if now < sender.nextStepAt {
		return
	}
	sender.nextStepAt = now.Add(stepInterval)
	maps.DeleteFunc(sender.dueTimes, func(_ roster.Index, dueAt clock.Local) bool { return now.Sub(dueAt) > interval })
	sentCount := 0
	for _, peer := range sender.ListPeers() {
		dueAt, isKnown := sender.dueTimes[peer]
		if now < dueAt {
			continue
		}
		delay := interval
		if !isKnown { // New peers come in hundreds, and would otherwise stay in phase.
			delay = 1 + time.Duration(sender.Random.Int64N(int64(interval)))
		}
		sender.dueTimes[peer] = now.Add(delay)
		sender.Output.SendPacket(peer, wire.Packet{Keepalive: &wire.Keepalive{}})
		sender.Counters.Increment(counter.KeepaliveSent)
		if sentCount++; sentCount == maxStepSize {
			return
		}
	}
}
