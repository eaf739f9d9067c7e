package main

import (
	"crypto/sha256"
	"fmt"
	"time"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// log_shared_orphans IS_DELIVERED is log_orphans, but all members that run it log the same orphan in each second.
func init() {
	commands["log_shared_orphans"] = func(member *mockMember, arguments []int) {
		commands["log_orphans"](member, arguments)
		var loggedSecond int64
		member.tickHooks["log_orphans"] = func() {
			if second := time.Now().Unix(); second != loggedSecond {
				loggedSecond = second
				seed := sha256.Sum256(fmt.Append(nil, second))
				predecessor := message.Reference{Sequence: 1, Hour: member.getHour(), Digest: seed}
				member.config.Log.AppendMessage(member.signMessage(seed, predecessor, member.getHour(), "mock orphan"), clock.Network(member.now))
			}
		}
	}
}
