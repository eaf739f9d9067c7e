package wire

import "treecast/internal/format/roster"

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

// Output collects what the parts of the core want sent, closed and dialed.
type Output struct {
	Packets []AddressedPacket
	Frames  []AddressedFrame
	Closes  []LinkID
	Dials   []roster.Index
}

// SendPacket queues packet for the member to.
func (output *Output) SendPacket(to roster.Index, packet Packet) {
	output.Packets = append(output.Packets, AddressedPacket{to, packet})
}

// Take returns the collected work. Its slices are reused by later additions.
func (output *Output) Take() Output {
	taken := *output
	*output = Output{taken.Packets[:0], taken.Frames[:0], taken.Closes[:0], taken.Dials[:0]}
	return taken
}
