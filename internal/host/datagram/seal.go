package datagram

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Sealer turns packets into datagrams.
type Sealer struct {
	self            roster.Index
	keys            *keyCache
	parityFragments int

	coders    coderCache
	buffer    []byte
	fragments [][]byte
	sent      sentPackets
}

// SetRoster changes the members of both halves of the endpoint.
// The local member's key and parity_fragments must stay.
func (sealer *Sealer) SetRoster(members *roster.Roster) { sealer.keys.setRoster(members) }

// Seal returns the datagrams that carry packet to a member, concatenated. Each
// has layout.DatagramSize bytes. They are valid until the next call, and must not be
// modified.
func (sealer *Sealer) Seal(to roster.Index, packet []byte) (datagrams []byte, layout Layout, err error) {
	if !isValidPacketSize(len(packet)) {
		return nil, layout, fmt.Errorf("packet has %d bytes; expected 1 to %d", len(packet), wire.MaxPacketSize)
	}
	layout = GetLayout(len(packet), sealer.parityFragments)
	if datagrams, err = sealer.sealFragments(to, packet, len(packet), layout); err == nil && layout.DataCount > 1 {
		sealer.sent.add(to, datagrams, layout)
		sealer.buffer = sealer.sent.takeSpare()
	}
	return datagrams, layout, err
}

// SealPadded returns one datagram of MaxSize for a packet that needs no more. It is valid as Seal's are.
func (sealer *Sealer) SealPadded(to roster.Index, packet []byte) ([]byte, error) {
	if len(packet) < 1 || len(packet) > maxFragmentSize {
		return nil, fmt.Errorf("packet has %d bytes; expected 1 to %d", len(packet), maxFragmentSize)
	}
	padded := make([]byte, maxFragmentSize)
	return sealer.sealFragments(to, padded, copy(padded, packet), getWholeLayout(len(padded)))
}

// SealWhole returns a single datagram, for a path whose MTU allows that. It has neither parity nor repair, and is valid as Seal's are.
func (sealer *Sealer) SealWhole(to roster.Index, packet []byte) ([]byte, error) {
	if len(packet) < 1 || len(packet) > MaxJumboSize-Overhead {
		return nil, fmt.Errorf("packet has %d bytes; expected 1 to %d", len(packet), MaxJumboSize-Overhead)
	}
	return sealer.sealFragments(to, packet, len(packet), getWholeLayout(len(packet)))
}

// sealFragments writes sizeField in place of the packet size.
func (sealer *Sealer) sealFragments(to roster.Index, packet []byte, sizeField int, layout Layout) (datagrams []byte, err error) {
	aead, err := sealer.keys.getCipher(to)
	if err != nil {
		return nil, err
	}
	if datagrams, err = sealer.splitPacket(packet, layout); err != nil {
		return nil, err
	}

	var header [headerSize]byte
	binary.BigEndian.PutUint32(header[:], wire.Version<<24|uint32(sealer.self))
	_, _ = rand.Read(header[nonceOffset:indexOffset]) // crypto/rand.Read never fails.
	for datagram := range slices.Chunk(datagrams, layout.DatagramSize) {
		copy(datagram, header[:])
		plaintext := datagram[headerSize : len(datagram)-tagSize]
		binary.BigEndian.PutUint16(plaintext, uint16(sizeField))
		aead.Seal(plaintext[:0], datagram[nonceOffset:headerSize], plaintext, datagram[:nonceOffset])
		header[indexOffset]++
	}
	return datagrams, nil
}

// splitPacket returns the buffer of all datagrams with only their fragments set.
func (sealer *Sealer) splitPacket(packet []byte, layout Layout) ([]byte, error) {
	size := layout.DatagramCount() * layout.DatagramSize
	if cap(sealer.buffer) < size {
		sealer.buffer = make([]byte, max(size, minBufferSize))
	}
	sealer.buffer = sealer.buffer[:size]
	sealer.fragments = sealer.fragments[:0]
	for datagram := range slices.Chunk(sealer.buffer, layout.DatagramSize) {
		fragment := datagram[headerSize+lengthSize : len(datagram)-tagSize]
		copiedSize := copy(fragment, packet)
		clear(fragment[copiedSize:])
		packet = packet[copiedSize:]
		sealer.fragments = append(sealer.fragments, fragment)
	}
	return sealer.buffer, sealer.coders.computeParity(layout, sealer.fragments)
}
