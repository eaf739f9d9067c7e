package wire

import "treecast/internal/roster"

// AddressedPacket is a packet and its destination.
type AddressedPacket struct {
	To     roster.Index
	Packet Packet
}

// AddressedFrame is a frame and the link to send it on.
type AddressedFrame struct {
	Link  LinkID
	Frame *Frame
}
