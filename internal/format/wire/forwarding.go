package wire

import (
	"crypto/hmac"
	"encoding/binary"

	"treecast/internal/format/roster"
)

// Keepalive opens its sender's NAT for the receiver, and shows it the address. It has no reply.
type Keepalive struct{}

// Forwarding marks a probe for an outbound relay, and its reply. Both pass through a gateway of that relay.
type Forwarding struct {
	Prober, Target roster.Index
	// Tag authenticates a reply from Target to Prober, so that a gateway can only drop or delay it. The transports
	// of those two call AddTag and HasFalseTag. In a probe it is padding.
	Tag ForwardingTag
	// Proxying is nil unless Prober lacks UDP. Target may then be any relay.
	Proxying *Proxying
}

// ForwardingTag is a message authentication code.
type ForwardingTag [16]byte

const forwardingSize = 4 + 4 + len(ForwardingTag{})

// GetEnds returns the first sender and the last receiver of a forwarded probe or reply.
func (packet Packet) GetEnds() (source, destination roster.Index, isForwarded bool) {
	switch {
	case packet.Probe != nil && packet.Probe.Forwarding != nil:
		return packet.Probe.Forwarding.Prober, packet.Probe.Forwarding.Target, true
	case packet.ProbeReply != nil && packet.ProbeReply.Forwarding != nil:
		return packet.ProbeReply.Forwarding.Target, packet.ProbeReply.Forwarding.Prober, true
	}
	return 0, 0, false
}

// TagFunc computes the tag of input under the key that this node shares with peer. It returns false if there is no such key.
type TagFunc func(peer roster.Index, input []byte) (ForwardingTag, bool)

// AddTag returns packet with its tag if it is a forwarded reply of self, and otherwise unchanged.
func (packet Packet) AddTag(self roster.Index, computeTag TagFunc) Packet {
	if source, prober, isForwarded := packet.GetEnds(); isForwarded && packet.ProbeReply != nil && source == self {
		tag, _ := computeTag(prober, AppendPacket(nil, packet.withTag(ForwardingTag{})))
		return packet.withTag(tag)
	}
	return packet
}

// HasFalseTag reports whether packet is a forwarded reply for self that its source has not sent.
func (packet Packet) HasFalseTag(self roster.Index, computeTag TagFunc) bool {
	source, prober, isForwarded := packet.GetEnds()
	if !isForwarded || packet.ProbeReply == nil || prober != self {
		return false
	}
	tag, hasKey := computeTag(source, AppendPacket(nil, packet.withTag(ForwardingTag{})))
	return !hasKey || !hmac.Equal(tag[:], packet.ProbeReply.Forwarding.Tag[:])
}

func (packet Packet) withTag(tag ForwardingTag) Packet {
	reply, forwarding := *packet.ProbeReply, *packet.ProbeReply.Forwarding
	reply.Forwarding, forwarding.Tag = &forwarding, tag
	return Packet{ProbeReply: &reply}
}

func (forwarding *Forwarding) getSize() int {
	if forwarding == nil {
		return 0
	}
	if forwarding.Proxying != nil {
		return forwardingSize + proxyingSize
	}
	return forwardingSize
}

func appendForwarding(encoded []byte, forwarding *Forwarding) []byte {
	if forwarding == nil {
		return encoded
	}
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(forwarding.Prober))
	return appendProxying(append(binary.BigEndian.AppendUint32(encoded, uint32(forwarding.Target)), forwarding.Tag[:]...), forwarding.Proxying)
}

// parseForwarding takes no bytes, forwardingSize, or that and proxyingSize.
func parseForwarding(encoded []byte) *Forwarding {
	if len(encoded) == 0 {
		return nil
	}
	return &Forwarding{
		Prober: roster.Index(binary.BigEndian.Uint32(encoded)), Target: roster.Index(binary.BigEndian.Uint32(encoded[4:])),
		Tag: ForwardingTag(encoded[8:]), Proxying: parseProxying(encoded[forwardingSize:]),
	}
}
