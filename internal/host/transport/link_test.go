package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net"
	"testing"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

func TestFramesRoundTripAndCloseReachesBothEnds(t *testing.T) {
	pair := startLinkedPair(t)
	for _, bodyCount := range []int{0, 1, wire.MaxRequestCount, 0} {
		frame := newFrame(t, pair.network, 7, bodyCount)
		pair.client.SendFrame(pair.clientLink, frame)
		pair.server.SendFrame(pair.serverLink, receiveEvent(t, pair.server.frames))
		if !bytes.Equal(wire.AppendFrame(nil, receiveEvent(t, pair.client.frames)), wire.AppendFrame(nil, frame)) {
			t.Fatalf("frame with %d bodies changed", bodyCount)
		}
	}
	pair.client.CloseLink(pair.clientLink)
	if receiveEvent(t, pair.client.downs) != pair.clientLink || receiveEvent(t, pair.server.downs) != pair.serverLink {
		t.Error("a different link went down")
	}
	pair.client.SendFrame(pair.clientLink, &wire.Frame{})
	waitForCount(t, pair.client, FramesSent, 4)
	waitForCount(t, pair.server, LinkBytesReceived, pair.client.GetCounts()[LinkBytesSent])
}

// choppedSocket counts its writes, and takes at most maxWriteSize bytes of each.
type choppedSocket struct {
	streamSocket
	maxWriteSize, writeCount int
}

func (socket *choppedSocket) writeAvailable(data []byte) (int, error) {
	socket.writeCount++
	return socket.streamSocket.writeAvailable(data[:min(len(data), socket.maxWriteSize)])
}

func TestFramesOfOneFlushAreOneWriteAndSurviveAnySplit(t *testing.T) {
	for _, maxWriteSize := range []int{maxBacklogSize, 20_001, 333} {
		pair := startLinkedPair(t)
		socket, bodyCounts := &choppedSocket{maxWriteSize: maxWriteSize}, []int{0, 10, 1, 0}
		pair.client.runLocked(func() {
			stream := pair.client.findLink(pair.clientLink).stream
			socket.streamSocket, stream.socket = stream.socket, socket
			for number, bodyCount := range bodyCounts {
				pair.client.Transport.SendFrame(pair.clientLink, newFrame(t, pair.network, uint64(number), bodyCount))
			}
		})
		for number, bodyCount := range bodyCounts {
			if frame := receiveEvent(t, pair.server.frames); len(frame.Bodies) != bodyCount || frame.Requests[0].OfferNumber != uint64(number) {
				t.Fatalf("frame %d arrived as %d with %d bodies", number, frame.Requests[0].OfferNumber, len(frame.Bodies))
			}
		}
		pair.client.runLocked(func() {
			if maxWriteSize == maxBacklogSize && socket.writeCount != 1 {
				t.Errorf("the frames took %d writes; expected 1", socket.writeCount)
			}
		})
	}
}

func TestForgedBodyClosesOnlyItsOwnLink(t *testing.T) {
	pair := startLinkedPair(t)
	forger := startPeer(t, newConfig(pair.network, 2))
	forger.Dial(0)
	forgerLink, inbound := receiveEvent(t, forger.ups).link, receiveEvent(t, pair.server.ups).link
	forged := newFrame(t, pair.network, 2, 3)
	forged.Bodies[0].Payload()[0] ^= 1
	forged.Bodies[0].Bytes()[len(forged.Bodies[0].Bytes())-1] ^= 1
	// The server's lock puts all three frames into one batch.
	pair.server.runLocked(func() {
		forger.SendFrame(forgerLink, forged)
		forger.SendFrame(forgerLink, newFrame(t, pair.network, 3, 0))
		pair.client.SendFrame(pair.clientLink, newFrame(t, pair.network, 1, 3))
	})
	if number := receiveEvent(t, pair.server.frames).Requests[0].OfferNumber; number != 1 {
		t.Errorf("got frame %d; expected 1", number)
	}
	if link := receiveEvent(t, pair.server.downs); link != inbound || len(pair.server.frames) > 0 {
		t.Errorf("link %d went down with %d further frames; expected link %d and none", link, len(pair.server.frames), inbound)
	}
	waitForCount(t, pair.server, LinksClosedInvalidFrame, 1)
}

// sendUntilCounted sends numbered frames until counter rises, and returns their count.
func sendUntilCounted(t *testing.T, pair linkedPair, counter Counter) (frameCount uint64) {
	t.Helper()
	bodies, initial := newFrame(t, pair.network, 0, 8).Bodies, pair.client.GetCounts()[counter]
	for ; pair.client.GetCounts()[counter] == initial; frameCount++ {
		if frameCount == 10_000 {
			t.Fatalf("%s did not rise", descriptions[counter][0])
		}
		pair.client.SendFrame(pair.clientLink, &wire.Frame{Requests: []wire.Request{{OfferNumber: frameCount}}, Bodies: bodies})
	}
	return frameCount
}

func TestBacklogKeepsOrder(t *testing.T) {
	pair := startLinkedPair(t)
	frameCount := sendUntilCounted(t, pair, LinkWritesDeferred)
	const extraCount = 100
	for number := range frameCount + extraCount {
		if number < extraCount {
			pair.client.SendFrame(pair.clientLink, newFrame(t, pair.network, frameCount+number, 1))
		}
		if got := receiveEvent(t, pair.server.frames).Requests[0].OfferNumber; got != number {
			t.Fatalf("got frame %d; expected %d", got, number)
		}
	}
}

func TestLinkIsReportedBlockedUntilItsReaderHasCaughtUp(t *testing.T) {
	pair := startLinkedPair(t)
	waitForBlocked := func(isExpected bool, step func()) {
		t.Helper()
		for deadline := time.Now().Add(10 * time.Second); pair.client.isBlocked.Load() != isExpected; time.Sleep(5 * time.Millisecond) {
			if step(); time.Now().After(deadline) {
				t.Fatalf("the link is not reported with isBlocked = %t", isExpected)
			}
		}
	}
	frameCount := uint64(0)
	waitForBlocked(true, func() {
		pair.client.SendFrame(pair.clientLink, newFrame(t, pair.network, frameCount, 8))
		frameCount++
	})
	for range frameCount {
		receiveEvent(t, pair.server.frames)
	}
	waitForBlocked(false, func() {})
}

func TestStalledReaderIsClosedWithoutBlockingTheSender(t *testing.T) {
	pair := startLinkedPair(t)
	sendUntilCounted(t, pair, LinksClosedBacklog)
	if link := receiveEvent(t, pair.client.downs); link != pair.clientLink {
		t.Errorf("link %d went down; expected %d", link, pair.clientLink)
	}
}

func TestInvalidFrameClosesLink(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"oversize":  binary.BigEndian.AppendUint32(nil, wire.MaxFrameSize+1),
		"malformed": {0, 0, 0, 3, 255, 255, 255},
	} {
		t.Run(name, func(t *testing.T) {
			pair := startLinkedPair(t)
			pair.client.runLocked(func() { _, _ = pair.client.findLink(pair.clientLink).session.Write(encoded) })
			receiveEvent(t, pair.server.downs)
			receiveEvent(t, pair.client.downs)
			waitForCount(t, pair.server, LinksClosedInvalidFrame, 1)
		})
	}
}

// newForeignConfigs returns configurations that member self's peers must refuse.
func newForeignConfigs(t *testing.T, network rostertest.Network, self roster.Index) map[string]Config {
	var members []roster.Member
	for index := range roster.Index(network.Roster.MemberCount()) {
		members = append(members, network.Roster.Member(index))
	}
	signRoster := func(operator keys.OperatorPrivate) *roster.Roster {
		signed, err := roster.Sign(operator, network.Roster.Header, members)
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	otherNetwork := signRoster(keys.NewOperatorPrivate([keys.Size]byte{1}))
	outsider := keys.NewMemberPrivate([keys.Size]byte{2})
	members = append(members, roster.Member{Keys: outsider.Public(), Address: members[nonRelay].Address, IsRelay: true})
	return map[string]Config{
		"wrong key":     {Roster: network.Roster, Self: self, Keys: network.Keys[3]},
		"other network": {Roster: otherNetwork, Self: self, Keys: network.Keys[self]},
		"non-member":    {Roster: signRoster(network.Operator), Self: nonRelay + 1, Keys: outsider, ListenAddress: members[self].Address},
	}
}

func TestForeignClientIsRefused(t *testing.T) {
	network := newNetwork(t)
	for name, config := range newForeignConfigs(t, network, 1) {
		t.Run(name, func(t *testing.T) {
			server := startPeer(t, newConfig(network, 0))
			identity, err := newLinkIdentity(config)
			if err != nil {
				t.Fatal(err)
			}
			identity.config.VerifyConnection = nil
			_ = tls.Client(dialRaw(t, "tcp", network.Roster.Member(0).Address), identity.config).Handshake()
			waitForCount(t, server, HandshakesDroppedNonMember, 1)
			if len(server.ups) != 0 {
				t.Error("link came up")
			}
		})
	}
}

func TestForeignServerIsRefused(t *testing.T) {
	network := newNetwork(t)
	configs := newForeignConfigs(t, network, 0)
	configs["other member"] = Config{Roster: network.Roster, Self: 2, Keys: network.Keys[2], ListenAddress: network.Roster.Member(0).Address}
	for name, config := range configs {
		t.Run(name, func(t *testing.T) {
			startPeer(t, config)
			client := startPeer(t, newConfig(network, 1))
			client.Dial(0)
			receiveEvent(t, client.dialFailures)
			waitForCount(t, client, HandshakesDroppedNonMember, 1)
		})
	}
}

func TestOtherProtocolIsRefused(t *testing.T) {
	network := newNetwork(t)
	server, member := startPeer(t, newConfig(network, 0)), startPeer(t, newConfig(network, 1))
	for index, protocols := range [][]string{nil, {"treecast/0"}} {
		config := member.identity.config.Clone()
		config.NextProtos, config.VerifyConnection = protocols, nil
		_ = tls.Client(dialRaw(t, "tcp", network.Roster.Member(0).Address), config).Handshake()
		waitForCount(t, server, HandshakesFailed, uint64(index+1))
	}
}

func TestEveryFailedDialIsReported(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	silent, err := net.Listen("tcp", network.Roster.Member(2).Address.String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = silent.Close() }()
	client := startPeer(t, newConfig(network, 1))
	for _, peer := range []roster.Index{0, 2, nonRelay, nonRelay + 1} {
		client.Dial(peer)
		if failed := receiveEvent(t, client.dialFailures); failed != peer {
			t.Errorf("dial of %d failed; expected %d", failed, peer)
		}
	}
}

func TestIdleConnectionsDoNotKeepMembersOut(t *testing.T) {
	t.Parallel()
	network := newNetwork(t)
	server, client := startPeer(t, newConfig(network, 0)), startPeer(t, newConfig(network, nonRelay))
	const idleCount = maxHandshakeCount + 10
	for range idleCount {
		dialRaw(t, "tcp", network.Roster.Member(0).Address)
	}
	client.Dial(0)
	if up := receiveEvent(t, server.ups); up.peer != nonRelay {
		t.Errorf("got a link from %d; expected %d", up.peer, nonRelay)
	}
	waitForCount(t, server, HandshakesDroppedOverLimit, idleCount+1-maxHandshakeCount)
	waitForCount(t, server, HandshakesFailed, idleCount)
	client.SendFrame(receiveEvent(t, client.ups).link, newFrame(t, network, 9, 0))
	if number := receiveEvent(t, server.frames).Requests[0].OfferNumber; number != 9 {
		t.Errorf("got frame %d after the handshake timeout; expected 9", number)
	}
}

func FuzzSplitFrames(f *testing.F) {
	network := rostertest.NewNetwork(f, 4, nil)
	encoded := wire.AppendFrame(nil, newFrame(f, network, 1, 1))
	f.Add(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
	f.Add([]byte{255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		var consumed []byte
		remaining, err := splitFrames(network.Roster.NetworkID(), input, func(frame *wire.Frame) {
			encoded := wire.AppendFrame(nil, frame)
			consumed = append(binary.BigEndian.AppendUint32(consumed, uint32(len(encoded))), encoded...)
		})
		if !bytes.HasPrefix(input, consumed) || err == nil && !bytes.Equal(input[len(consumed):], remaining) {
			t.Fatalf("the frames and the %d remaining bytes differ from the input", len(remaining))
		}
	})
}
