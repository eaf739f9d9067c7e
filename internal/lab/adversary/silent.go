package adversary

import (
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// silent sends only its heartbeats, which keep it in the pools, and its own probes,
// which keep its clock synchronized. It leaves links open until the neighbor's
// timeout closes them.
type silent struct{ Honest }

func (silent) RewriteActions(_ clock.Local, actions *node.Actions) {
	actions.Packets = slices.DeleteFunc(actions.Packets, func(outgoing wire.AddressedPacket) bool {
		return outgoing.Packet.Cell != nil || outgoing.Packet.ProbeReply != nil
	})
	actions.Frames, actions.Closes, actions.Dials = nil, nil, nil
}
