package main

import (
	"treecast/internal/core/node"
	"treecast/internal/format/wire"
)

func init() {
	// report_flood makes every probe reply claim saturation.
	commands["report_flood"] = func(member *mockMember, _ []int) {
		member.actionsHook = func(actions *node.Actions) {
			for _, sent := range actions.Packets {
				if reply := sent.Packet.ProbeReply; reply != nil {
					reply.Flood |= wire.ReportSaturated
				}
			}
		}
	}
}
