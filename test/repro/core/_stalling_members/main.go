// Command stalling_members runs several members of a test network in one process. Each runs the
// product's core, except on the one link that it dials to each target.
//
// Usage: stalling_members RAISES_TIMEOUT TARGET,TARGET... NODE_TOML...
//
// Each line of standard input starts a trial. The members supply messages of their own, slowly
// if RAISES_TIMEOUT is 1, and print "armed". They then print "holding ID" for the first tip
// that one of them receives as a leaf. One after the other offers it to each target, and
// answers the request with "unavailable" after holdDuration.
package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
)

const (
	tickInterval = 10 * time.Millisecond
	// holdDuration is below maxRequestTimeout, and a multiple of the sweep interval.
	holdDuration = 4750 * time.Millisecond
)

// Each value is below the request timeout that the earlier ones cause.
var replyDelaysMs = []time.Duration{450, 450, 600, 900, 1400, 2200, 3400, 4500}

var (
	// mutex guards all members and links.
	mutex sync.Mutex
	// linksByTarget is in the order of opening.
	linksByTarget = map[roster.Index][]*scriptedLink{}
	members       []*mockMember
	isArmed       bool
)

type mockMember struct {
	node.Core
	config     node.Config
	codec      *onion.Codec
	now        clock.Local
	nextTickAt clock.Local
	nextDialAt clock.Local
	links      map[wire.LinkID]*scriptedLink
	output     wire.Output
}

type scriptedLink struct {
	member   *mockMember
	id       wire.LinkID
	peer     roster.Index
	salt     message.Salt
	statusAt clock.Local
	// status has the count of the peer's offers, and its latest head.
	status wire.Status
	// requestHandlers has one element per offer.
	requestHandlers []func()
	timers          []timer
}

type timer struct {
	dueAt    clock.Local
	callback func()
}

func main() {
	for field := range strings.SplitSeq(os.Args[2], ",") {
		index, err := strconv.Atoi(field)
		exitOnError(err)
		linksByTarget[roster.Index(index)] = nil
	}
	for _, path := range os.Args[3:] {
		settings, err := config.Load(path)
		exitOnError(err)
		go func() { exitOnError(daemon.Run(context.Background(), settings, daemon.Options{WrapCore: wrapCore})) }()
		time.Sleep(200 * time.Millisecond) // gives the links the same order at both ends
	}
	for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
		for _, delayMs := range replyDelaysMs {
			if os.Args[1] != "1" {
				delayMs = 0
			}
			offerOwnMessages(delayMs * time.Millisecond)
			time.Sleep((delayMs + 300) * time.Millisecond)
		}
		mutex.Lock()
		isArmed = true
		mutex.Unlock()
		fmt.Println("armed")
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func wrapCore(core node.Core, nodeConfig node.Config) node.Core {
	mutex.Lock()
	defer mutex.Unlock()
	members = append(members, &mockMember{
		Core: core, config: nodeConfig, codec: onion.NewCodec(nodeConfig.Roster, nodeConfig.HeaderCipher), links: map[wire.LinkID]*scriptedLink{},
	})
	return members[len(members)-1]
}

func offerOwnMessages(replyDelay time.Duration) {
	mutex.Lock()
	defer mutex.Unlock()
	for _, member := range members {
		var key message.ChannelKey
		_, _ = rand.Read(key[:])
		body, err := message.Sign(member.config.Roster.NetworkID(), key, message.Reference{}, message.GetHour(clock.Network(member.now)), []byte("mock"))
		exitOnError(err)
		for _, link := range member.links {
			link.announceMessage(body, func() { link.scheduleReply(member.now.Add(replyDelay), body) })
		}
	}
}

// offerInSequence lets links[0] offer tip now, and each further link when the previous one withdraws.
func offerInSequence(tip *message.Message, links []*scriptedLink, withdrawAt clock.Local) {
	link := links[0]
	link.announceMessage(tip, func() {
		fmt.Println("requested", link.peer)
		withdrawAt = cmp.Or(withdrawAt, link.member.now.Add(holdDuration))
		if link.scheduleReply(withdrawAt, nil); len(links) > 1 {
			links[1].timers = append(links[1].timers, timer{withdrawAt, func() { offerInSequence(tip, links[1:], withdrawAt.Add(holdDuration)) }})
		}
	})
}

func (link *scriptedLink) sendFrame(frame *wire.Frame) {
	link.member.output.Frames = append(link.member.output.Frames, wire.AddressedFrame{Link: link.id, Frame: frame})
}

func (link *scriptedLink) announceMessage(body *message.Message, handleRequest func()) {
	key := body.Fingerprint().Key(link.salt)
	link.sendFrame(&wire.Frame{Offers: []wire.Offer{{Short: key.Short, Hour: key.Hour}}})
	link.requestHandlers = append(link.requestHandlers, handleRequest)
}

func (link *scriptedLink) scheduleReply(dueAt clock.Local, body *message.Message) {
	link.timers = append(link.timers, timer{dueAt, func() { link.sendFrame(&wire.Frame{Bodies: []*message.Message{body}}) }})
}

func (member *mockMember) NextTick() clock.Local {
	return min(member.Core.NextTick(), max(member.nextTickAt, member.now))
}

func (member *mockMember) Tick(now clock.Local) {
	member.Core.Tick(now)
	mutex.Lock()
	defer mutex.Unlock()
	member.now, member.nextTickAt = now, now.Add(tickInterval)
	if now >= member.nextDialAt {
		member.nextDialAt = now.Add(4 * time.Second)
		for target, links := range linksByTarget {
			if !slices.ContainsFunc(links, func(link *scriptedLink) bool { return link.member == member }) {
				member.output.Dials = append(member.output.Dials, target)
			}
		}
	}
	for _, link := range member.links {
		for ; len(link.timers) > 0 && link.timers[0].dueAt <= now; link.timers = link.timers[1:] {
			link.timers[0].callback()
		}
		if len(link.timers) > 0 {
			member.nextTickAt = min(member.nextTickAt, link.timers[0].dueAt)
		}
		if now.Sub(link.statusAt) >= time.Second {
			link.statusAt = now
			link.sendFrame(&wire.Frame{Status: &wire.Status{
				SettledCount: link.status.SettledCount, Epoch: link.status.Epoch, Height: link.status.Height, RosterSerial: member.config.Roster.Serial,
			}})
		}
	}
}

func (member *mockMember) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	mutex.Lock()
	if isArmed && packet.Cell != nil {
		peeled, _ := member.codec.Peel(packet.Cell)
		if tip, err := message.Parse(member.config.Roster.NetworkID(), peeled.Content); err == nil {
			isArmed = false
			fmt.Println("holding", tip.ID())
			for _, links := range linksByTarget {
				if len(links) > 0 {
					offerInSequence(tip, slices.Clone(links), 0)
				}
			}
		}
	}
	mutex.Unlock()
	member.Core.HandlePacket(now, from, packet)
}

func (member *mockMember) HandleLinkUp(now clock.Local, id wire.LinkID, peer roster.Index, isOutbound bool) {
	mutex.Lock()
	defer mutex.Unlock()
	if _, isTarget := linksByTarget[peer]; !isTarget || !isOutbound {
		member.Core.HandleLinkUp(now, id, peer, isOutbound)
		return
	}
	member.links[id] = &scriptedLink{member: member, id: id, peer: peer}
	member.links[id].sendFrame(&wire.Frame{Hello: &wire.Hello{Salt: 1}})
}

func (member *mockMember) HandleFrame(now clock.Local, id wire.LinkID, frame *wire.Frame) {
	mutex.Lock()
	defer mutex.Unlock()
	link := member.links[id]
	if member.now = now; link == nil {
		member.Core.HandleFrame(now, id, frame)
		return
	}
	if frame.Hello != nil {
		link.salt, linksByTarget[link.peer] = frame.Hello.Salt, append(linksByTarget[link.peer], link)
	}
	link.status.SettledCount += uint64(len(frame.Offers))
	if frame.Status != nil {
		link.status.Epoch, link.status.Height = frame.Status.Epoch, frame.Status.Height
	}
	for _, request := range frame.Requests {
		if request.IsForOffer() {
			link.requestHandlers[request.OfferNumber]()
		} else {
			link.scheduleReply(now, nil)
		}
	}
}

func (member *mockMember) HandleLinkDown(now clock.Local, id wire.LinkID) {
	mutex.Lock()
	defer mutex.Unlock()
	if closed := member.links[id]; closed != nil {
		fmt.Println("link_down", closed.peer)
		linksByTarget[closed.peer] = slices.DeleteFunc(linksByTarget[closed.peer], func(link *scriptedLink) bool { return link == closed })
		delete(member.links, id)
	}
	member.Core.HandleLinkDown(now, id)
}

func (member *mockMember) TakeActions() node.Actions {
	mutex.Lock()
	defer mutex.Unlock()
	actions, own := member.Core.TakeActions(), member.output.Take()
	for _, peer := range actions.Dials {
		if _, isTarget := linksByTarget[peer]; isTarget {
			member.Core.HandleDialFailure(member.now, peer)
		} else {
			own.Dials = append(own.Dials, peer)
		}
	}
	actions.Frames, actions.Dials = slices.Concat(own.Frames, actions.Frames), own.Dials
	return actions
}
