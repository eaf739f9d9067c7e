package datagram

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

// cellSize needs 4 data fragments, and typicalCellSize 5.
const cellSize, typicalCellSize = 4700, 4800

var (
	startTime   = time.Unix(1_700_000_000, 0)
	sourceRoute = Route{Remote: netip.MustParseAddrPort("127.0.0.1:7")}
)

func newNetwork(t testing.TB, memberCount int, parityFragments uint32) rostertest.Network {
	return rostertest.NewNetwork(t, memberCount, func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.ParityFragments = parityFragments
	})
}

func newSealer(network rostertest.Network, self roster.Index) *Sealer {
	sealer, _ := NewEndpoint(network.Roster, self, network.Keys[self].Transport)
	return sealer
}

func newOpener(network rostertest.Network, self roster.Index) *Opener {
	_, opener := NewEndpoint(network.Roster, self, network.Keys[self].Transport)
	return opener
}

func newPacket(size int) []byte {
	packet := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(packet)
	return packet
}

// sealPacket returns the datagrams of a packet for member 0.
func sealPacket(t testing.TB, sealer *Sealer, packet []byte) [][]byte {
	t.Helper()
	datagrams, layout, err := sealer.Seal(0, packet)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(slices.Chunk(bytes.Clone(datagrams), layout.DatagramSize))
}

// openAll returns the packets that valid datagrams complete.
func openAll(t testing.TB, opener *Opener, now time.Time, datagrams [][]byte) (packets [][]byte) {
	t.Helper()
	for _, datagram := range datagrams {
		_, packet, err := opener.Open(now, sourceRoute, bytes.Clone(datagram))
		if err != nil {
			t.Fatal(err)
		}
		if packet != nil {
			packets = append(packets, packet)
		}
	}
	return packets
}

func TestLayoutIsMinimalAndFitsMTU(t *testing.T) {
	for size := 1; size <= wire.MaxPacketSize; size++ {
		layout := GetLayout(size, 2)
		padding := layout.DataCount*layout.getFragmentSize() - size
		if layout.DatagramSize > MaxSize || padding < 0 || padding >= layout.DataCount ||
			(layout.DataCount-1)*maxFragmentSize >= size || (layout.ParityCount == 0) != (layout.DataCount == 1) {
			t.Fatalf("size %d has layout %+v", size, layout)
		}
		if ipv6Size := 40 + 8 + layout.DatagramSize; ipv6Size > 1280 {
			t.Fatalf("size %d needs IPv6 packets of %d bytes; expected at most 1280", size, ipv6Size)
		}
	}
}

func TestReorderedDuplicatedAndLostDatagramsDeliverOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, parityFragments := range []uint32{0, 1, 8} {
		network := newNetwork(t, 4, parityFragments)
		sealer, opener := newSealer(network, 1), newOpener(network, 0)
		sizes := []int{1, maxFragmentSize, maxFragmentSize + 1, cellSize, wire.MaxPacketSize}
		for range 50 {
			sizes = append(sizes, 1+random.IntN(wire.MaxPacketSize))
		}
		for _, size := range sizes {
			packet := newPacket(size)
			all := sealPacket(t, sealer, packet)
			random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			kept := all[:GetLayout(size, 0).DataCount]
			packets := openAll(t, opener, startTime, slices.Concat(kept[1:], kept))
			if len(packets) != 1 || !bytes.Equal(packets[0], packet) {
				t.Fatalf("size %d, parity %d: got %d packets; expected the original once", size, parityFragments, len(packets))
			}
			if late := openAll(t, opener, startTime, all); len(late) != 0 {
				t.Fatalf("size %d, parity %d: late datagrams delivered the packet again", size, parityFragments)
			}
		}
	}
}

func TestEveryLossPatternUpToParityIsRepaired(t *testing.T) {
	const parityFragments = 3
	network := newNetwork(t, 4, parityFragments)
	sealer, opener, packet := newSealer(network, 1), newOpener(network, 0), newPacket(cellSize+1)
	for lossMask := range uint(1 << (4 + parityFragments)) {
		var kept, expected [][]byte
		for index, datagram := range sealPacket(t, sealer, packet) {
			if lossMask>>index&1 == 0 {
				kept = append(kept, datagram)
			}
		}
		if bits.OnesCount(lossMask) <= parityFragments {
			expected = [][]byte{packet}
		}
		if packets := openAll(t, opener, startTime, kept); !slices.EqualFunc(packets, expected, bytes.Equal) {
			t.Errorf("loss mask %07b: got %d packets; expected %d, intact", lossMask, len(packets), len(expected))
		}
	}
}

func TestEveryChangedBitIsRejected(t *testing.T) {
	network := newNetwork(t, 4, 1)
	opener := newOpener(network, 0)
	original := sealPacket(t, newSealer(network, 1), newPacket(25))[0]
	for bit := range 8 * len(original) {
		changed := bytes.Clone(original)
		changed[bit/8] ^= 1 << (bit % 8)
		if _, packet, err := opener.Open(startTime, sourceRoute, changed); err == nil || packet != nil {
			t.Fatalf("datagram with bit %d changed was accepted", bit)
		}
	}
	if from, packet, err := opener.Open(startTime, sourceRoute, original); from != 1 || packet == nil {
		t.Fatalf("original gave sender %d, error %v; expected a packet from 1", from, err)
	}
}

func TestPaddedDatagramHasTheLargestSizeAndOpensToItsPacket(t *testing.T) {
	network := newNetwork(t, 4, 1)
	for _, packet := range [][]byte{{0}, newPacket(34), newPacket(maxFragmentSize)} {
		padded, err := newSealer(network, 1).SealPadded(0, packet)
		if opened := openAll(t, newOpener(network, 0), startTime, [][]byte{padded}); err != nil || len(padded) != MaxSize ||
			len(opened) != 1 || !bytes.Equal(opened[0], packet) {
			t.Errorf("a packet of %d bytes has a datagram of %d, which opens to %x (error: %v)", len(packet), len(padded), opened, err)
		}
	}
}

func TestForeignDatagramsAreRejected(t *testing.T) {
	network, larger := newNetwork(t, 4, 1), newNetwork(t, 5, 1)
	otherNetwork := network
	var members []roster.Member
	for index := range roster.Index(4) {
		members = append(members, network.Roster.Member(index))
	}
	var err error
	if otherNetwork.Roster, err = roster.Sign(keys.NewOperatorPrivate([keys.Size]byte{1}), network.Roster.Header, members); err != nil {
		t.Fatal(err)
	}
	impostor, _ := NewEndpoint(network.Roster, 1, network.Keys[2].Transport)
	seal := func(sealer *Sealer) []byte { return sealPacket(t, sealer, newPacket(25))[0] }
	reflected := seal(newSealer(network, 1))
	reflected[3] = 0
	for name, test := range map[string]struct {
		receiver roster.Index
		datagram []byte
		expected error
	}{
		"other network":  {0, seal(newSealer(otherNetwork, 1)), ErrAuthentication},
		"non-member":     {0, seal(newSealer(larger, 4)), ErrUnknownMember},
		"wrong key":      {0, seal(impostor), ErrAuthentication},
		"other receiver": {2, seal(newSealer(network, 1)), ErrAuthentication},
		"reflected":      {1, reflected, ErrAuthentication},
		"other version":  {0, make([]byte, 100), ErrVersion},
		"too short":      {0, make([]byte, Overhead), ErrMalformed},
		"too long":       {0, make([]byte, MaxJumboSize+1), ErrMalformed},
	} {
		if _, _, err := newOpener(network, test.receiver).Open(startTime, sourceRoute, test.datagram); !errors.Is(err, test.expected) {
			t.Errorf("%s: got %v; expected %v", name, err, test.expected)
		}
	}
}

func TestWholePacketIsDeliveredOnce(t *testing.T) {
	network := newNetwork(t, 4, 1)
	sealer, opener := newSealer(network, 1), newOpener(network, 0)
	for _, size := range []int{1, maxFragmentSize, maxFragmentSize + 1, cellSize, MaxJumboSize - Overhead} {
		sealed, err := sealer.SealWhole(0, newPacket(size))
		if err != nil {
			t.Fatal(err)
		}
		if packets := openAll(t, opener, startTime, [][]byte{sealed, sealed}); len(packets) != 1 || !bytes.Equal(packets[0], newPacket(size)) {
			t.Errorf("size %d: got %d packets; expected the original once", size, len(packets))
		}
	}
	if _, err := sealer.SealWhole(0, newPacket(MaxJumboSize-Overhead+1)); err == nil {
		t.Error("a datagram above MaxJumboSize was sealed")
	}
	for _, sizeField := range []int{repairRequestSize, cellSize - 1, cellSize + 1} {
		sealed, _ := sealer.sealFragments(0, newPacket(cellSize), sizeField, getWholeLayout(cellSize))
		if _, _, err := opener.Open(startTime, sourceRoute, sealed); !errors.Is(err, ErrMalformed) {
			t.Errorf("the packet size %d for %d bytes gave %v; expected %v", sizeField, cellSize, err, ErrMalformed)
		}
	}
}

func TestSealRefusesInvalidInput(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, func(_ *roster.Parameters, members []roster.Member) {
		members[3].Keys.Transport = keys.TransportPublic{1}
	})
	sealer := newSealer(network, 1)
	for to, expected := range map[roster.Index]error{3: ErrLowOrderKey, 4: ErrUnknownMember} {
		if _, _, err := sealer.Seal(to, newPacket(25)); !errors.Is(err, expected) {
			t.Errorf("member %d: got %v; expected %v", to, err, expected)
		}
	}
	for _, size := range []int{0, wire.MaxPacketSize + 1} {
		if _, _, err := sealer.Seal(0, newPacket(size)); err == nil {
			t.Errorf("packet of %d bytes was sealed", size)
		}
	}
}

func TestKeyCacheKeepsKeysApart(t *testing.T) {
	network := newNetwork(t, 4, 1)
	opener := newOpener(network, 0)
	for _, sender := range []roster.Index{0, 1, 2, 1} {
		if from, packet, err := opener.Open(startTime, sourceRoute, sealPacket(t, newSealer(network, sender), newPacket(25))[0]); from != sender || packet == nil {
			t.Errorf("got sender %d, error %v; expected a packet from %d", from, err, sender)
		}
	}
}

func TestOnePeerCannotEvictAnother(t *testing.T) {
	network := newNetwork(t, 4, 1)
	opener, flooder := newOpener(network, 0), newSealer(network, 2)
	honest := sealPacket(t, newSealer(network, 1), newPacket(cellSize))
	openAll(t, opener, startTime, honest[:1])
	for range 100 {
		openAll(t, opener, startTime, sealPacket(t, flooder, newPacket(wire.MaxPacketSize))[:1])
	}
	if losses := opener.TakeLosses(); losses != (Losses{EvictedCount: 100 - maxPartialCountPerPeer}) {
		t.Errorf("got losses %+v", losses)
	}
	if len(openAll(t, opener, startTime, honest[1:4])) != 1 {
		t.Error("the honest peer's packet was evicted")
	}
}

func TestReassemblyIsBoundedAndTimesOut(t *testing.T) {
	const memberCount = 100
	network := newNetwork(t, memberCount, 1)
	opener := newOpener(network, 0)
	for sender := range roster.Index(memberCount) {
		openAll(t, opener, startTime, sealPacket(t, newSealer(network, sender), newPacket(wire.MaxPacketSize))[:1])
		if size := opener.reassembler.partialBytes; size > maxPartialBytes {
			t.Fatalf("partials hold %d bytes; expected at most %d", size, maxPartialBytes)
		}
	}
	sealer := newSealer(network, 1)
	for range 3 * deliveredGenerationSize {
		openAll(t, opener, startTime.Add(reassemblyTimeout+1), sealPacket(t, sealer, []byte{1}))
	}
	table, losses := opener.reassembler, opener.TakeLosses()
	if losses.EvictedCount == 0 || losses.EvictedCount+losses.TimedOutCount != memberCount || table.partialBytes != 0 || len(table.bySender) != 0 {
		t.Errorf("after the timeout: losses %+v, %d bytes, %d senders", losses, table.partialBytes, len(table.bySender))
	}
	if count := len(table.delivered.current) + len(table.delivered.previous); count > 2*deliveredGenerationSize {
		t.Errorf("%d delivered packets are remembered", count)
	}
}

// FuzzOpen checks that a changed datagram never yields a different packet.
func FuzzOpen(f *testing.F) {
	network, original := newNetwork(f, 4, 1), newPacket(25)
	f.Add(sealPacket(f, newSealer(network, 1), original)[0])
	opener := newOpener(network, 0)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if from, packet, _ := opener.Open(startTime, sourceRoute, bytes.Clone(datagram)); packet != nil && (from != 1 || !bytes.Equal(packet, original)) {
			t.Fatalf("forged packet %x from %d", packet, from)
		}
	})
}

// FuzzOpenAuthenticated plays a member that seals arbitrary fragment headers.
// Each 6 bytes of script are a packet ID, a fragment index, a packet size and a
// signed offset from the correct datagram size.
func FuzzOpenAuthenticated(f *testing.F) {
	network := newNetwork(f, 4, 2)
	f.Add([]byte{0, 0, 8, 0, 0, 0, 0, 3, 8, 0, 0, 0})
	f.Add([]byte{0, 0, 8, 0, 0, 0, 0, 9, 80, 0, 0, 0, 1, 0, 255, 255, 0, 0, 1, 9, 8, 0, 0, 0, 2, 0, 8, 0, 0, 1})
	sealer := newSealer(network, 1)
	aead, _ := sealer.keys.getCipher(0)
	opener := newOpener(network, 0)
	f.Fuzz(func(t *testing.T, script []byte) {
		opener.reassembler = newReassembler()
		isDelivered := map[byte]bool{}
		for ; len(script) >= 6; script = script[6:] {
			packetSize := int(binary.BigEndian.Uint16(script[2:]))
			plaintext := make([]byte, lengthSize+max(0, GetLayout(packetSize, 2).getFragmentSize()+int(int16(binary.BigEndian.Uint16(script[4:])))))
			copy(plaintext, script[2:4])
			header := []byte{0: wire.Version, 3: 1, nonceOffset: script[0], indexOffset: script[1]}
			_, packet, _ := opener.Open(startTime, sourceRoute, aead.Seal(bytes.Clone(header), header[nonceOffset:], plaintext, header[:nonceOffset]))
			if packet == nil {
				continue
			}
			if len(packet) != packetSize || packetSize > wire.MaxPacketSize || isDelivered[script[0]] {
				t.Fatalf("delivered %d bytes for packet size %d; repeated: %v", len(packet), packetSize, isDelivered[script[0]])
			}
			isDelivered[script[0]] = true
		}
	})
}

// BenchmarkCell alternates between two peers, so each cell needs another key.
func BenchmarkCell(b *testing.B) {
	network, packet := newNetwork(b, 4, 1), newPacket(typicalCellSize)
	b.Run("seal", func(b *testing.B) {
		sealer := newSealer(network, 1)
		for to := roster.Index(0); b.Loop(); to ^= 2 {
			if _, _, err := sealer.Seal(to, packet); err != nil {
				b.Fatal(err)
			}
		}
	})
	for lostCount, name := range []string{"open", "open_with_loss"} {
		b.Run(name, func(b *testing.B) {
			cells := [][][]byte{sealPacket(b, newSealer(network, 1), packet), sealPacket(b, newSealer(network, 2), packet)}
			opener, buffer := newOpener(network, 0), make([]byte, MaxSize)
			for index := 0; b.Loop(); index ^= 1 {
				clear(opener.reassembler.delivered.current)
				isIntact := false
				for _, datagram := range cells[index][lostCount:] {
					_, opened, _ := opener.Open(startTime, sourceRoute, buffer[:copy(buffer, datagram)])
					isIntact = isIntact || bytes.Equal(opened, packet)
				}
				if !isIntact {
					b.Fatal("cell was not restored")
				}
			}
		})
	}
	b.Run("derive_keys", func(b *testing.B) {
		cache := newSealer(network, 1).keys
		for b.Loop() {
			if _, err := cache.deriveKey(network.Roster.Member(0).Keys.Transport); err != nil {
				b.Fatal(err)
			}
		}
	})
}
