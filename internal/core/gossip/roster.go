package gossip

import (
	"errors"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/recent"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// A download moves to another neighbor after rosterChunkTimeout without a chunk.
	// A link that failed is not asked again for rosterRetryDelay.
	rosterChunkTimeout = 3 * time.Second
	rosterRetryDelay   = 5 * time.Second
	// It also moves on if it takes over rosterChunkTimeout plus slowChunkDuration for each chunk, and
	// another neighbor offers the roster. That limit doubles after every slowSourceCount slow neighbors,
	// because this node may be the slow one.
	slowChunkDuration = 250 * time.Millisecond
	slowSourceCount   = 3
	// After maxDeltaFailureCount invalid downloads the node asks for every entry, in
	// case its base differs from its neighbors' roster of the same serial.
	maxDeltaFailureCount = 3
)

// RosterChunk is the next part of a download, for a roster.Assembler. A chunk
// whose First is 0 starts a new download.
type RosterChunk struct {
	Certificate *roster.Certificate
	Base        *roster.Roster
	roster.Chunk
}

// rosterLink is the state of roster exchange on one link.
type rosterLink struct {
	offeredSerial uint64
	// credit is the number of entries that the neighbor may still request. It is
	// renewed for one roster with each offer, and otherwise once per rosterRetryDelay.
	credit        int
	renewCreditAt clock.Local
	request       *wire.RosterRequest // unanswered
	// offer is the neighbor's latest certificate. One that is not newer than this node's may conflict with it.
	offer   *roster.Certificate
	retryAt clock.Local
}

// rosterDownload pulls a roster from one neighbor, a chunk at a time.
type rosterDownload struct {
	source      *link // nil while there is no download
	certificate *roster.Certificate
	base        *roster.Roster
	request     wire.RosterRequest
	startedAt   clock.Local
	requestedAt clock.Local
	// isStoring: the driver has not yet reported on the last chunk. untaken is that
	// chunk until the driver takes it.
	isStoring    bool
	untaken      *RosterChunk
	failureCount int
	// failedSerials has, by peer, the serial of its last download that failed. It outlasts the peer's links.
	failedSerials recent.Map[roster.Index, uint64]
	// The download has received chunkCount chunks. slowCount earlier ones were too slow.
	chunkCount, slowCount int
}

func (d *rosterDownload) isSlow(now clock.Local) bool {
	return now.Sub(d.startedAt) > (rosterChunkTimeout+time.Duration(d.chunkCount)*slowChunkDuration)<<(d.slowCount/slowSourceCount)
}

// IsRosterOutdated reports whether a roster that the node lacks may revoke a member.
func (gossip *Gossip) IsRosterOutdated() bool { return gossip.isRosterOutdated }

// checkRoster updates isRosterOutdated. A neighbor offers its newer roster before any message, so only those from before the start can precede that offer.
func (gossip *Gossip) checkRoster(now clock.Instant) {
	if gossip.earlierSerial > 0 && gossip.hasQuorumForOwnRoster() {
		gossip.earlierSerial = 0
	}
	wasOutdated, lacksRevocation := gossip.isRosterOutdated, gossip.Rosters.LacksRevocation(now.Network)
	if lacksRevocation {
		gossip.Inbox.RaiseRosterSerial(gossip.Rosters.GetNewest().Serial + 1)
	}
	gossip.isRosterOutdated = gossip.Rosters.GetNewest().Serial < gossip.earlierSerial || lacksRevocation
	if wasOutdated && !gossip.isRosterOutdated {
		gossip.scheduleAnnounce(now.Local)
	}
}

// SetRoster changes the roster from which neighbors are sampled.
func (gossip *Gossip) SetRoster(members *roster.Roster) {
	gossip.Roster, gossip.dialer.target = members, getOutboundTarget(members, gossip.Self)
	gossip.resetStripes()
}

// HandleRosterAdded offers a new roster of the History to the neighbors.
func (gossip *Gossip) HandleRosterAdded() {
	gossip.download.failureCount, gossip.download.slowCount = 0, 0
	for _, neighbor := range gossip.links {
		gossip.offerRoster(neighbor)
	}
}

// TakeRosterChunk returns the chunk that the driver must store next, or nil.
func (gossip *Gossip) TakeRosterChunk() *RosterChunk {
	chunk := gossip.download.untaken
	gossip.download.untaken = nil
	return chunk
}

// HandleRosterChunkStored continues or ends the download.
func (gossip *Gossip) HandleRosterChunkStored(now clock.Local, isValid bool) {
	d := &gossip.download
	d.isStoring = false
	switch {
	case d.source == nil:
	case !isValid:
		d.failureCount++
		gossip.abandonDownload(now)
	case int(d.request.First) == d.certificate.MemberCount():
		d.source = nil
	default:
		gossip.requestChunk(now)
	}
	gossip.pullRoster(now)
}

// exchangeRoster processes the roster parts of a frame.
func (gossip *Gossip) exchangeRoster(now clock.Local, neighbor *link, frame *wire.Frame) error {
	state := &neighbor.roster
	// The first offer leaves with the first Status, so a node that missed an update
	// knows it before it can become ready.
	gossip.offerRoster(neighbor)
	if frame.RosterRequest != nil {
		state.request = frame.RosterRequest
		gossip.scheduleServe(now)
	}
	if frame.RosterChunk != nil {
		gossip.handleChunk(now, neighbor, frame.RosterChunk)
	}
	offer := frame.RosterOffer
	if offer == nil || offer.Serial == gossip.Rosters.GetNewest().Serial {
		return nil
	}
	certificate, err := roster.ParseCertificate(offer.Certificate, gossip.Roster.Operator())
	if err != nil || certificate.Serial != offer.Serial || state.offer != nil && offer.Serial <= state.offer.Serial {
		return errors.New("roster offer is not signed by the operator, or not newer than the link's last")
	}
	state.offer = certificate
	if certificate.Serial > gossip.Rosters.GetNewest().Serial {
		gossip.Rosters.RecordCertificate(certificate)
	}
	gossip.offerRoster(neighbor)
	gossip.pullRoster(now)
	return nil
}

func (gossip *Gossip) offerRoster(neighbor *link) {
	state := &neighbor.roster
	next := gossip.Rosters.FindSuccessor(neighbor.status.RosterSerial)
	if state.offer != nil && gossip.mayServeRevokedMember(neighbor) {
		next = gossip.Rosters.GetNewest() // It shows the neighbor that its roster is outdated.
	}
	// An offer that is still in the frame under construction is not replaced.
	if next != nil && next.Serial > state.offeredSerial && gossip.getFrame(neighbor).RosterOffer == nil {
		state.offeredSerial, state.renewCreditAt = next.Serial, 0
		neighbor.pending.RosterOffer = &wire.RosterOffer{Serial: next.Serial, Certificate: next.Certificate().Bytes()}
	}
}

// serveRoster answers the link's request, and reports whether it has.
func (gossip *Gossip) serveRoster(now clock.Local, neighbor *link) bool {
	state := &neighbor.roster
	request := state.request
	if request == nil {
		return false
	}
	state.request = nil
	requested := gossip.Rosters.Find(request.Serial)
	if requested == nil || !requested.Contains(request.First) {
		return false
	}
	if now >= state.renewCreditAt {
		state.credit, state.renewCreditAt = requested.MemberCount(), now.Add(rosterRetryDelay)
	} else if state.credit <= 0 {
		return false
	}
	var base *roster.Roster
	if request.BaseSerial != 0 {
		base = gossip.Rosters.Find(request.BaseSerial)
	}
	chunk := requested.BuildChunk(base, request.First)
	state.credit -= int(chunk.End - chunk.First)
	gossip.Uplink.Spend(now, uplink.ClassNewTips, addSegmentHeaders(len(chunk.Records)))
	gossip.getFrame(neighbor).RosterChunk = &wire.RosterChunk{Serial: request.Serial, Chunk: chunk}
	return true
}

// pullRoster ends a download that has stalled, and starts one if a neighbor offers
// a roster that this node needs.
func (gossip *Gossip) pullRoster(now clock.Local) {
	d, best := &gossip.download, gossip.selectRosterSource(now)
	defer func() { gossip.Rosters.SetMissingUnused(gossip.isOwnRosterNewest()) }() // each RecordCertificate resets it
	// Without a quorum for either roster, the last result stands.
	if conflicting := gossip.findConflictingRoster(); conflicting != nil || gossip.hasQuorumForOwnRoster() {
		gossip.Rosters.SetConflicting(conflicting)
	}
	switch {
	case d.isStoring:
		return
	case d.source == nil:
	case !gossip.Rosters.RecordCertificate(d.certificate):
		d.source = nil
	case now.Sub(d.requestedAt) > rosterChunkTimeout, gossip.findLink(d.source.id) == nil,
		// Anyone can open an inbound link and send chunks slowly.
		!d.source.isOutbound && best != nil && best.isOutbound && now.Sub(d.startedAt) > rosterChunkTimeout:
		gossip.abandonDownload(now)
		best = gossip.selectRosterSource(now)
	case d.isSlow(now) && gossip.countLinks(func(l *link) bool { return l != d.source && gossip.isRosterSource(now, l) }) > 0:
		d.slowCount++
		gossip.abandonDownload(now)
		best = gossip.selectRosterSource(now)
	}
	if d.source != nil || best == nil {
		return
	}
	d.source, d.certificate, d.base, d.startedAt = best, best.roster.offer, gossip.Rosters.GetNewest(), now
	d.request, d.chunkCount = wire.RosterRequest{Serial: d.certificate.Serial}, 0
	if d.failureCount < maxDeltaFailureCount {
		d.request.BaseSerial = d.base.Serial
	}
	gossip.requestChunk(now)
}

// isOwnRosterNewest reports whether a quorum of uniform neighbors has no newer roster, and none may still supply
// one. The only holder of a roster can go down between its offer and the first download, or withhold it.
func (gossip *Gossip) isOwnRosterNewest() bool {
	serial := gossip.Rosters.GetNewest().Serial
	maySupply := func(l *link) bool {
		failedSerial, _ := gossip.download.failedSerials.Get(l.peer)
		return l.isUniform && l.roster.offer != nil && l.roster.offer.Serial > max(serial, failedSerial)
	}
	return gossip.countLinks(maySupply) == 0 &&
		gossip.countLinks(func(l *link) bool { return l.isUniform && l.status.RosterSerial == serial }) >= max(gossip.dialer.getQuorum(), 1)
}

// findConflictingRoster returns nil unless a quorum of outbound neighbors offers rosters that conflict
// with this node's. Its own roster is then one of a lost host, which the restored registry never saw.
func (gossip *Gossip) findConflictingRoster() (first *roster.Certificate) {
	newest, count := gossip.Rosters.GetNewest(), 0
	for _, neighbor := range gossip.links {
		if offer := neighbor.roster.offer; neighbor.isOutbound && offer != nil && newest.ConflictsWith(offer) {
			if count++; first == nil || offer.GetActivation() < first.GetActivation() {
				first = offer
			}
		}
	}
	if count < gossip.dialer.getQuorum() {
		return nil
	}
	return first
}

// mayServeRevokedMember reports whether neighbor has a newer roster that is not known to include this node's revocations.
// It would pass messages on to the revoked members, and never takes a roster with a lower serial.
func (gossip *Gossip) mayServeRevokedMember(neighbor *link) bool {
	newest, offer := gossip.Rosters.GetNewest(), neighbor.roster.offer
	if offer == nil {
		return neighbor.status.RosterSerial > newest.Serial && len(newest.Revocations.IDs) > 0
	}
	return offer.Serial > newest.Serial && !offer.Revocations.Covers(newest.Header)
}

// hasQuorumForOwnRoster reports whether a quorum of outbound neighbors has named a serial, and has no newer roster.
func (gossip *Gossip) hasQuorumForOwnRoster() bool {
	serial, minSerial := gossip.Rosters.GetNewest().Serial, uint64(1)
	if conflicting := gossip.Rosters.GetConflicting(); conflicting != nil && conflicting.Serial < serial {
		minSerial = serial // The offer of a neighbor with a lower serial follows its first status.
	}
	return gossip.countLinks(func(l *link) bool {
		state := &l.roster
		return l.isOutbound && l.status.RosterSerial >= minSerial && l.status.RosterSerial <= serial && (state.offer == nil || state.offer.Serial <= serial)
	}) >= gossip.dialer.getQuorum()
}

func (gossip *Gossip) isRosterSource(now clock.Local, neighbor *link) bool {
	state := &neighbor.roster
	return state.offer != nil && state.offer.Serial > gossip.Rosters.GetNewest().Serial &&
		gossip.Rosters.RecordCertificate(state.offer) && now >= state.retryAt
}

// selectRosterSource prefers outbound links, and then the one that failed longest ago.
func (gossip *Gossip) selectRosterSource(now clock.Local) (best *link) {
	for _, neighbor := range gossip.links {
		state := &neighbor.roster
		if !gossip.isRosterSource(now, neighbor) {
			continue
		}
		if best == nil || neighbor.isOutbound && !best.isOutbound || neighbor.isOutbound == best.isOutbound && state.retryAt < best.roster.retryAt {
			best = neighbor
		}
	}
	return best
}

func (gossip *Gossip) requestChunk(now clock.Local) {
	d := &gossip.download
	d.requestedAt = now
	if request := d.request; gossip.findLink(d.source.id) != nil {
		gossip.getFrame(d.source).RosterRequest = &request
	}
}

func (gossip *Gossip) handleChunk(now clock.Local, neighbor *link, chunk *wire.RosterChunk) {
	d := &gossip.download
	if d.source != neighbor || d.isStoring || chunk.Serial != d.request.Serial || chunk.First != d.request.First {
		return // it answers a request that has timed out
	}
	// Only the last chunk may be short, which bounds the number of chunks.
	if int(chunk.End) != d.certificate.MemberCount() && len(chunk.Records) != roster.MaxChunkSize {
		gossip.abandonDownload(now)
		return
	}
	d.chunkCount++
	d.request.First, d.isStoring, d.untaken = chunk.End, true, &RosterChunk{d.certificate, d.base, chunk.Chunk}
}

func (gossip *Gossip) abandonDownload(now clock.Local) {
	gossip.Counters.Increment(counter.RosterDownloadFailed)
	d := &gossip.download
	d.source.roster.retryAt, d.failedSerials.Capacity = now.Add(rosterRetryDelay), inboundPeerCapacity
	d.failedSerials.Set(d.source.peer, d.certificate.Serial)
	d.source = nil
}
