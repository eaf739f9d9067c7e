package transport

import "sync/atomic"

// Counter is a kind of counted quantity. None depends on whether the node itself
// broadcasts.
type Counter uint8

// The counters. Describe explains each.
const (
	DatagramsSent Counter = iota
	DatagramBytesSent
	DatagramsReceived
	DatagramBytesReceived
	DatagramsDroppedMalformed
	DatagramsDroppedVersion
	DatagramsDroppedNonMember
	DatagramsDroppedUnauthenticated
	DatagramsDroppedUnsent
	DatagramsResent
	RepairRequestsSent
	RootCellsSent
	PortsChanged
	PacketsDroppedIncomplete
	PacketsDroppedEvicted
	PacketsDroppedMalformed
	PacketsDroppedUnroutable
	FramesSent
	FramesReceived
	LinkBytesSent
	LinkBytesReceived
	LinkWritesDeferred
	DialsFailed
	HandshakesFailed
	HandshakesDroppedNonMember
	HandshakesDroppedOverLimit
	LinksClosedInvalidFrame
	LinksClosedBacklog
	CounterCount
)

var descriptions = [CounterCount][2]string{
	DatagramsSent:                   {"datagrams_sent", "Datagrams sent, parity included."},
	DatagramBytesSent:               {"datagram_bytes_sent", "UDP payload bytes sent."},
	DatagramsReceived:               {"datagrams_received", "Datagrams received, valid or not."},
	DatagramBytesReceived:           {"datagram_bytes_received", "UDP payload bytes received."},
	DatagramsDroppedMalformed:       {"datagrams_dropped_malformed", "Datagrams with an invalid size or fragment index."},
	DatagramsDroppedVersion:         {"datagrams_dropped_version", "Datagrams of another protocol version."},
	DatagramsDroppedNonMember:       {"datagrams_dropped_non_member", "Datagrams whose sender index is not in the roster."},
	DatagramsDroppedUnauthenticated: {"datagrams_dropped_unauthenticated", "Datagrams that failed authentication."},
	DatagramsDroppedUnsent:          {"datagrams_dropped_unsent", "Datagrams that the kernel refused, such as with a full send buffer."},
	DatagramsResent:                 {"datagrams_resent", "Datagrams sent again on a repair request."},
	RepairRequestsSent:              {"repair_requests_sent", "Requests for the missing datagrams of a packet."},
	RootCellsSent:                   {"root_cells_sent", "Cells sent to the first layer of a tree, cover and path probes included."},
	PortsChanged:                    {"ports_changed", "Changes of the ephemeral UDP port, after the flows of the old one had failed."},
	PacketsDroppedIncomplete:        {"packets_dropped_incomplete", "Packets that lost more datagrams than parity and repair made up for."},
	PacketsDroppedEvicted:           {"packets_dropped_evicted", "Incomplete packets discarded at a reassembly limit."},
	PacketsDroppedMalformed:         {"packets_dropped_malformed", "Authenticated packets that could not be parsed."},
	PacketsDroppedUnroutable:        {"packets_dropped_unroutable", "Packets for a member without a known address or a usable key."},
	FramesSent:                      {"frames_sent", "Frames sent on gossip links."},
	FramesReceived:                  {"frames_received", "Valid frames received on gossip links."},
	LinkBytesSent:                   {"link_bytes_sent", "TCP payload bytes sent, TLS included."},
	LinkBytesReceived:               {"link_bytes_received", "TCP payload bytes received, TLS included."},
	LinkWritesDeferred:              {"link_writes_deferred", "Link writes queued because the socket was full."},
	DialsFailed:                     {"dials_failed", "Outbound links that could not be established."},
	HandshakesFailed:                {"handshakes_failed", "TLS handshakes that failed for any reason, in either direction."},
	HandshakesDroppedNonMember:      {"handshakes_dropped_non_member", "Failed handshakes whose certificate did not match the roster."},
	HandshakesDroppedOverLimit:      {"handshakes_dropped_over_limit", "Inbound handshakes aborted at the concurrency limit."},
	LinksClosedInvalidFrame:         {"links_closed_invalid_frame", "Links closed for a frame that was oversize, malformed or wrongly signed."},
	LinksClosedBacklog:              {"links_closed_backlog", "Links closed because their unsent bytes exceeded the limit."},
}

// Describe returns the counter's metric name and a sentence that explains it.
func (counter Counter) Describe() (name, help string) {
	return descriptions[counter][0], descriptions[counter][1]
}

// Counts holds one value per Counter.
type Counts [CounterCount]uint64

type counters [CounterCount]atomic.Uint64

func (set *counters) add(counter Counter, amount int) { set[counter].Add(uint64(amount)) }

func (set *counters) load() (counts Counts) {
	for counter := range set {
		counts[counter] = set[counter].Load()
	}
	return counts
}
