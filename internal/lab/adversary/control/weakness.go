package control

import (
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/core/schedule"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// weaknesses maps each value of control.weakness to the wrapper of a weakened node.
var weaknesses = map[string]func(base *sender) node.Core{
	"no_cover":                func(base *sender) node.Core { return noCover{base} },
	"self_release":            func(base *sender) node.Core { return selfRelease{base, func(*message.Message) bool { return true }} },
	"self_release_amendments": func(base *sender) node.Core { return selfRelease{base, (*message.Message).ClaimsAmendment} },
	"self_release_replies":    func(base *sender) node.Core { return selfRelease{base, claimsReply} },
	"never_pull":              func(base *sender) node.Core { return neverPull{base} },
	"continue_on_arrival":     func(base *sender) node.Core { return continueOnArrival{base} },
	"stop_on_arrival":         newStopOnArrival,
	"poor_links":              newPoorLink,
	"slowest_neighbor": func(base *sender) node.Core {
		return &slowestNeighbor{sender: base, claims: map[wire.LinkID]chain.Height{}}
	},
}

func (s *sender) getKey(own *message.Message) message.Key {
	return own.Fingerprint().Key(s.config.Log.Salt())
}

func (s *sender) hasArrived(record outbox.Record) bool {
	_, isLogged, _ := s.config.Log.Find(s.getKey(record.Message))
	return isLogged || s.returned[record.Receipt.ID]
}

// deliverLocally releases own as a leaf would.
func (s *sender) deliverLocally(now clock.Local, own *message.Message) {
	s.Core.(*node.Node).Release(now, own)
}

// noCover emits a tree only when it carries a message.
type noCover struct{ *sender }

func (weak noCover) TakeActions() node.Actions {
	actions := weak.sender.TakeActions()
	actions.Packets = slices.DeleteFunc(actions.Packets, func(outgoing wire.AddressedPacket) bool {
		return isFirstHop(outgoing) && !slices.Contains(weak.attemptCells, outgoing.Packet.Cell)
	})
	return actions
}

// selfRelease gossips its own messages directly.
type selfRelease struct {
	*sender
	isAffected func(*message.Message) bool
}

func claimsReply(own *message.Message) bool {
	return own.GetClaimedFrameKind() == message.FrameKindReply
}

func (weak selfRelease) HandleOutboxWritten(now clock.Local, isStored bool) {
	weak.sender.HandleOutboxWritten(now, isStored)
	for _, record := range weak.pending {
		if weak.isAffected(record.Message) {
			weak.deliverLocally(now, record.Message)
		}
	}
}

// neverPull takes its own message from the outbox when a neighbor announces it.
type neverPull struct{ *sender }

func (weak neverPull) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	for _, record := range weak.pending {
		if slices.ContainsFunc(frame.Offers, func(offer wire.Offer) bool { return offer.Key() == weak.getKey(record.Message) }) {
			weak.deliverLocally(now, record.Message)
		}
	}
	weak.sender.HandleFrame(now, link, frame)
}

// continueOnArrival reports a broadcast as accepted as soon as it has come back,
// which times the application's next one.
type continueOnArrival struct{ *sender }

func (weak continueOnArrival) TakeActions() node.Actions {
	actions := weak.sender.TakeActions()
	for _, record := range weak.pending {
		if weak.hasArrived(record) {
			record.Receipt.State = outbox.StateAccepted
			actions.Receipts = append(actions.Receipts, record.Receipt)
		}
	}
	return actions
}

// slowestNeighbor accepts only while all its outbound neighbors keep up with the chain, so one
// colluder can delay its acceptances. It repeats a failed check after follower.EffectDelay.
type slowestNeighbor struct {
	*sender
	now    clock.Local
	claims map[wire.LinkID]chain.Height
	// passedAt has, for each height, when a neighbor first announced a higher one.
	passedAt []clock.Local
	withheld []withheldReceipt
}

// maxClaimLag is how long a neighbor may lack a height that another has announced.
const maxClaimLag = 3500 * time.Millisecond

type withheldReceipt struct {
	outbox.Receipt
	checkAt clock.Local
}

func (weak *slowestNeighbor) Tick(now clock.Local) {
	weak.now = now
	weak.sender.Tick(now)
}

func (weak *slowestNeighbor) HandleLinkUp(now clock.Local, link wire.LinkID, peer roster.Index, isOutbound bool) {
	if isOutbound {
		weak.claims[link] = chain.MaxPosition
	}
	weak.sender.HandleLinkUp(now, link, peer, isOutbound)
}

func (weak *slowestNeighbor) HandleLinkDown(now clock.Local, link wire.LinkID) {
	delete(weak.claims, link)
	weak.sender.HandleLinkDown(now, link)
}

func (weak *slowestNeighbor) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if _, isOutbound := weak.claims[link]; isOutbound && frame.Status != nil {
		if weak.claims[link] = frame.Status.Height; int(frame.Status.Height) > len(weak.passedAt) {
			weak.passedAt = append(weak.passedAt, now)
		}
	}
	weak.sender.HandleFrame(now, link, frame)
}

func (weak *slowestNeighbor) TakeActions() node.Actions {
	actions := weak.sender.TakeActions()
	for _, link := range actions.Closes {
		delete(weak.claims, link)
	}
	actions.Receipts = slices.DeleteFunc(actions.Receipts, func(receipt outbox.Receipt) bool {
		if receipt.State == outbox.StateAccepted {
			weak.withheld = slices.Insert(weak.withheld, 0, withheldReceipt{receipt, weak.now})
		}
		return receipt.State == outbox.StateAccepted
	})
	for ; len(weak.withheld) > 0 && weak.withheld[0].checkAt <= weak.now; weak.withheld = weak.withheld[1:] {
		if receipt := weak.withheld[0].Receipt; weak.hasStaleClaim() {
			weak.withheld = append(weak.withheld, withheldReceipt{receipt, weak.now.Add(follower.EffectDelay)})
		} else {
			actions.Receipts = append(actions.Receipts, receipt)
		}
	}
	return actions
}

func (weak *slowestNeighbor) hasStaleClaim() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(weak.claims)), func(claim chain.Height) bool {
		return int(claim) < len(weak.passedAt) && weak.now.Sub(weak.passedAt[claim]) > maxClaimLag
	})
}

// stopOnArrival sends an attempt in every round until the message has come back.
type stopOnArrival struct {
	*sender
	duties  *schedule.Schedule
	builder *onion.Codec
	source  *rand.ChaCha8
	round   uint64 // of the latest tree
}

func newStopOnArrival(base *sender) node.Core {
	return &stopOnArrival{
		sender: base, duties: schedule.New(base.config.Roster), builder: onion.NewCodec(base.config.Roster, base.config.HeaderCipher),
		source: rand.NewChaCha8(sha256.Sum256(base.config.Seed[:])),
	}
}

// TakeActions replaces the node's trees by one of its own per round.
func (weak *stopOnArrival) TakeActions() node.Actions {
	actions := weak.sender.TakeActions()
	index := slices.IndexFunc(actions.Packets, isFirstHop)
	if index < 0 {
		return actions
	}
	round := actions.Packets[index].Packet.Cell.Round
	if actions.Packets = slices.DeleteFunc(actions.Packets, isFirstHop); round == weak.round {
		return actions
	}
	weak.round = round
	var content *message.Message
	if index := slices.IndexFunc(weak.pending, func(record outbox.Record) bool { return !weak.hasArrived(record) }); index >= 0 {
		content = weak.pending[index].Message
	}
	sampler := weak.duties.NewSampler(rand.New(weak.source), round, weak.config.Self, nil)
	actions.Packets = append(actions.Packets, weak.builder.BuildTree(weak.source, round, weak.config.Self, content, sampler.SampleChildren)...)
	return actions
}

// One in poorDeskPeriod peers has a poor link, which stalls for stallDuration at the start of stalledShare of the rounds.
const (
	poorDeskPeriod = 8
	stalledShare   = 0.05
	stallDuration  = 600 * time.Millisecond
)

// poorLink delays the root cells of a stalled round.
type poorLink struct {
	*sender
	now, sendAt clock.Local
	held        []wire.AddressedPacket
}

func newPoorLink(base *sender) node.Core {
	if base.config.Self%poorDeskPeriod != 0 {
		return base
	}
	return &poorLink{sender: base, sendAt: clock.Never}
}

func (weak *poorLink) Tick(now clock.Local) {
	weak.now = now
	weak.sender.Tick(now)
}

func (weak *poorLink) NextTick() clock.Local { return min(weak.sender.NextTick(), weak.sendAt) }

func (weak *poorLink) TakeActions() node.Actions {
	actions := weak.sender.TakeActions()
	actions.Packets = slices.DeleteFunc(actions.Packets, func(outgoing wire.AddressedPacket) bool {
		isStalled := isFirstHop(outgoing) && rand.New(rand.NewPCG(outgoing.Packet.Cell.Round, uint64(weak.config.Self))).Float64() < stalledShare
		if isStalled {
			weak.held, weak.sendAt = append(weak.held, outgoing), min(weak.sendAt, weak.now.Add(stallDuration))
		}
		return isStalled
	})
	if weak.now >= weak.sendAt {
		actions.Packets, weak.held, weak.sendAt = append(actions.Packets, weak.held...), nil, clock.Never
	}
	return actions
}
