package timing

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/unix"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/runner"
)

const heartbeatRate, reportRate = 25_000, 10_000

// mockMembers plays every member but the directory, in the datagram format of
// docs/wire-format.md. It answers probes, and drops cells and path orders, so that
// the monitor orders as many path probes as it can.
type mockMembers struct {
	socket    *net.UDPConn
	directory netip.AddrPort
	aead      cipher.AEAD
}

func startMockMembers(b *testing.B, large *largeNode) *mockMembers {
	listenConfig := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = errors.Join(unix.BindToDevice(int(descriptor), "lo"), unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_RECVORIGDSTADDR, 1))
		})
		return errors.Join(controlErr, err)
	}}
	socket, err := listenConfig.ListenPacket(b.Context(), "udp4", fmt.Sprintf(":%d", large.mockPort))
	requireNoError(b, err)
	b.Cleanup(func() { _ = socket.Close() })

	own, directory, network := large.Roster.Member(1).Keys.Transport, large.Roster.Member(0), large.Roster.NetworkID()
	private, _ := ecdh.X25519().NewPrivateKey(large.Keys[1].Transport[:])
	public, _ := ecdh.X25519().NewPublicKey(directory.Keys.Transport[:])
	secret, err := private.ECDH(public)
	requireNoError(b, err)
	publicKeys := []string{string(own[:]), string(directory.Keys.Transport[:])}
	key, _ := hkdf.Key(sha256.New, secret, network[:], "treecast datagram key"+slices.Min(publicKeys)+slices.Max(publicKeys), chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.New(key)
	mock := &mockMembers{socket: socket.(*net.UDPConn), directory: directory.Address, aead: aead}
	requireNoError(b, mock.socket.SetReadBuffer(4<<20))
	go mock.answerProbes()
	go mock.sendUntilClosed(schedule.NewTimetable(large.Roster.Parameters))
	return mock
}

func (mock *mockMembers) sendPacket(from roster.Index, packet wire.Packet) error {
	datagram := append(binary.BigEndian.AppendUint32(make([]byte, 0, 512), wire.Version<<24|uint32(from)), make([]byte, 12)...)
	_, _ = rand.Read(datagram[4:15])
	plaintext := wire.AppendPacket(binary.BigEndian.AppendUint16(nil, uint16(packet.Size())), packet)
	_, err := mock.socket.WriteToUDPAddrPort(mock.aead.Seal(datagram, datagram[4:16], plaintext, datagram[:4]), mock.directory)
	return err
}

func (mock *mockMembers) answerProbes() {
	for buffer, control := make([]byte, 2048), make([]byte, 64); ; {
		size, controlSize, _, _, err := mock.socket.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return
		}
		plaintext, err := mock.aead.Open(buffer[16:16], buffer[4:16], buffer[16:size], buffer[:4])
		if err != nil {
			continue
		}
		if packet, _ := wire.ParsePacket(plaintext[2:]); packet.Probe != nil {
			messages, _ := unix.ParseSocketControlMessage(control[:controlSize])
			destination, _ := unix.ParseOrigDstAddr(&messages[0])
			member, now := binary.BigEndian.Uint32(destination.(*unix.SockaddrInet4).Addr[:])-mockAddressBase, time.Now().UnixNano()
			reply := &wire.ProbeReply{Nonce: packet.Probe.Nonce, Time: clock.Instant{Local: clock.Local(now), Network: clock.Network(now)}}
			_ = mock.sendPacket(roster.Index(member), wire.Packet{ProbeReply: reply})
		}
	}
}

func (mock *mockMembers) sendUntilClosed(timetable schedule.Timetable) {
	report := &wire.DutyReport{Layer: 1, Digests: make([]wire.KeyDigest, 128)}
	for start, heartbeatCount, reportCount := time.Now(), 0, 0; ; time.Sleep(time.Millisecond) {
		report.Round = timetable.GetRound(clock.Network(time.Now().UnixNano()))
		for elapsed := time.Since(start).Seconds(); heartbeatCount < int(elapsed*heartbeatRate); heartbeatCount++ {
			// A prime stride visits the members out of order.
			from := roster.Index(1 + heartbeatCount*7919%(largeMemberCount-1))
			err := mock.sendPacket(from, wire.Packet{Heartbeat: &wire.Heartbeat{}})
			if reportCount < heartbeatCount*reportRate/heartbeatRate {
				err, reportCount = mock.sendPacket(1+(from+largeMemberCount/2)%(largeMemberCount-1), wire.Packet{Heartbeat: &wire.Heartbeat{Reports: []wire.DutyReport{*report}}}), reportCount+1
			}
			if errors.Is(err, net.ErrClosed) {
				return
			}
		}
	}
}

// readDropCount returns the datagrams that overflowed the UDP socket at address.
func readDropCount(b *testing.B, address netip.AddrPort) (count float64) {
	system, err := procfs.NewDefaultFS()
	requireNoError(b, err)
	sockets, err := system.NetUDP()
	requireNoError(b, err)
	for _, socket := range sockets {
		if socket.LocalPort == uint64(address.Port()) {
			count += float64(*socket.Drops)
		}
	}
	return count
}

// BenchmarkDirectory reports the steady load of a directory process, and the datagrams
// that it dropped then and while it derived the members' keys.
func BenchmarkDirectory(b *testing.B) {
	const warmUp, interval = 15 * time.Second, 10 * time.Second
	large := newLargeNode(b)
	fillLogs(b, large.Operator, 1, 1, large.settings.DataDir) // A bitmap needs a checkpoint that names this monitor.
	pid, _ := large.start(b)
	mock := startMockMembers(b, large)
	type sample struct{ cpu, dropped, received, sent float64 }
	takeSample := func() sample {
		status, err := large.GetStatus(b.Context())
		requireNoError(b, err)
		cpu, err := runner.ReadCPUTime(pid)
		requireNoError(b, err)
		return sample{cpu.Seconds(), readDropCount(b, mock.directory), float64(status.Counters["transport_datagrams_received"]), float64(status.Counters["transport_datagrams_sent"])}
	}
	time.Sleep(warmUp)
	first := takeSample()
	for b.Loop() {
		time.Sleep(interval)
	}
	last, seconds := takeSample(), b.Elapsed().Seconds()
	pss, err := runner.ReadPSSBytes(pid)
	requireNoError(b, err)
	b.ReportMetric(100*(last.cpu-first.cpu)/seconds, "cpu-%")
	b.ReportMetric((last.received-first.received)/seconds, "received/s")
	b.ReportMetric((last.sent-first.sent)/seconds, "sent/s")
	b.ReportMetric(last.dropped-first.dropped, "dropped")
	b.ReportMetric(first.dropped, "dropped-at-start")
	b.ReportMetric(float64(pss)/(1<<20), "pss-MiB")
}
