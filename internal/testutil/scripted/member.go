// Package scripted runs a dishonest member of a real network inside a test's process.
//
// The member relays cells, answers probes and serves the inbound links of relays with the product's core.
// On all other links, it offers and supplies only what the test tells it to.
package scripted

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
)

const tickInterval = 10 * time.Millisecond

// Member wraps a core. Apart from Run and Call, its methods and fields are only for callbacks.
type Member struct {
	node.Core
	Config node.Config
	Now    clock.Local
	Links  map[wire.LinkID]*Link
	// HandleLeafTip, if not nil, gets each tip that the member receives as a leaf, and the time at which honest leaves release it.
	HandleLeafTip func(tip *message.Message, releaseAt clock.Local)
	// EditHello, if not nil, may add to the first frame of each scripted link.
	EditHello func(link *Link, frame *wire.Frame)
	// EditActions, if not nil, may change the actions of the product's core.
	EditActions func(actions *node.Actions)
	// WithheldCount counts the requests for an offer that is withdrawn or never supplied. Any goroutine may read it.
	WithheldCount atomic.Int64

	signedIDs  sync.Map
	nextTickAt clock.Local
	dialedAt   map[roster.Index]clock.Local
	output     wire.Output
	mutex      sync.Mutex // guards timers
	timers     []timer
}

type timer struct {
	dueAt    clock.Local
	callback func()
}

// Run runs the member's node until ctx ends.
func (member *Member) Run(ctx context.Context, settings config.Node) error {
	return daemon.Run(ctx, settings, daemon.Options{WrapCore: func(core node.Core, nodeConfig node.Config) node.Core {
		member.Core, member.Config = core, nodeConfig
		member.Links, member.dialedAt = map[wire.LinkID]*Link{}, map[roster.Index]clock.Local{}
		return member
	}})
}

// Call runs callback at the member's next tick.
func (member *Member) Call(callback func()) { member.CallAt(0, callback) }

// CallAt runs callback at the first tick from dueAt on.
func (member *Member) CallAt(dueAt clock.Local, callback func()) {
	member.mutex.Lock()
	defer member.mutex.Unlock()
	member.timers = append(member.timers, timer{dueAt, callback})
}

// Repeat runs callback now, and then once per interval while it returns true. It makes up for at most a second of a stall.
func (member *Member) Repeat(interval time.Duration, callback func() bool) {
	dueAt := member.Now
	var runStep func()
	runStep = func() {
		if dueAt = max(dueAt.Add(interval), member.Now.Add(-time.Second)); callback() {
			member.CallAt(dueAt, runStep)
		}
	}
	runStep()
}

// Dial opens a scripted link, which replaces an earlier one to peer.
func (member *Member) Dial(peer roster.Index) {
	member.dialedAt[peer] = member.Now
	member.output.Dials = append(member.output.Dials, peer)
}

// FindLink returns the scripted link to peer once it has received a Hello, or nil.
func (member *Member) FindLink(peer roster.Index) *Link {
	for _, link := range member.Links {
		if link.Peer == peer && link.hasHello {
			return link
		}
	}
	return nil
}

// GetHour returns the hour of a new message.
func (member *Member) GetHour() message.Hour { return message.GetHour(clock.Network(member.Now)) }

// SignDraft panics if draft is invalid.
func (member *Member) SignDraft(key message.ChannelKey, draft message.Draft) *message.Message {
	signed, err := draft.Sign(member.Config.Roster.NetworkID(), key)
	if err != nil {
		panic(err)
	}
	member.signedIDs.Store(signed.ID().String(), true)
	return signed
}

// HasSigned reports whether SignDraft has returned a message with id. Any goroutine may call it.
func (member *Member) HasSigned(id string) bool {
	_, isSigned := member.signedIDs.Load(id)
	return isSigned
}

// SignMessage returns a message of the present hour.
func (member *Member) SignMessage(key message.ChannelKey, predecessor message.Reference) *message.Message {
	return member.SignDraft(key, message.Draft{Predecessor: predecessor, Hour: member.GetHour(), Payload: []byte("scripted")})
}

// SignSingle returns the first message of a new channel.
func (member *Member) SignSingle() *message.Message {
	return member.SignMessage(GenerateKey(), message.Reference{})
}

// SignOrphan returns the second message of the channel with key, whose first one never existed.
func (member *Member) SignOrphan(key message.ChannelKey) *message.Message {
	return member.SignMessage(key, message.Reference{Sequence: 1, Hour: member.GetHour(), Digest: [32]byte(key)})
}

// GenerateKey returns the key of a new channel.
func GenerateKey() (key message.ChannelKey) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

// NextTick implements node.Core.
func (member *Member) NextTick() clock.Local {
	return min(member.Core.NextTick(), max(member.nextTickAt, member.Now))
}

// Tick implements node.Core.
func (member *Member) Tick(now clock.Local) {
	member.Core.Tick(now)
	if member.Now = now; now < member.nextTickAt {
		return
	}
	member.nextTickAt = now.Add(tickInterval)
	member.mutex.Lock()
	timers := member.timers
	member.timers = nil
	member.mutex.Unlock()
	for _, pending := range timers {
		if pending.dueAt <= now {
			pending.callback()
		} else {
			member.CallAt(pending.dueAt, pending.callback)
		}
	}
	for rank := range member.Config.Roster.RelayCount() {
		peer := member.Config.Roster.Relay(rank)
		if peer != member.Config.Self && member.FindLink(peer) == nil && now.Sub(member.dialedAt[peer]) > time.Second {
			member.Dial(peer)
		}
	}
	for _, link := range member.Links {
		link.answerRequests()
		link.sendStatus()
	}
}

// HandlePacket implements node.Core.
func (member *Member) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	if member.Now = now; member.HandleLeafTip != nil && packet.Cell != nil {
		members := member.Config.Roster
		peeled, _ := onion.NewCodec(members, member.Config.HeaderCipher).Peel(packet.Cell) // Another layer's content does not parse.
		if tip, err := message.Parse(members.NetworkID(), peeled.Content); err == nil {
			member.HandleLeafTip(tip, clock.Local(schedule.New(members).GetSlot(packet.Cell.Round, int(packet.Cell.Layer)).End))
		}
	}
	member.Core.HandlePacket(now, from, packet)
}

// HandleLinkUp implements node.Core.
func (member *Member) HandleLinkUp(now clock.Local, id wire.LinkID, peer roster.Index, isOutbound bool) {
	if member.Now = now; !isOutbound && member.Config.Roster.Contains(peer) && member.Config.Roster.Member(peer).IsRelay {
		member.Core.HandleLinkUp(now, id, peer, false)
		return
	}
	link, frame := &Link{Peer: peer, member: member, id: id}, &wire.Frame{Hello: &wire.Hello{Salt: 1}}
	if member.Links[id] = link; member.EditHello != nil {
		member.EditHello(link, frame)
	}
	link.sendFrame(frame)
}

// HandleDialFailure implements node.Core. The product's core dials nobody.
func (member *Member) HandleDialFailure(clock.Local, roster.Index) {}

// HandleFrame implements node.Core.
func (member *Member) HandleFrame(now clock.Local, id wire.LinkID, frame *wire.Frame) {
	if member.Now = now; member.Links[id] != nil {
		member.Links[id].handleFrame(frame)
	} else {
		member.Core.HandleFrame(now, id, frame)
	}
}

// HandleLinkDown implements node.Core.
func (member *Member) HandleLinkDown(now clock.Local, id wire.LinkID) {
	delete(member.Links, id)
	member.Core.HandleLinkDown(now, id)
}

// TakeActions implements node.Core.
func (member *Member) TakeActions() node.Actions {
	actions, own := member.Core.TakeActions(), member.output.Take()
	if member.EditActions != nil {
		member.EditActions(&actions)
	}
	actions.Frames, actions.Dials = append(own.Frames, actions.Frames...), own.Dials
	return actions
}
