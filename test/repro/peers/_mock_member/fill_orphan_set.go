package main

import (
	"time"

	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// Two batches are just over the 10 s for which an inbox protects an orphan from eviction.
const orphanBatchInterval = 5100 * time.Millisecond

// fill_orphan_set PEER COUNT announces COUNT validly signed orphans to PEER every orphanBatchInterval.
func init() {
	commands["fill_orphan_set"] = func(member *mockMember, arguments []int) {
		var batch []*message.Message
		dueAt := member.now.Add(2 * time.Second)
		member.tickHooks["fill_orphan_set"] = func() {
			for range min(arguments[1]-len(batch), 16) {
				batch = append(batch, member.signOrphan("mock orphan"))
			}
			if link := member.findLink(arguments[0]); link != nil && member.now >= dueAt {
				link.announceMessages(wire.StreamOrphan, batch...)
				batch, dueAt = nil, dueAt.Add(orphanBatchInterval)
			}
		}
	}
}
