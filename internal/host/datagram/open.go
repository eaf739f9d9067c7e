package datagram

import (
	"bytes"
	"encoding/binary"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// Opener authenticates datagrams and reassembles their packets.
type Opener struct {
	sealer          *Sealer
	keys            *keyCache
	parityFragments int
	reassembler     *reassembler
}

// Open processes one datagram, which it overwrites and does not retain. If the
// datagram completes a packet, Open returns the authenticated sender and the
// packet, which the caller owns. Otherwise packet is nil, and err is nil unless
// the datagram is invalid. now must not decrease between calls. A repair request
// for the packet would take route.
func (opener *Opener) Open(now time.Time, route Route, datagram []byte) (from roster.Index, packet []byte, err error) {
	if len(datagram) <= Overhead || len(datagram) > MaxJumboSize {
		return 0, nil, ErrMalformed
	}
	if datagram[0] != wire.Version {
		return 0, nil, ErrVersion
	}
	key := packetKey{
		sender: roster.Index(binary.BigEndian.Uint32(datagram) & (1<<24 - 1)),
		id:     [packetIDSize]byte(datagram[nonceOffset:]),
	}
	// Without loss, every parity datagram ends here and is never decrypted.
	if opener.reassembler.delivered.contains(key) {
		return 0, nil, nil
	}
	plaintext, err := opener.decryptDatagram(key.sender, datagram)
	if err != nil {
		return 0, nil, err
	}
	received := fragment{
		key:        key,
		route:      route,
		packetSize: int(binary.BigEndian.Uint16(plaintext)),
		index:      int(datagram[indexOffset]),
		data:       plaintext[lengthSize:],
	}
	if received.packetSize == repairRequestSize && len(datagram) <= MaxSize {
		opener.reassembler.delivered.add(key)
		return 0, nil, opener.sealer.sent.handleRequest(key.sender, received.data)
	}
	layout := GetLayout(received.packetSize, opener.parityFragments)
	if len(datagram) > MaxSize {
		layout = getWholeLayout(received.packetSize)
	}
	if layout.DataCount == 1 && len(datagram) == MaxSize &&
		len(bytes.TrimRight(received.data, "\x00")) <= received.packetSize {
		received.data = received.data[:received.packetSize] // the rest is SealPadded's padding
	}
	if !isValidPacketSize(received.packetSize) || len(received.data) != layout.getFragmentSize() ||
		received.index >= layout.DatagramCount() {
		return 0, nil, ErrMalformed
	}
	if packet, err = opener.reassembler.addFragment(now, received, layout); packet == nil {
		return 0, nil, err
	}
	return key.sender, packet, nil
}

// TakeLosses returns the incomplete packets discarded since the last call.
func (opener *Opener) TakeLosses() Losses {
	losses := opener.reassembler.losses
	opener.reassembler.losses = Losses{}
	return losses
}

func (opener *Opener) decryptDatagram(sender roster.Index, datagram []byte) ([]byte, error) {
	aead, err := opener.keys.getCipher(sender)
	if err != nil {
		return nil, err
	}
	ciphertext := datagram[headerSize:]
	plaintext, err := aead.Open(ciphertext[:0], datagram[nonceOffset:headerSize], ciphertext, datagram[:nonceOffset])
	if err != nil {
		return nil, ErrAuthentication
	}
	return plaintext, nil
}
