package main

import (
	"fmt"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// reconnectInterval is below the shortest request timeout, 600 ms, and a multiple of the sweep interval.
const reconnectInterval = 500 * time.Millisecond

// hold_by_reconnecting RECONNECTS PEER... announces the next tip that this member receives as a leaf to
// each PEER, and never answers the request. If RECONNECTS is 1, it replaces each link every
// reconnectInterval, and announces the tip in the first frame of the new link.
func init() {
	commands["hold_by_reconnecting"] = func(member *mockMember, arguments []int) {
		members := member.config.Roster
		codec, duties := onion.NewCodec(members, member.config.HeaderCipher), schedule.New(members)
		delete(member.tickHooks, "hold_by_reconnecting")
		member.actionsHook = nil
		member.packetHook = func(_ roster.Index, packet wire.Packet) {
			if packet.Cell == nil {
				return
			}
			peeled, _ := codec.Peel(packet.Cell)
			releaseAt := clock.Local(duties.GetSlot(packet.Cell.Round, int(packet.Cell.Layer)).End)
			if tip, err := message.Parse(members.NetworkID(), peeled.Content); err == nil && releaseAt.Sub(member.now) >= minLeadTime {
				member.packetHook = nil
				member.holdByReconnecting(tip, releaseAt, arguments[1:], arguments[0] == 1)
				fmt.Println("holding", tip.ID())
			}
		}
	}
}

func (member *mockMember) holdByReconnecting(tip *message.Message, releaseAt clock.Local, peers []int, reconnects bool) {
	offer := scriptedOffer{body: tip, getReplyTime: func(clock.Local) clock.Local { return clock.Never }}
	requestAt := releaseAt.Add(-100 * time.Millisecond)
	middle := member.now.Add(requestAt.Sub(member.now) * 6 / 10)
	salts := map[roster.Index]message.Salt{}
	for _, peer := range peers {
		if link := member.findLink(peer); link != nil {
			frame := &wire.Frame{}
			// Three valid messages fill the request window, so that the tip is requested just before its release.
			for _, replyAt := range []clock.Local{middle, middle, requestAt} {
				link.addOffer(frame, scriptedOffer{
					body: member.signOneShot(member.getHour()), getReplyTime: func(clock.Local) clock.Local { return replyAt },
				})
			}
			link.addOffer(frame, offer)
			link.sendFrame(frame)
			salts[link.peer] = link.salt
		}
	}
	if !reconnects {
		return
	}
	dialAt := max(requestAt.Add(withdrawalDelay), member.now.Add(firstWithdrawalDelay))
	member.tickHooks["hold_by_reconnecting"] = func() {
		if member.now >= dialAt {
			dialAt = dialAt.Add(reconnectInterval)
			for peer := range salts {
				member.output.Dials = append(member.output.Dials, peer)
			}
		}
	}
	member.actionsHook = func(*node.Actions) {
		for _, sent := range member.output.Frames {
			if link := member.links[sent.Link]; link != nil && sent.Frame.Hello != nil && slices.Contains(peers, int(link.peer)) {
				link.salt = salts[link.peer]
				link.addOffer(sent.Frame, offer)
			}
		}
	}
}
