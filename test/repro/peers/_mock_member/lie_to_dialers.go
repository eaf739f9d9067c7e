package main

import (
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// Both commands act on the links that honest relays have dialed, which the product's core serves.
//
//	log_orphans IS_DELIVERED  appends one validly signed orphan a second to this member's log. If IS_DELIVERED
//	                          is 0, queries about logged messages get wire.PresenceMissed, like all others.
//	repeat_claims OFFSET_MS   claims on each link, every 100 ms, that the log lacks everything until now, and
//	                          in each probe reply that it lacks everything until OFFSET_MS from now.
func init() {
	commands["log_orphans"] = func(member *mockMember, arguments []int) {
		var loggedAt clock.Local
		member.tickHooks["log_orphans"] = func() {
			if member.now.Sub(loggedAt) >= time.Second {
				loggedAt = member.now
				member.config.Log.AppendMessage(member.signOrphan("mock orphan"), clock.Network(member.now))
			}
		}
		member.actionsHook = func(actions *node.Actions) {
			for _, sent := range actions.Frames {
				for index, answer := range sent.Frame.Answers {
					if arguments[0] == 0 || !answer.Presence.IsDelivered() {
						sent.Frame.Answers[index] = wire.Answer{Presence: wire.PresenceMissed}
					}
				}
			}
		}
	}
	commands["repeat_claims"] = func(member *mockMember, arguments []int) {
		sentAt := map[wire.LinkID]clock.Local{}
		member.actionsHook = func(actions *node.Actions) {
			for _, sent := range actions.Packets {
				if reply := sent.Packet.ProbeReply; reply != nil {
					claimedUntil := member.now.Add(time.Duration(arguments[0]) * time.Millisecond)
					reply.MissedUntil = clock.Network(claimedUntil) &^ 1 // the lowest bit marks a lost log
				}
			}
			for _, sent := range actions.Frames {
				if sent.Frame.Status != nil && sentAt[sent.Link] == 0 {
					sentAt[sent.Link] = member.now
				}
			}
			for id := range sentAt {
				if member.now.Sub(sentAt[id]) >= 100*time.Millisecond {
					sentAt[id] = member.now
					frame := &wire.Frame{Range: &wire.Range{MissedUntil: clock.Network(member.now)}}
					actions.Frames = append(actions.Frames, wire.AddressedFrame{Link: id, Frame: frame})
				}
			}
		}
	}
}
