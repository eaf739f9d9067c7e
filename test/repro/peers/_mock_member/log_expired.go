package main

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// log_expired appends a new message of the latest expired hour to this member's log, which the product's core announces.
func init() {
	commands["log_expired"] = func(member *mockMember, _ []int) {
		hour := member.getHour() - message.Hour(member.config.Roster.Parameters.MessageLifetimeHours) - 1
		member.config.Log.AppendMessage(member.signOneShot(hour), clock.Network(member.now))
	}
}
