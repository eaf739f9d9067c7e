package gossip

import (
	"math/bits"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// In strict mode a node pulls a message only if it has a rate-limit token, or if
// corroborationCount uniform neighbors have it in their logs. So a message without a
// token either reaches everyone or dies out. The node acknowledges what it refuses,
// so during a flood only announcements show that neighbors hold a message.

const (
	// With 3 of 8, a message spreads to all once about 7% of the nodes hold it, and a
	// node with 20% withholding neighbors needs a review for it with probability 1e-3.
	corroborationCount = 3
	// refusedCapacity refused messages keep their holders, for announcers that are slow.
	refusedCapacity = 8192
	// The holders of this many log entries are known: in normal times, enough for what a
	// flood adds before it is noticed, and during a flood for several more bursts.
	calmHolderCapacity  = 1 << 14
	floodHolderCapacity = 1 << 16
	// Beyond maxInvalidTokenCount, a link's offers are refused without a request. The link stays, because an
	// honest neighbor supplies an invalid token for each that a member has spent twice.
	maxInvalidTokenCount = 256
	// A uniform link may supply them as fast as the colluders can earn them, and any other at minInvalidTokenRate a second.
	minInvalidTokenRate = 4.0
)

// holderSet has one bit for each uniform link that has announced a message as logged.
type holderSet uint8

func (holders holderSet) count() int { return bits.OnesCount8(uint8(holders)) }

// holderTable has the holders of the log entries from first on.
type holderTable struct {
	first   inbox.Position
	entries []holderSet
	// auditedEnd is where findOverdueHolders continues.
	auditedEnd inbox.Position
}

func (table *holderTable) get(position inbox.Position) holderSet {
	if position < table.first || int(position-table.first) >= len(table.entries) {
		return 0
	}
	return table.entries[position-table.first]
}

func (table *holderTable) add(position inbox.Position, holders holderSet) {
	if position < table.first {
		return
	}
	index := int(position - table.first)
	if missingCount := index + 1 - len(table.entries); missingCount > 0 {
		table.entries = append(table.entries, make([]holderSet, missingCount)...)
	}
	table.entries[index] |= holders
}

// trim forgets old entries, so that one to one and a half capacities before end remain.
func (table *holderTable) trim(end, capacity inbox.Position) {
	if end > table.first+capacity+capacity/2 {
		table.entries = slices.Clone(table.entries[min(int(end-capacity-table.first), len(table.entries)):])
		table.first = end - capacity
	}
}

// assignHolderBit returns a bit that no link has, so a replaced link's successor never adds
// to the same message. It removes past links from the log entries without a quorum, because
// rotation would otherwise collect a quorum from any few holders.
func (gossip *Gossip) assignHolderBit() holderSet {
	var used holderSet
	for _, neighbor := range gossip.links {
		used |= neighbor.getHolderBit()
	}
	for index, holders := range gossip.holders.entries {
		if holders.count() < gossip.dialer.getQuorum() {
			gossip.holders.entries[index] &= used
		}
	}
	return ^used & (used + 1)
}

func (neighbor *link) getHolderBit() holderSet {
	if neighbor.isUniform {
		return neighbor.holderBit
	}
	return 0
}

// RateSpread returns how many uniform neighbors say that they hold the log entry at position.
func (gossip *Gossip) RateSpread(position inbox.Position) inbox.Spread {
	switch holders := gossip.holders.get(position); {
	case holders.count() >= gossip.dialer.getQuorum():
		return inbox.SpreadQuorum
	case holders.count() >= gossip.getCorroborationCount():
		return inbox.SpreadCorroborated
	}
	return inbox.SpreadFew
}

func (gossip *Gossip) getCorroborationCount() int {
	return min(corroborationCount, gossip.dialer.getQuorum())
}

func (gossip *Gossip) isExemptFromToken(wanted *want) bool {
	return wanted.isVouched || wanted.holders.count() >= gossip.getCorroborationCount()
}

// keepHolders stores the holders of a want that is being forgotten.
func (gossip *Gossip) keepHolders(wanted *want) {
	if wanted.isLogged {
		gossip.holders.add(wanted.position, wanted.holders)
	} else if wanted.wasRefused {
		gossip.refusedHolders.Set(wanted.key, wanted.holders)
	}
}

// reviewFlood marks the log entries whose acknowledgements may be refusals, bounds
// the holder table, and completes it.
func (gossip *Gossip) reviewFlood(now clock.Local) {
	stored, end := gossip.Log.Progress(), gossip.Log.End()
	wasFlooded := gossip.isFlooded
	if gossip.isFlooded = gossip.Limiter.WasStrict(now) || gossip.Limiter.AreTokensRequired(); gossip.isFlooded {
		stored.FloodEnd = end
		gossip.Log.SetProgress(stored)
	}
	if gossip.isFlooded || stored.RefusedFrom != 0 {
		gossip.floodCooldownAt = now.Add(floodCooldown)
	}
	if stored.FloodEnd > 0 && end < stored.FloodEnd+floodHolderCapacity {
		gossip.holders.trim(end, floodHolderCapacity)
	} else {
		gossip.holders.trim(end, calmHolderCapacity)
	}
	for _, neighbor := range gossip.links {
		gossip.drainInvalidTokens(neighbor)
		if gossip.isFlooded && !wasFlooded {
			neighbor.unqueriedEnd = end
		}
		if neighbor.isUniform && neighbor.receiver.hasRange {
			gossip.queryHolders(now, neighbor, stored.FloodEnd)
		}
	}
}

func (gossip *Gossip) drainInvalidTokens(neighbor *link) {
	rate, parameters := minInvalidTokenRate, &gossip.Roster.Parameters
	if neighbor.isUniform {
		rate += parameters.FaultBound * float64(parameters.TokenIssueRate)
	}
	neighbor.puller.invalidTokenCount = max(neighbor.puller.invalidTokenCount-rate*sweepInterval.Seconds(), 0)
}

// recordRefusal marks an entry that the neighbor will acknowledge without taking it, because
// it is strict or the body is unreadable. The probes report a flood only seconds later, and never one at few relays.
func (gossip *Gossip) recordRefusal(neighbor *link, refused wire.Request) {
	if refused.Stream != wire.StreamOrphan {
		gossip.distrustAcknowledgements(neighbor, inbox.Position(refused.Position)+1)
	}
}

// queryHolders asks a neighbor once, newest first, about the entries before floodEnd
// that lack a quorum. A link announces only recent history, so a restart or a replaced
// link would otherwise leave them in doubt for ever.
func (gossip *Gossip) queryHolders(now clock.Local, neighbor *link, floodEnd inbox.Position) {
	neighbor.unqueriedEnd = min(neighbor.unqueriedEnd, floodEnd)
	for neighbor.unqueriedEnd > gossip.holders.first && len(neighbor.queries) < wire.MaxQueryCount/2 {
		neighbor.unqueriedEnd--
		position := neighbor.unqueriedEnd
		if holders := gossip.holders.get(position); holders&neighbor.holderBit != 0 || holders.count() >= gossip.dialer.getQuorum() {
			continue
		}
		fingerprints, err := gossip.readFingerprints(wire.StreamHistory, uint64(position), uint64(position)+1)
		if err != nil {
			neighbor.unqueriedEnd++ // the next sweep repeats the read
			return
		}
		if fingerprints[0] != (message.Fingerprint{}) {
			gossip.sendQuery(now, neighbor, query{fingerprint: fingerprints[0], position: position})
		}
	}
}

// recordAnnouncedLoad counts a message before its body has arrived, because saturated links and
// refusals would hide a flood from a count of bodies. One neighbor can announce messages that do not
// exist, so outside strict mode that takes corroboration.
func (gossip *Gossip) recordAnnouncedLoad(now clock.Local, announced *want) {
	if !announced.isCounted && (gossip.Limiter.IsStrict(now) || announced.holders.count() >= gossip.getCorroborationCount()) {
		announced.isCounted = true
		gossip.recordLoad(now)
	}
}

// recordLoad counts a message toward the flood threshold. A node that is catching up expects
// many, so it counts them only during a flood that others report.
func (gossip *Gossip) recordLoad(now clock.Local) {
	if gossip.stall.exemptCount >= 1 {
		gossip.stall.exemptCount--
	} else if !gossip.progress.isCatchingUp || gossip.Limiter.AreTokensRequired() {
		gossip.Limiter.RecordMessage(now)
	}
}

// refuseOffer settles an offer of a message that strict mode does not admit. A later
// offer can still corroborate it, and otherwise a review decides.
func (gossip *Gossip) refuseOffer(now clock.Local, neighbor *link, queue wire.Stream, wanted *want) {
	if wanted.state == wantRequested && wanted.requestedFrom == neighbor {
		wanted.state, wanted.requestedFrom = wantMissing, nil
	}
	wanted.wasRefused = true
	if gossip.isExemptFromToken(wanted) {
		return
	}
	if queue < comparisonQueue { // otherwise the next comparison or the history offers it again
		gossip.requireReview(now, neighbor)
		gossip.recordNearMiss(now, wanted)
	}
	gossip.removeOffer(neighbor, queue, wanted)
}

// ScreenReleases returns the messages of a leaf's batch that may enter gossip.
func (gossip *Gossip) ScreenReleases(now clock.Local, released []*message.Message) []*message.Message {
	for index := range released {
		released[index] = gossip.Verifier.RemoveInvalidToken(released[index])
	}
	isStrict := gossip.Limiter.IsStrict(now)
	return slices.DeleteFunc(released, func(candidate *message.Message) bool { return isStrict && !candidate.HasToken() })
}
