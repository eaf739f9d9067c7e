package main

import (
	"crypto/sha256"
	"fmt"
	"time"

	"treecast/internal/format/message"
)

// Both commands offer on every scripted link.
//
//	offer_shared_orphans  one validly signed orphan a second, which is the same at all members that run it
//	offer_expired         one new message of the latest expired hour a second
func init() {
	commands["offer_shared_orphans"] = func(member *mockMember, _ []int) {
		member.offerEachSecond(func(second int64) *message.Message {
			seed := sha256.Sum256(fmt.Append(nil, second))
			return member.signMessage(seed, message.Reference{Sequence: 1, Hour: member.getHour(), Digest: seed}, member.getHour(), "mock orphan")
		})
	}
	commands["offer_expired"] = func(member *mockMember, _ []int) {
		member.offerEachSecond(func(int64) *message.Message {
			return member.signOneShot(member.getHour() - message.Hour(member.config.Roster.Parameters.MessageLifetimeHours) - 1)
		})
	}
}

func (member *mockMember) offerEachSecond(buildMessage func(second int64) *message.Message) {
	var offeredSecond int64
	member.tickHooks["offer"] = func() {
		if second := time.Now().Unix(); second != offeredSecond {
			offeredSecond = second
			body := buildMessage(second)
			for _, link := range member.links {
				link.announceMessages(body)
			}
		}
	}
}
