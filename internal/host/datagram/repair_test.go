package datagram

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/roster"
)

// takeRepairs returns copies of the datagrams that SendRepairs sends.
func takeRepairs(opener *Opener, now time.Time) (datagrams [][]byte, maxWait time.Duration) {
	maxWait = opener.SendRepairs(now, func(repair Repair) { datagrams = append(datagrams, bytes.Clone(repair.Datagram)) })
	return datagrams, maxWait
}

func TestRepairRestoresAPacketThatLostMoreThanItsParity(t *testing.T) {
	for parityFragments := range 3 {
		network, packet := newNetwork(t, 4, uint32(parityFragments)), newPacket(cellSize)
		parent, child := newOpener(network, 1), newOpener(network, 0)
		for missingCount := range 4 {
			datagrams := sealPacket(t, parent.sealer, packet)
			packets := openAll(t, child, startTime, datagrams[parityFragments+missingCount:])
			if early, wait := takeRepairs(child, startTime.Add(RepairDelay-1)); len(early) > 0 || (wait == 1) != (missingCount > 0) {
				t.Fatalf("%d requests before RepairDelay, and a wait of %v", len(early), wait)
			}
			requests, _ := takeRepairs(child, startTime.Add(RepairDelay))
			if repeated, _ := takeRepairs(child, startTime.Add(time.Minute)); len(requests) != min(missingCount, 1)*RepairRequestCount || len(repeated) > 0 {
				t.Fatalf("%d missing fragments caused %d and then %d requests", missingCount, len(requests), len(repeated))
			}
			// The first request is lost, and the network duplicates the other.
			requests = requests[len(requests)/2:]
			openAll(t, parent, startTime, slices.Repeat(requests, 2))
			resent, _ := takeRepairs(parent, startTime)
			if packets = append(packets, openAll(t, child, startTime, resent)...); len(resent) != missingCount || len(packets) != 1 || !bytes.Equal(packets[0], packet) {
				t.Errorf("with %d parity and %d missing fragments, %d were resent and %d packets delivered", parityFragments, missingCount, len(resent), len(packets))
			}
		}
	}
}

func TestRepairRequestsAreBounded(t *testing.T) {
	network := newNetwork(t, 4, 1)
	parent := newOpener(network, 1)
	countResent := func(from roster.Index, sent [][]byte, indexes ...byte) int {
		content := append(bytes.Clone(sent[0][nonceOffset:indexOffset]), indexes...)
		request, _ := newSealer(network, from).sealFragments(1, content, repairRequestSize, getWholeLayout(len(content)))
		_, _, _ = parent.Open(startTime, sourceRoute, request)
		resent, _ := takeRepairs(parent, startTime)
		return len(resent)
	}
	sealCell := func() [][]byte { return sealPacket(t, parent.sealer, newPacket(cellSize)) }
	first, second, third := sealCell(), sealCell(), sealCell()
	counts := []int{countResent(2, first, 0), countResent(0, first), countResent(0, first, 5), countResent(0, first, 0, 1, 2, 3, 4), countResent(0, first, 0)}
	takeRepairs(parent, startTime.Add(sentTimeout))
	counts = append(counts, countResent(0, second, 0))
	takeRepairs(parent, startTime.Add(sentTimeout+1))
	counts = append(counts, countResent(0, third, 0))
	if expected := []int{0, 0, 0, 3, 0, 1, 0}; !slices.Equal(counts, expected) {
		t.Errorf("resent %v datagrams; expected %v", counts, expected)
	}
	for range 2 * maxSentBytes / cellSize {
		sealCell()
	}
	if sent := parent.sealer.sent; sent.byteCount > maxSentBytes || len(sent.packets) > maxSentBytes/cellSize {
		t.Errorf("%d packets of %d bytes in all are kept; expected at most %d bytes", len(sent.packets), sent.byteCount, maxSentBytes)
	}
}

func TestBufferOfAnExpiredPacketIsReused(t *testing.T) {
	parent := newOpener(newNetwork(t, 4, 1), 1)
	sealCell := func() *byte {
		datagrams, _, _ := parent.sealer.Seal(0, newPacket(cellSize))
		return &datagrams[0]
	}
	expired := sealCell()
	takeRepairs(parent, startTime)
	takeRepairs(parent, startTime.Add(sentTimeout+1))
	if buffers := []*byte{sealCell(), sealCell(), sealCell()}; buffers[0] == expired || buffers[1] != expired || buffers[2] == expired {
		t.Errorf("the next packets have the buffers %v; expected %v for only the second", buffers, expired)
	}
}

// FuzzRepairRequest plays a member that requests arbitrary fragments of a packet.
func FuzzRepairRequest(f *testing.F) {
	network := newNetwork(f, 4, 1)
	f.Add([]byte{0, 4}, uint8(packetIDSize))
	parent := newOpener(network, 1)
	f.Fuzz(func(t *testing.T, indexes []byte, idSize uint8) {
		sent := sealPacket(t, parent.sealer, newPacket(cellSize))
		_ = parent.sealer.sent.handleRequest(0, slices.Concat(sent[0][nonceOffset:][:min(idSize, packetIDSize)], indexes))
		resent, _ := takeRepairs(parent, startTime)
		for index, datagram := range resent {
			if index >= 3 || !slices.ContainsFunc(sent, func(original []byte) bool { return bytes.Equal(original, datagram) }) {
				t.Fatalf("resent datagram %d is beyond the limit, or not one of the packet's", index)
			}
		}
	})
}

// BenchmarkLossRecovery sends cells over a path with independent loss and a round trip
// of 30 to 160 ms, to nodes that poll every 50 ms. It reports the bytes per byte of the
// cell, with IP and UDP headers, and the cells that have not arrived after a time.
func BenchmarkLossRecovery(b *testing.B) {
	const pollInterval, headerSize = 50 * time.Millisecond, 28
	for _, design := range []struct {
		parityFragments uint32
		isRepairing     bool
	}{{1, false}, {0, true}, {1, true}} {
		for _, loss := range []float64{0, 0.005, 0.02, 0.05} {
			b.Run(fmt.Sprintf("parity=%d/repair=%t/loss=%g", design.parityFragments, design.isRepairing, loss), func(b *testing.B) {
				network, packet, random := newNetwork(b, 4, design.parityFragments), newPacket(typicalCellSize), rand.New(rand.NewPCG(1, 2))
				parent, child, now := newOpener(network, 1), newOpener(network, 0), startTime
				sampleDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
				var byteCount int
				transmit := func(to *Opener, datagrams [][]byte) (isDelivered bool) {
					for _, datagram := range datagrams {
						byteCount += headerSize + len(datagram)
					}
					packets := openAll(b, to, now, slices.DeleteFunc(datagrams, func([]byte) bool { return random.Float64() < loss }))
					if len(packets) > 0 && !bytes.Equal(packets[0], packet) {
						b.Fatal("the cell changed")
					}
					return len(packets) > 0
				}
				lateCounts := map[time.Duration]int{150 * time.Millisecond: 0, 250 * time.Millisecond: 0, 350 * time.Millisecond: 0}
				for b.Loop() {
					now = now.Add(reassemblyTimeout)
					takeRepairs(parent, now)
					delay := 15*time.Millisecond + sampleDuration(65*time.Millisecond)
					arrival, isDelivered := delay, transmit(child, sealPacket(b, parent.sealer, packet))
					if !isDelivered && design.isRepairing {
						requests, _ := takeRepairs(child, now.Add(RepairDelay))
						transmit(parent, requests)
						resent, _ := takeRepairs(parent, now)
						arrival, isDelivered = 3*delay+RepairDelay+sampleDuration(pollInterval)+sampleDuration(pollInterval), transmit(child, resent)
					}
					for deadline := range lateCounts {
						if !isDelivered || arrival > deadline {
							lateCounts[deadline]++
						}
					}
				}
				b.ReportMetric(float64(byteCount)/float64(b.N*typicalCellSize), "bytes/byte")
				for deadline, count := range lateCounts {
					b.ReportMetric(100*float64(count)/float64(b.N), fmt.Sprintf("lost-%%-at-%v", deadline))
				}
			})
		}
	}
}
