package datagram

import (
	"slices"
	"time"

	"treecast/internal/format/roster"
)

// A receiver that has part of a packet asks once for the fragments that it needs, and
// the sender repeats their datagrams. The request is a datagram with the packet size
// repairRequestSize, and the packet ID and the fragment indexes as its content. It
// crosses one hop, and nothing is sent for a complete packet.
const (
	// RepairDelay is the silence after which an incomplete packet is requested.
	RepairDelay = 10 * time.Millisecond
	// RepairRequestCount copies of a request are sent, and each is answered, because a
	// slot has no time for a second round trip.
	RepairRequestCount = 2

	repairRequestSize = 0
	// A sent packet is kept for sentTimeout, within maxSentBytes for all.
	sentTimeout  = time.Second
	maxSentBytes = 2 << 20
	// maxSpareCount buffers hold the cells of a round.
	maxSpareCount = 64
	// minBufferSize holds the datagrams of any cell of the default trees, so that every spare fits.
	minBufferSize = 6 * MaxSize
)

// MaxResentCount bounds the datagrams that a receiver can make its sender repeat.
func (layout Layout) MaxResentCount() int { return layout.DataCount/2 + 1 }

// Repair is a datagram that is valid during one call.
type Repair struct {
	To roster.Index
	// Route is set in a request, which goes to where the packet came from.
	Route    Route
	Datagram []byte
}

type sentPacket struct {
	to        roster.Index
	datagrams []byte
	layout    Layout
	// expiresAt is zero until the next SendRepairs.
	expiresAt   time.Time
	resentCount int
}

// sentPackets holds the latest packets of several datagrams, oldest first.
type sentPackets struct {
	packets   []sentPacket
	byteCount int
	// requested are the datagrams to send again.
	requested []Repair
	// spares are the buffers of expired packets.
	spares [][]byte
}

// takeSpare returns a buffer for the next packet, or nil.
func (sent *sentPackets) takeSpare() (spare []byte) {
	if last := len(sent.spares) - 1; last >= 0 {
		spare, sent.spares = sent.spares[last], sent.spares[:last]
	}
	return spare
}

func (sent *sentPackets) add(to roster.Index, datagrams []byte, layout Layout) {
	sent.packets = append(sent.packets, sentPacket{to: to, datagrams: datagrams, layout: layout})
	for sent.byteCount += cap(datagrams); sent.byteCount > maxSentBytes; {
		sent.removeOldest()
	}
}

func (sent *sentPackets) removeOldest() {
	sent.byteCount -= cap(sent.packets[0].datagrams)
	sent.packets[0] = sentPacket{}
	sent.packets = sent.packets[1:]
}

// expire needs an empty requested, whose datagrams may be in the buffers that it frees.
func (sent *sentPackets) expire(now time.Time) {
	for index := len(sent.packets) - 1; index >= 0 && sent.packets[index].expiresAt.IsZero(); index-- {
		sent.packets[index].expiresAt = now.Add(sentTimeout)
	}
	for len(sent.packets) > 0 && now.After(sent.packets[0].expiresAt) {
		if len(sent.spares) < maxSpareCount {
			sent.spares = append(sent.spares, sent.packets[0].datagrams)
		}
		sent.removeOldest()
	}
}

// handleRequest ignores a request for a packet that it no longer has, or that went to
// another member.
func (sent *sentPackets) handleRequest(from roster.Index, request []byte) error {
	if len(request) <= packetIDSize {
		return ErrMalformed
	}
	index := slices.IndexFunc(sent.packets, func(packet sentPacket) bool {
		return packet.to == from && [packetIDSize]byte(packet.datagrams[nonceOffset:]) == [packetIDSize]byte(request)
	})
	if index < 0 {
		return nil
	}
	packet := &sent.packets[index]
	for _, fragmentIndex := range request[packetIDSize:] {
		if int(fragmentIndex) >= packet.layout.DatagramCount() {
			return ErrMalformed
		}
		if size := packet.layout.DatagramSize; packet.resentCount < packet.layout.MaxResentCount() {
			packet.resentCount++
			sent.requested = append(sent.requested, Repair{To: from, Datagram: packet.datagrams[int(fragmentIndex)*size:][:size]})
		}
	}
	return nil
}

// SendRepairs passes the due requests, and the datagrams that others have requested,
// to send. It returns the longest time until its next call.
func (opener *Opener) SendRepairs(now time.Time, send func(Repair)) (maxWait time.Duration) {
	sent := &opener.sealer.sent
	for _, repair := range sent.requested {
		send(repair)
	}
	sent.requested, maxWait = nil, sentTimeout
	sent.expire(now)
	for element := opener.reassembler.byAge.Front(); element != nil; element = element.Next() {
		entry := element.Value.(*partial)
		if entry.isRequested {
			continue
		}
		if wait := RepairDelay - now.Sub(entry.heardAt); wait > 0 {
			maxWait = min(maxWait, wait)
			continue
		}
		entry.isRequested = true
		request := slices.Clone(entry.key.id[:])
		for index, fragment := range entry.fragments {
			if len(fragment) == 0 && len(request) < packetIDSize+entry.missingCount {
				request = append(request, byte(index))
			}
		}
		for range RepairRequestCount {
			if datagram, err := opener.sealer.sealFragments(entry.key.sender, request, repairRequestSize, getWholeLayout(len(request))); err == nil {
				send(Repair{To: entry.key.sender, Route: entry.route, Datagram: datagram})
			}
		}
	}
	return maxWait
}
