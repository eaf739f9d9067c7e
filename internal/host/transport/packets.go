package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/datagram"
)

const (
	// The kernel may grant less. A batch of 128 cells needs about 1.5 MB of it.
	packetBufferSize = 4 << 20
	// maxReadCount bounds the reads of one call of receivePackets.
	maxReadCount = 256
	// maxReadSize holds the most datagrams that the kernel coalesces into one read.
	maxReadSize = 64 << 10
	// returnAddressCount can be small because the core answers a packet at once.
	returnAddressCount = 256
)

// datagramReader is the receiving side of a UDP socket.
type datagramReader interface {
	// readDatagrams does not wait. Its result is valid until the next call.
	readDatagrams() (read datagramRead, exists bool)
	close()
}

// datagramRead holds concatenated datagrams of datagramSize bytes each, or one
// datagram if datagramSize is 0.
type datagramRead struct {
	datagrams    []byte
	datagramSize int
	source       netip.AddrPort
}

// packetSocket sends and receives packets as datagrams.
type packetSocket struct {
	members  *roster.Roster
	counters *counters
	reader   datagramReader
	opener   *datagram.Opener
	writer   *datagramWriter
	sealer   *datagram.Sealer
	encoded  []byte
	// returnAddresses is direct-mapped by member index.
	returnAddresses [returnAddressCount]returnAddress
}

// returnAddress is the source of the last packet of a member that is not a relay.
type returnAddress struct {
	member  roster.Index
	address netip.AddrPort
}

func newPacketSocket(connection *net.UDPConn, config Config, counters *counters) (*packetSocket, error) {
	// Linux caps a buffer at the system's limit, and BSD refuses a larger one.
	for _, setBuffer := range []func(int) error{connection.SetReadBuffer, connection.SetWriteBuffer} {
		for size := packetBufferSize; size > maxReadSize && setBuffer(size) != nil; {
			size /= 2
		}
	}
	socket := &packetSocket{members: config.Roster, counters: counters}
	var err error
	if socket.reader, socket.writer, err = splitDatagramSocket(connection); err != nil {
		return nil, err
	}
	socket.sealer, socket.opener = datagram.NewEndpoint(config.Roster, config.Self, config.Keys.Transport)
	return socket, nil
}

func (socket *packetSocket) close() {
	socket.reader.close()
	socket.writer.close()
}

func (socket *packetSocket) sendPacket(to roster.Index, packet wire.Packet) {
	socket.encoded = wire.AppendPacket(socket.encoded[:0], packet)
	address := socket.findAddress(to)
	datagrams, layout, err := socket.sealer.Seal(to, socket.encoded)
	if err != nil || !address.IsValid() {
		socket.counters.add(PacketsDroppedUnroutable, 1)
		return
	}
	socket.writeDatagrams(datagrams, layout.DatagramSize, address)
}

func (socket *packetSocket) writeDatagrams(datagrams []byte, datagramSize int, to netip.AddrPort) {
	sentCount := socket.writer.writeDatagrams(datagrams, datagramSize, to)
	socket.counters.add(DatagramsSent, sentCount)
	socket.counters.add(DatagramBytesSent, sentCount*datagramSize)
	socket.counters.add(DatagramsDroppedUnsent, len(datagrams)/datagramSize-sentCount)
}

// findAddress returns the zero value if member has no known address.
func (socket *packetSocket) findAddress(member roster.Index) netip.AddrPort {
	if _, isRelay := socket.members.RelayRank(member); isRelay {
		return socket.members.Member(member).Address
	}
	if entry := socket.returnAddresses[member%returnAddressCount]; entry.member == member {
		return entry.address
	}
	return netip.AddrPort{}
}

// receivePackets returns the longest time until its next call.
func (socket *packetSocket) receivePackets(handler Handler) time.Duration {
	now := time.Now()
	for range maxReadCount {
		read, exists := socket.reader.readDatagrams()
		if !exists {
			return socket.opener.SendRepairs(now, socket.sendRepair)
		}
		socket.counters.add(DatagramBytesReceived, len(read.datagrams))
		if read.datagramSize <= 0 || len(read.datagrams) == 0 {
			socket.receiveDatagram(handler, now, read.datagrams, read.source)
			continue
		}
		for received := range slices.Chunk(read.datagrams, read.datagramSize) {
			socket.receiveDatagram(handler, now, received, read.source)
		}
	}
	// The rest of an incomplete packet may be unread, but repairs cannot wait for a flood to end.
	socket.opener.SendRepairs(now, socket.sendRepair)
	return 0
}

func (socket *packetSocket) sendRepair(repair datagram.Repair) {
	if repair.Source.IsValid() {
		socket.counters.add(RepairRequestsSent, 1)
		socket.writeDatagrams(repair.Datagram, len(repair.Datagram), repair.Source)
	} else if address := socket.findAddress(repair.To); address.IsValid() {
		socket.counters.add(DatagramsResent, 1)
		socket.writeDatagrams(repair.Datagram, len(repair.Datagram), address)
	}
}

func (socket *packetSocket) receiveDatagram(handler Handler, now time.Time, received []byte, source netip.AddrPort) {
	socket.counters.add(DatagramsReceived, 1)
	from, encoded, err := socket.opener.Open(now, source, received)
	if losses := socket.opener.TakeLosses(); losses != (datagram.Losses{}) {
		socket.counters.add(PacketsDroppedIncomplete, int(losses.TimedOutCount))
		socket.counters.add(PacketsDroppedEvicted, int(losses.EvictedCount))
	}
	if err != nil {
		socket.counters.add(classifyDatagramError(err), 1)
	}
	if encoded == nil {
		return
	}
	packet, err := wire.ParsePacket(encoded)
	if err != nil {
		socket.counters.add(PacketsDroppedMalformed, 1)
		return
	}
	if _, isRelay := socket.members.RelayRank(from); !isRelay {
		socket.returnAddresses[from%returnAddressCount] = returnAddress{member: from, address: source}
	}
	handler.HandlePacket(from, packet)
}

func classifyDatagramError(err error) Counter {
	switch {
	case errors.Is(err, datagram.ErrVersion):
		return DatagramsDroppedVersion
	case errors.Is(err, datagram.ErrUnknownMember):
		return DatagramsDroppedNonMember
	case errors.Is(err, datagram.ErrAuthentication), errors.Is(err, datagram.ErrLowOrderKey):
		return DatagramsDroppedUnauthenticated
	default:
		return DatagramsDroppedMalformed
	}
}
