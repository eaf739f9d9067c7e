package sim

import (
	"slices"
	"time"

	"treecast/internal/format/wire"
	"treecast/internal/host/transport"
)

const (
	// mtu is the largest IPv4 packet of a link. TCP options count toward the segment size.
	mtu = transport.MaxSegmentSize + 20 + 20
	// tcpOverhead is the IPv4 header and the TCP header with timestamps.
	tcpOverhead    = 20 + 32
	maxSegmentSize = mtu - tcpOverhead

	// standingQueueDelay is the longest queue that TCP builds in an uplink. The rest
	// waits in a backlog per link.
	standingQueueDelay = 50 * time.Millisecond
	// maxBacklogSize stands for a socket buffer and the daemon's own backlog. A
	// link that exceeds it is aborted.
	maxBacklogSize = 2 << 20

	// A retransmission timeout is a round trip plus minRetransmitDelay, or
	// synRetransmitDelay for the first two steps of a handshake. Each repeat doubles it.
	minRetransmitDelay = 200 * time.Millisecond
	synRetransmitDelay = time.Second
	maxRetransmitDelay = 120 * time.Second
)

// backlog holds the writes of one link that await the uplink.
type backlog struct {
	link   wire.LinkID
	writes []event
	// size is the bytes of writes, of which sentSize have entered the uplink.
	size, sentSize int
}

func divideUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// getAcknowledgmentSize returns the bytes that acknowledge size bytes on the
// wire: one header for every two segments.
func getAcknowledgmentSize(size int) int { return divideUp(size, 2*mtu) * tcpOverhead }

// write sends payloadSize bytes on a link. They arrive as the event written.
func (peer *peer) write(sender *link, written event, payloadSize int) {
	size := payloadSize + max(1, divideUp(payloadSize, maxSegmentSize))*tcpOverhead
	written.number = int32(size)
	if len(peer.backlogs) == 0 && peer.uplink.getDelay(peer.now, size) <= standingQueueDelay {
		peer.writeAtOnce(sender, written)
		return
	}
	index := slices.IndexFunc(peer.backlogs, func(queued *backlog) bool { return queued.link == written.link })
	if index < 0 {
		index, peer.backlogs = len(peer.backlogs), append(peer.backlogs, &backlog{link: written.link})
	}
	queued := peer.backlogs[index]
	queued.writes, queued.size = append(queued.writes, written), queued.size+size
	if queued.size > maxBacklogSize {
		peer.setTimer(peer.now, event{kind: eventLinkAbort, link: written.link})
	}
	if !peer.isAwaitingUplink {
		peer.serveBacklogs()
	}
}

func (peer *peer) writeAtOnce(sender *link, written event) {
	peer.transmit(sender, written, peer.uplink.enqueue(peer.now, int(written.number)))
}

// serveBacklogs fills the uplink to standingQueueDelay with one segment of each
// link in turn, and runs again when half of that has left.
func (peer *peer) serveBacklogs() {
	for len(peer.backlogs) > 0 && peer.uplink.getDelay(peer.now, 0) < standingQueueDelay {
		queued := peer.backlogs[0]
		peer.backlogs = slices.Delete(peer.backlogs, 0, 1)
		written := queued.writes[0]
		segmentSize := min(mtu, int(written.number)-queued.sentSize)
		departure := peer.uplink.enqueue(peer.now, segmentSize)
		if queued.sentSize += segmentSize; queued.sentSize == int(written.number) {
			queued.writes, queued.size, queued.sentSize = queued.writes[1:], queued.size-queued.sentSize, 0
			peer.transmit(peer.links.find(queued.link), written, departure)
		}
		if len(queued.writes) > 0 {
			peer.backlogs = append(peer.backlogs, queued)
		}
	}
	if peer.isAwaitingUplink = len(peer.backlogs) > 0; peer.isAwaitingUplink {
		peer.setTimer(peer.uplink.idleTime-standingQueueDelay/2, event{kind: eventUplinkReady})
	}
}

// transmit schedules the arrival of a write whose last byte leaves at departure.
func (peer *peer) transmit(sender *link, written event, departure time.Duration) {
	size, paths := int(written.number), &peer.simulation.paths
	peer.countBytes(&peer.traffic.StreamUploadBytes, size)
	peer.countBytes(&peer.traffic.IngressBytes[IngressAcknowledgments], getAcknowledgmentSize(size))

	roundTrip := 2 * sender.delay
	timeout := roundTrip + minRetransmitDelay
	if written.kind == eventHandshake && written.handshakeStep <= stepSYNACK {
		timeout = synRetransmitDelay
	}
	if departure >= sender.retransmitTime {
		// Without acknowledgments a connection stalls, so either direction stops it.
		openTime := max(paths.getOpenTime(peer.index, sender.remote, departure), paths.getOpenTime(sender.remote, peer.index, departure))
		sender.retransmitTime = getRetransmitTime(departure, openTime, timeout)
	}
	if sender.retransmitTime == never {
		return
	}
	at := max(departure, sender.retransmitTime) + peer.sampleRecoveryDelay(size, roundTrip, timeout) + sender.delay + peer.sampleJitter()
	sender.lastArrival = max(sender.lastArrival, at)
	written.to = sender.remote
	peer.postArrival(sender.lastArrival, written)
}

// getRetransmitTime returns the first transmission from openTime on, with exponential backoff.
func getRetransmitTime(departure, openTime, timeout time.Duration) time.Duration {
	if openTime == never {
		return never
	}
	for ; departure < openTime; timeout = min(2*timeout, maxRetransmitDelay) {
		departure += timeout
	}
	return departure
}

// sampleRecoveryDelay returns how long random loss delays a write of size bytes,
// and charges the retransmissions to the uplink. A later segment of the write
// reveals a loss after 1.25 round trips; a lost last segment or retransmission
// costs a timeout.
func (peer *peer) sampleRecoveryDelay(size int, roundTrip, timeout time.Duration) time.Duration {
	var longest time.Duration
	for remaining := size; remaining > 0; remaining -= mtu {
		var delay time.Duration
		for backoff := timeout; peer.sampleLoss(); {
			if delay == 0 && remaining > mtu {
				delay = roundTrip * 5 / 4
			} else {
				delay, backoff = delay+backoff, min(2*backoff, maxRetransmitDelay)
			}
			peer.sendControlBytes(min(remaining, mtu))
		}
		longest = max(longest, delay)
	}
	return longest
}

// sendControlBytes charges the uplink with bytes that cause no event.
func (peer *peer) sendControlBytes(size int) {
	peer.countBytes(&peer.traffic.StreamUploadBytes, size)
	if peer.uplink.hasCapacity(peer.now, size) {
		peer.uplink.enqueue(peer.now, size)
	}
}
