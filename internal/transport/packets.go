package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/datagram"
	"treecast/internal/roster"
	"treecast/internal/wire"
)

const (
	// The kernel may grant less. A batch of 64 cells needs about 0.75 MB of it.
	packetBufferSize = 4 << 20
	// maxReadSize holds the most datagrams that the kernel coalesces into one read.
	maxReadSize = 64 << 10
	// returnAddressCount can be small because the core answers a packet at once.
	returnAddressCount = 256
)

// packetSocket sends and receives packets as datagrams.
type packetSocket struct {
	connection *net.UDPConn
	members    atomic.Pointer[roster.Roster]
	counters   *counters
	reader     *datagramReader  // used only by receivePackets
	opener     *datagram.Opener // used only by receivePackets

	mutex   sync.Mutex
	writer  *datagramWriter
	sealer  *datagram.Sealer
	encoded []byte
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
	writer, err := newDatagramWriter(connection)
	if err != nil {
		return nil, err
	}
	reader, err := newDatagramReader(connection)
	if err != nil {
		return nil, err
	}
	socket := &packetSocket{connection: connection, counters: counters, reader: reader, writer: writer}
	socket.members.Store(config.Roster)
	socket.sealer, socket.opener = datagram.NewEndpoint(config.Roster, config.Self, config.Keys.Transport)
	return socket, nil
}

func (socket *packetSocket) sendPacket(to roster.Index, packet wire.Packet) {
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	socket.encoded = wire.AppendPacket(socket.encoded[:0], packet)
	address := socket.findAddress(to)
	datagrams, layout, err := socket.sealer.Seal(to, socket.encoded)
	if err != nil || !address.IsValid() {
		socket.counters.add(PacketsDroppedUnroutable, 1)
		return
	}
	sentCount := socket.writer.writeDatagrams(datagrams, layout.DatagramSize, address)
	socket.counters.add(DatagramsSent, sentCount)
	socket.counters.add(DatagramBytesSent, sentCount*layout.DatagramSize)
	socket.counters.add(DatagramsDroppedUnsent, layout.DatagramCount()-sentCount)
}

// findAddress returns the zero value if member has no known address.
func (socket *packetSocket) findAddress(member roster.Index) netip.AddrPort {
	members := socket.members.Load()
	if _, isRelay := members.RelayRank(member); isRelay {
		return members.Member(member).Address
	}
	if entry := socket.returnAddresses[member%returnAddressCount]; entry.member == member {
		return entry.address
	}
	return netip.AddrPort{}
}

// receivePackets runs until the socket is closed. No other error ends it, so an
// ICMP error that a platform reports on a read is harmless.
func (socket *packetSocket) receivePackets(handler Handler) {
	for {
		datagrams, datagramSize, source, err := socket.reader.readDatagrams()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(socketErrorDelay)
			continue
		}
		socket.counters.add(DatagramBytesReceived, len(datagrams))
		if datagramSize <= 0 || len(datagrams) == 0 {
			socket.receiveDatagram(handler, datagrams, source)
			continue
		}
		for received := range slices.Chunk(datagrams, datagramSize) {
			socket.receiveDatagram(handler, received, source)
		}
	}
}

func (socket *packetSocket) receiveDatagram(handler Handler, received []byte, source netip.AddrPort) {
	socket.counters.add(DatagramsReceived, 1)
	from, encoded, err := socket.opener.Open(time.Now(), received)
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
	if _, isRelay := socket.members.Load().RelayRank(from); !isRelay {
		socket.mutex.Lock()
		socket.returnAddresses[from%returnAddressCount] = returnAddress{member: from, address: source}
		socket.mutex.Unlock()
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
