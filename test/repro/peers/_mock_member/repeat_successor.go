package main

import (
	"log"
	"time"

	"treecast/internal/format/message"
)

// repeat_successor PEER FORM announces a channel's first message to PEER, and then one version of its
// successor per second, for each of the last 10 hours in ascending order. All but the first version have FORM.
func init() {
	commands["repeat_successor"] = func(member *mockMember, arguments []int) {
		key, firstHour := message.ChannelKey(generateRandomBytes()), member.getHour()-9
		bodies := []*message.Message{member.signMessage(key, message.Reference{}, firstHour, "part 1")}
		draft := message.Draft{Predecessor: bodies[0].Reference(), Hour: firstHour, Form: message.FormOriginal, Payload: []byte("part 2")}
		for ; draft.Hour <= member.getHour(); draft.Hour++ {
			version, err := draft.Sign(member.config.Roster.NetworkID(), key)
			if err != nil {
				log.Fatal(err)
			}
			bodies, draft.Form = append(bodies, version), message.Form(arguments[1])
		}
		sentAt := member.now
		member.tickHooks["repeat_successor"] = func() {
			if link := member.findLink(arguments[0]); link != nil && len(bodies) > 0 && member.now.Sub(sentAt) >= time.Second {
				link.announceMessages(bodies[0])
				bodies, sentAt = bodies[1:], member.now
			}
		}
	}
}
