package adversary

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/adversary/observation"
	"treecast/internal/lab/scenario"
)

// postponeMethod is one bit of adversary.count.
type postponeMethod int

const (
	// methodIgnoreProbes answers no probe of a marked peer.
	methodIgnoreProbes postponeMethod = 1 << iota
	// methodWithholdHeights announces no new checkpoint.
	methodWithholdHeights
	// methodWithholdSettlements settles no new offer.
	methodWithholdSettlements
	// methodDenyHistory claims to hold no listed message.
	methodDenyHistory
	// methodSilenceLinks holds back all frames.
	methodSilenceLinks
	// methodBreakLinks closes the link.
	methodBreakLinks
	// methodDropFirstLayer drops as a first hop, whoever is marked.
	methodDropFirstLayer
	// methodCongest offers new messages of the colluder, which use up the neighbor's intake.
	methodCongest
	// methodStallCheckpoints attracts the requests for checkpoints with a false height, and answers them late.
	methodStallCheckpoints
	// methodRefuseBodies answers every request for a body negatively.
	methodRefuseBodies
	// methodBatchFrames makes the silences of several neighbors overlap, without a timeout of any link.
	methodBatchFrames
	// methodFreezeStatus repeats one Status until the marks end, which also covers the later checks.
	methodFreezeStatus

	// defaultPostponeMethods cause no timeout, which would cost a colluder its link.
	defaultPostponeMethods = methodWithholdHeights | methodCongest
	linkMethods            = ^(methodIgnoreProbes | methodDropFirstLayer)
	// continuousMethods also act in the rounds without a Status.
	continuousMethods = methodBatchFrames | methodFreezeStatus
)

// Each method starts its lead before a marked check, and ends checkMargin after it.
const (
	probeLead    = 4500 * time.Millisecond
	progressLead = 4500 * time.Millisecond
	breakLead    = 400 * time.Millisecond
	checkMargin  = 150 * time.Millisecond
)

// Under methodBatchFrames, each colluder sends once per batchInterval, in one of batchPhaseCount phases.
const (
	batchInterval   = 4280 * time.Millisecond
	batchPhaseCount = 16
)

// congestionInterval is the time between two messages of methodCongest.
const congestionInterval = 330 * time.Millisecond

// postponer keeps checkpoints from marked peers, so that they accept late. If a channel continues
// on acceptance, its next broadcast is then late if and only if its sender was marked.
// Each mark lasts adversary.delay_ms, at least one round, and is set with adversary.probability.
type postponer struct {
	Honest
	colluder  *Colluder
	methods   postponeMethod
	timetable schedule.Timetable
	// checkDelay is from the start of a round to the first check of its attempts.
	checkDelay     time.Duration
	markRoundCount uint64

	clockOffset    time.Duration
	clockRefreshAt clock.Local
	// congestionNumber is that of the latest message of methodCongest.
	congestionNumber uint64
}

// datedStatus is a Status that the core sent at sentAt.
type datedStatus struct {
	sentAt clock.Network
	wire.Status
}

func newPostponer(colluder *Colluder) Behavior {
	parameters, settings := colluder.Node.Roster.Parameters, colluder.Adversary.Settings
	timetable := schedule.NewTimetable(parameters)
	return &postponer{
		colluder: colluder, methods: cmp.Or(postponeMethod(settings.Count), defaultPostponeMethods), timetable: timetable,
		checkDelay:     timetable.TreeDuration() + observation.AcceptanceDelay,
		markRoundCount: uint64(max(settings.Delay.Duration()/timetable.RoundDuration(), 1)),
	}
}

func (behavior *postponer) getNetworkTime(now clock.Local) clock.Network {
	if now >= behavior.clockRefreshAt {
		behavior.clockRefreshAt = now.Add(time.Second)
		behavior.clockOffset = behavior.colluder.GetStatus(now).Time.Network.Sub(clock.Network(now))
	}
	return clock.Network(now).Add(behavior.clockOffset)
}

// isMarked is the same at all colluders. The marks of different peers start in different rounds.
func (behavior *postponer) isMarked(peer roster.Index, round uint64) bool {
	coalition := behavior.colluder.Adversary
	draw := rand.NewPCG((round+uint64(peer))/behavior.markRoundCount, uint64(peer)).Uint64()
	return !coalition.IsColluder[peer] && float64(draw)/(1<<64) < coalition.Settings.Probability
}

// findOnset returns the time that is lead before peer's next marked check, and whether
// method is enabled and that time has passed.
func (behavior *postponer) findOnset(now clock.Network, peer roster.Index, method postponeMethod, lead time.Duration) (clock.Network, bool) {
	if behavior.markRoundCount > 1 {
		lead += behavior.timetable.RoundDuration() // the effect then lasts between the checks too
	}
	for round := behavior.getCheckedRound(now); behavior.methods&method != 0; round++ {
		onset := behavior.timetable.GetRoundStart(round).Add(behavior.checkDelay - lead)
		if onset > now || behavior.isMarked(peer, round) {
			return onset, onset <= now
		}
	}
	return 0, false
}

func (behavior *postponer) isActive(now clock.Network, peer roster.Index, method postponeMethod, lead time.Duration) bool {
	_, isActive := behavior.findOnset(now, peer, method, lead)
	return isActive
}

// getCheckedRound returns the round whose attempts have their first check next.
func (behavior *postponer) getCheckedRound(now clock.Network) uint64 {
	return behavior.timetable.GetRound(now.Add(-behavior.checkDelay-checkMargin)) + 1
}

func (behavior *postponer) recordMark(now clock.Network, peer roster.Index, isNeighbor bool) {
	if colluder, round := behavior.colluder, behavior.getCheckedRound(now); colluder.recordMark != nil && behavior.isMarked(peer, round) {
		colluder.recordMark(round, observation.Mark{Peer: peer, Relay: colluder.Node.Self, IsNeighbor: isNeighbor})
	}
}

func (behavior *postponer) AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool {
	if packet.Probe != nil && behavior.isActive(behavior.getNetworkTime(now), from, methodIgnoreProbes, probeLead) {
		behavior.recordMark(behavior.getNetworkTime(now), from, false)
		return false
	}
	return packet.Cell == nil || packet.Cell.Layer != 1 || behavior.methods&methodDropFirstLayer == 0
}

func (behavior *postponer) RewriteActions(local clock.Local, actions *node.Actions) {
	if behavior.methods&linkMethods == 0 {
		return
	}
	colluder, now := behavior.colluder, behavior.getNetworkTime(local)
	colluder.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		if !link.IsOutbound {
			behavior.withholdReplies(now, link, frame)
		}
		if !link.IsOutbound && frame.Status != nil {
			behavior.recordMark(now, link.Peer, true)
			frame.Status = behavior.rewriteStatus(now, link, *frame.Status)
		}
	})
	behavior.releaseCheckpoints(now, actions)
	behavior.congest(now, actions)
	if behavior.methods&(methodSilenceLinks|methodBatchFrames) != 0 {
		behavior.holdFrames(now, actions)
	}
	for _, link := range colluder.links {
		if round := behavior.getCheckedRound(now); behavior.methods&continuousMethods != 0 && !link.IsOutbound && round != link.markedRound {
			link.markedRound = round
			behavior.recordMark(now, link.Peer, true)
		}
		if !link.IsOutbound && behavior.isActive(now, link.Peer, methodBreakLinks, breakLead) && !slices.Contains(actions.Closes, link.ID) {
			behavior.recordMark(now, link.Peer, true)
			actions.Closes = append(actions.Closes, link.ID)
			colluder.Core.HandleLinkDown(local, link.ID)
		}
	}
}

func (behavior *postponer) rewriteStatus(now clock.Network, link *Link, status wire.Status) *wire.Status {
	onset, isActive := behavior.findOnset(now, link.Peer, methodWithholdHeights|methodWithholdSettlements, progressLead)
	if behavior.methods&methodFreezeStatus != 0 && behavior.isMarked(link.Peer, behavior.getCheckedRound(now)) {
		onset, isActive = 0, true
	}
	link.heldStatuses = append(link.heldStatuses, datedStatus{now, status})
	for len(link.heldStatuses) > 1 && (!isActive || link.heldStatuses[1].sentAt <= onset) {
		link.heldStatuses = link.heldStatuses[1:]
	}
	if behavior.methods&(methodWithholdHeights|methodFreezeStatus) != 0 {
		status.Epoch, status.Height = link.heldStatuses[0].Epoch, link.heldStatuses[0].Height
	}
	if behavior.methods&(methodWithholdSettlements|methodFreezeStatus) != 0 {
		status.SettledCount = link.heldStatuses[0].SettledCount
	}
	if behavior.isActive(now, link.Peer, methodDenyHistory, progressLead) {
		status.Held = [2]chain.Range{}
	}
	if behavior.isActive(now, link.Peer, methodStallCheckpoints, progressLead) {
		status.Height++
	}
	return &status
}

func (behavior *postponer) withholdReplies(now clock.Network, link *Link, frame *wire.Frame) {
	if behavior.isActive(now, link.Peer, methodRefuseBodies, progressLead) {
		frame.Bodies, frame.Pushes = make([]*message.Message, len(frame.Bodies)), nil
	}
	if frame.Heads != nil && behavior.isActive(now, link.Peer, methodStallCheckpoints, progressLead) {
		frame.Heads, link.heldHeads = nil, frame.Heads
	}
}

func (behavior *postponer) releaseCheckpoints(now clock.Network, actions *node.Actions) {
	for _, link := range behavior.colluder.links {
		if link.heldHeads != nil && !behavior.isActive(now, link.Peer, methodStallCheckpoints, progressLead) {
			link.sendFrame(actions, &wire.Frame{Heads: link.heldHeads})
			link.heldHeads = nil
		}
	}
}

// congest offers the marked neighbors one message per congestionInterval, which is the same at all colluders.
func (behavior *postponer) congest(now clock.Network, actions *node.Actions) {
	number := uint64(now.Sub(0) / congestionInterval)
	if behavior.methods&methodCongest == 0 || number == behavior.congestionNumber {
		return
	}
	behavior.congestionNumber = number
	var key message.ChannelKey
	binary.BigEndian.PutUint64(key[:], number)
	network, payload := behavior.colluder.Node.Roster.NetworkID(), scenario.BuildColluderPayload(message.Tag{}, number)
	body := mustBeValid(message.Sign(network, key, message.Reference{}, message.GetHour(now), payload))
	for _, link := range behavior.colluder.links {
		if !link.IsOutbound && behavior.isActive(now, link.Peer, methodCongest, progressLead) {
			link.offerMessages(actions, body)
		}
	}
}

// holdFrames queues the frames of silenced links, and sends those of all others.
func (behavior *postponer) holdFrames(now clock.Network, actions *node.Actions) {
	for _, outgoing := range actions.Frames {
		if link := behavior.colluder.GetLink(outgoing.Link); link != nil {
			link.heldFrames = append(link.heldFrames, outgoing)
		}
	}
	actions.Frames = nil
	for _, link := range behavior.colluder.links {
		if len(link.heldFrames) > 0 && (link.IsOutbound || !behavior.isSilenced(now, link)) {
			actions.Frames, link.heldFrames, link.flushedAt = append(actions.Frames, link.heldFrames...), nil, now
		}
	}
}

func (behavior *postponer) isSilenced(now clock.Network, link *Link) bool {
	if behavior.methods&methodBatchFrames == 0 || !behavior.isMarked(link.Peer, behavior.getCheckedRound(now)) {
		return behavior.isActive(now, link.Peer, methodSilenceLinks, progressLead)
	}
	phase := batchInterval / batchPhaseCount * time.Duration(behavior.colluder.Node.Self%batchPhaseCount)
	return now.Sub(link.flushedAt) <= now.Add(phase).Sub(0)%batchInterval
}
