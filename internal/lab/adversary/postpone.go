package adversary

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/adversary/observation"
)

// postponeMethod is one bit of adversary.count.
type postponeMethod int

const (
	methodIgnoreProbes postponeMethod = 1 << iota
	methodWithholdProgress
	methodWithholdAcknowledgements
	methodWithholdReadiness
	methodSilenceLinks
	methodBreakLinks
	methodDropFirstLayer
	// methodFakeHistory makes one neighbor's withheld progress count against a quorum.
	methodFakeHistory
	// methodFakeCongestion lowers the admission probability at a high broadcast rate.
	methodFakeCongestion
	// methodFakeRefusal makes a neighbor demand announcements as evidence, and withholds those.
	methodFakeRefusal
	// methodBatchFrames makes the silences of several neighbors overlap, without a timeout of any link.
	methodBatchFrames
	// methodFreezeAcknowledgements acknowledges nothing new until the marks end, which also covers the later checks.
	methodFreezeAcknowledgements

	// defaultPostponeMethods cause no timeout, which would cost a colluder its link.
	defaultPostponeMethods = methodWithholdProgress | methodFakeHistory
	linkMethods            = ^(methodIgnoreProbes | methodDropFirstLayer)
	// continuousMethods also act in the rounds without a Status.
	continuousMethods = methodBatchFrames | methodFreezeAcknowledgements
)

// Each method starts its lead before a marked check, and ends checkMargin after it.
const (
	probeLead      = 4500 * time.Millisecond
	progressLead   = 4500 * time.Millisecond
	congestionLead = 3000 * time.Millisecond
	readinessLead  = time.Second
	breakLead      = 400 * time.Millisecond
	checkMargin    = 150 * time.Millisecond
)

// Under methodBatchFrames, each colluder sends once per batchInterval, in one of batchPhaseCount phases.
const (
	batchInterval   = 4280 * time.Millisecond
	batchPhaseCount = 16
)

// postponer makes the acceptance checks of marked peers fail. If a channel continues
// on acceptance, its next broadcast is then late if and only if its sender was marked.
// Each mark lasts adversary.delay_ms, at least one round, and is set with adversary.probability.
type postponer struct {
	Honest
	colluder  *Colluder
	methods   postponeMethod
	timetable schedule.Timetable
	// checkDelay is from the start of a round to the first check of its attempts.
	acceptDelay, checkDelay time.Duration
	markRoundCount          uint64

	clockOffset    time.Duration
	clockRefreshAt clock.Local
}

// acknowledgement is the Settled of a Status that the core sent at sentAt.
type acknowledgement struct {
	sentAt  clock.Network
	settled Positions
}

func newPostponer(colluder *Colluder) Behavior {
	parameters, settings := colluder.Node.Roster.Parameters, colluder.Adversary.Settings
	timetable, acceptDelay := schedule.NewTimetable(parameters), roster.ToDuration(parameters.AcceptDelayMs)
	return &postponer{
		colluder: colluder, methods: cmp.Or(postponeMethod(settings.Count), defaultPostponeMethods), timetable: timetable,
		acceptDelay: acceptDelay, checkDelay: timetable.TreeDuration() + observation.ComputeCheckDelay(colluder.Node.Roster),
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

func (behavior *postponer) RewriteReceivedFrame(_ clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	if behavior.methods&methodFakeHistory == 0 {
		return frame
	}
	return historyFaker{behavior.colluder}.hideFromCore(link, *frame)
}

func (behavior *postponer) RewriteActions(local clock.Local, actions *node.Actions) {
	if behavior.methods&linkMethods == 0 {
		return
	}
	colluder, now := behavior.colluder, behavior.getNetworkTime(local)
	colluder.RewriteSentFrames(actions, func(link *Link, frame *wire.Frame) {
		if !link.IsOutbound {
			behavior.fakeRefusal(now, link, frame)
		}
		if !link.IsOutbound && frame.Status != nil {
			behavior.recordMark(now, link.Peer, true)
			link.isHistoryAnnounced = link.isHistoryAnnounced || now.Sub(frame.Status.AnnouncedUntil) < checkMargin
			frame.Status = behavior.rewriteStatus(now, link, *frame.Status)
		}
	})
	if behavior.methods&methodFakeHistory != 0 {
		behavior.fakeHistory(now, actions)
	}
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
	if onset, isActive := behavior.findOnset(now, link.Peer, methodWithholdProgress, progressLead); isActive {
		status.AnnouncedUntil = min(status.AnnouncedUntil, onset)
	}
	if onset, isActive := behavior.findOnset(now, link.Peer, methodFakeCongestion, congestionLead); isActive {
		status.AnnouncedUntil = min(status.AnnouncedUntil, onset)
	}
	status.IsCaughtUp = status.IsCaughtUp && !behavior.isActive(now, link.Peer, methodWithholdReadiness, readinessLead)

	// The onset is the release of the attempts that the marked check is for.
	onset, isActive := behavior.findOnset(now, link.Peer, methodWithholdAcknowledgements, behavior.acceptDelay)
	if behavior.methods&methodFreezeAcknowledgements != 0 && behavior.isMarked(link.Peer, behavior.getCheckedRound(now)) {
		onset, isActive = 0, true
	}
	link.acknowledgements = append(link.acknowledgements, acknowledgement{now, status.Settled})
	for len(link.acknowledgements) > 1 && (!isActive || link.acknowledgements[1].sentAt <= onset) {
		link.acknowledgements = link.acknowledgements[1:]
	}
	status.Settled = link.acknowledgements[0].settled
	return &status
}

func (behavior *postponer) fakeRefusal(now clock.Network, link *Link, frame *wire.Frame) {
	if !behavior.isActive(now, link.Peer, methodFakeRefusal, behavior.acceptDelay) {
		if link.heldRuns != nil {
			frame.Runs, link.heldRuns = append(link.heldRuns, frame.Runs...), nil
		}
		return
	}
	frame.Runs, link.heldRuns = nil, append(link.heldRuns, frame.Runs...)
	frame.Requests, frame.Answers = slices.Clone(frame.Requests), make([]wire.Answer, len(frame.Answers))
	for index := range frame.Requests {
		frame.Requests[index].IsTokenRequired = true
	}
}

func (behavior *postponer) fakeHistory(now clock.Network, actions *node.Actions) {
	faker := historyFaker{behavior.colluder}
	faker.serve(actions)
	for _, link := range behavior.colluder.links {
		if link.isHistoryAnnounced && behavior.isActive(now, link.Peer, methodFakeHistory, progressLead) {
			faker.announce(now, link, actions)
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
