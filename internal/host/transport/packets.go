package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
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
	route        datagram.Route
}

// packetSocket sends and receives packets as datagrams.
type packetSocket struct {
	members *roster.Roster
	self    roster.Index
	// localIP is invalid if the socket is bound to all interfaces.
	localIP netip.Addr
	// sourceIP is this relay's roster IP if the socket has to select it, and otherwise invalid.
	sourceIP netip.Addr
	counters *counters
	reader   datagramReader
	opener   *datagram.Opener
	writer   *datagramWriter
	sealer   *datagram.Sealer
	encoded  []byte
	bundle   bundle
	received []wire.Packet
	// fitsOneDatagram is that of the host's jumboSubnets.
	fitsOneDatagram func(ip netip.Addr, packetSize int) bool
	// sizeProbe is nil except during ProbeDatagramSize.
	sizeProbe atomic.Pointer[sizeProbe]
	// portProbes wait to be sent. portProbeAnswers maps the nonce of each unanswered one to a channel to close.
	portProbes       chan portProbe
	portProbeAnswers sync.Map
	returnRoutes     returnRoutes
	echo             Echo
}

// openDatagramSocket takes over connection, unless it fails.
func openDatagramSocket(connection *net.UDPConn) (datagramReader, *datagramWriter, error) {
	// Linux caps a buffer at the system's limit, and BSD refuses a larger one.
	for _, setBuffer := range []func(int) error{connection.SetReadBuffer, connection.SetWriteBuffer} {
		for size := packetBufferSize; size > maxReadSize && setBuffer(size) != nil; {
			size /= 2
		}
	}
	return splitDatagramSocket(connection)
}

func newPacketSocket(connection *net.UDPConn, config Config, counters *counters) (*packetSocket, error) {
	socket := &packetSocket{self: config.Self, counters: counters, echo: config.Echo, portProbes: make(chan portProbe, maxPortTestCount)}
	if !isWildcard(connection) {
		socket.localIP = connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
	}
	socket.fitsOneDatagram = getJumboSubnets().fitsOneDatagram
	var err error
	if socket.reader, socket.writer, err = openDatagramSocket(connection); err != nil {
		return nil, err
	}
	socket.sealer, socket.opener = datagram.NewEndpoint(config.Roster, config.Self, config.Keys.Transport)
	socket.setRoster(config.Roster)
	return socket, nil
}

func isWildcard(connection *net.UDPConn) bool {
	return connection.LocalAddr().(*net.UDPAddr).IP.IsUnspecified()
}

func (socket *packetSocket) setRoster(members *roster.Roster) {
	socket.members = members
	socket.sealer.SetRoster(members)
	socket.sourceIP = netip.Addr{}
	if self := members.Member(socket.self); self.IsListening() && !socket.localIP.IsValid() && IsLocalIP(self.Address.Addr()) {
		socket.sourceIP = self.Address.Addr()
	}
}

func (socket *packetSocket) close() {
	socket.reader.close()
	socket.writer.close()
}

func (socket *packetSocket) sendPacket(to roster.Index, packet wire.Packet) {
	route := socket.findRoute(to)
	if packet.Cell != nil && socket.addToBundle(to, route, packet) {
		return
	}
	socket.encoded = wire.AppendPacket(socket.encoded[:0], packet.AddTag(socket.self, socket.sealer.ComputeTag))
	socket.sendEncoded(to, route)
}

func (socket *packetSocket) sendEncoded(to roster.Index, route datagram.Route) {
	datagrams, datagramSize, err := socket.sealEncoded(to, route.Remote.Addr())
	if err != nil || !route.Remote.IsValid() {
		socket.counters.add(PacketsDroppedUnroutable, 1)
		return
	}
	socket.writeDatagrams(datagrams, datagramSize, route)
}

func (socket *packetSocket) sealEncoded(to roster.Index, ip netip.Addr) (datagrams []byte, datagramSize int, err error) {
	if socket.fitsOneDatagram(ip, len(socket.encoded)) {
		datagrams, err = socket.sealer.SealWhole(to, socket.encoded)
		return datagrams, len(datagrams), err
	}
	datagrams, layout, err := socket.sealer.Seal(to, socket.encoded)
	return datagrams, layout.DatagramSize, err
}

func (socket *packetSocket) writeDatagrams(datagrams []byte, datagramSize int, route datagram.Route) {
	sentCount := socket.writer.writeDatagrams(datagrams, datagramSize, route)
	if sentCount == 0 && route.Local.IsValid() {
		// The host may have lost that address, or the peer may have another IP version.
		sentCount = socket.writer.writeDatagrams(datagrams, datagramSize, datagram.Route{Remote: route.Remote})
	}
	socket.counters.add(DatagramsSent, sentCount)
	socket.counters.add(DatagramBytesSent, sentCount*datagramSize)
	socket.counters.add(DatagramsDroppedUnsent, len(datagrams)/datagramSize-sentCount)
}

// findRoute returns the zero value if member has no known address.
func (socket *packetSocket) findRoute(member roster.Index) datagram.Route {
	if address := socket.members.GetListenAddress(member); address.IsValid() {
		return datagram.Route{Local: socket.sourceIP, Remote: address}
	}
	return socket.returnRoutes.findRoute(member)
}

// receivePackets returns the longest time until its next call.
func (socket *packetSocket) receivePackets(handler Handler) time.Duration {
	socket.sendSizeProbe()
	socket.sendPortProbes()
	now := time.Now()
	for range maxReadCount {
		read, exists := socket.reader.readDatagrams()
		if !exists {
			return socket.opener.SendRepairs(now, socket.sendRepair)
		}
		socket.counters.add(DatagramBytesReceived, len(read.datagrams))
		if read.datagramSize <= 0 || len(read.datagrams) == 0 {
			socket.receiveDatagram(handler, now, read.datagrams, read.route)
			continue
		}
		for received := range slices.Chunk(read.datagrams, read.datagramSize) {
			socket.receiveDatagram(handler, now, received, read.route)
		}
	}
	// The rest of an incomplete packet may be unread, but repairs cannot wait for a flood to end.
	socket.opener.SendRepairs(now, socket.sendRepair)
	return 0
}

func (socket *packetSocket) sendRepair(repair datagram.Repair) {
	if repair.Route.Remote.IsValid() {
		socket.counters.add(RepairRequestsSent, 1)
		socket.writeDatagrams(repair.Datagram, len(repair.Datagram), repair.Route)
	} else if route := socket.findRoute(repair.To); route.Remote.IsValid() {
		socket.counters.add(DatagramsResent, 1)
		socket.writeDatagrams(repair.Datagram, len(repair.Datagram), route)
	}
}

func (socket *packetSocket) receiveDatagram(handler Handler, now time.Time, received []byte, route datagram.Route) {
	if socket.counters.add(DatagramsReceived, 1); socket.echo.convertToReply(received) {
		socket.writeDatagrams(received, len(received), route)
		return
	}
	from, encoded, err := socket.opener.Open(now, route, received)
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
	if socket.received, err = wire.ParseBundle(clearList(socket.received), encoded); err != nil {
		socket.counters.add(PacketsDroppedMalformed, 1)
		return
	}
	for _, packet := range socket.received {
		socket.receivePacket(handler, now, from, route, packet)
	}
}

func (socket *packetSocket) receivePacket(handler Handler, now time.Time, from roster.Index, route datagram.Route, packet wire.Packet) {
	if packet.HasFalseTag(socket.self, socket.sealer.ComputeTag) {
		socket.counters.add(DatagramsDroppedUnauthenticated, 1)
		return
	}
	if !socket.members.GetListenAddress(from).IsValid() {
		socket.returnRoutes.recordRoute(now, from, route)
	}
	socket.recordSizeReply(from, packet.ProbeReply)
	socket.recordPortReply(packet.ProbeReply)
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
