package sim

import "treecast/internal/format/wire"

// IngressCause is a kind of byte that a peer receives.
type IngressCause uint8

// The causes. Every byte of ingress has exactly one.
const (
	IngressPayloads IngressCause = iota
	IngressEnvelopes
	IngressShortIDs
	IngressBitmaps
	IngressCheckpoints
	IngressDirectoryMessages
	// IngressOtherFrameParts are statuses, requests, the offers' hours, epochs and rosters.
	IngressOtherFrameParts
	// IngressLinkHeaders are the length prefix and the TLS, TCP and IP headers of frames.
	IngressLinkHeaders
	IngressAcknowledgments
	IngressHandshakes
	IngressCells
	// IngressOtherDatagrams are probes, heartbeats and packets that could not be restored.
	IngressOtherDatagrams
	IngressArchive
	IngressCauseCount
)

// String returns the name under which a cause is printed.
func (cause IngressCause) String() string {
	return [IngressCauseCount]string{
		"payloads", "envelopes", "short_ids", "bitmaps", "checkpoints", "directory_messages", "other_frame_parts",
		"link_headers", "acknowledgments", "handshakes", "cells", "other_datagrams", "archive",
	}[cause]
}

// countIngress attributes the bytes of an arrival to their causes.
func (peer *peer) countIngress(arrival *event) {
	if !peer.isMeasuring() {
		return
	}
	totals, size := &peer.traffic.IngressBytes, int(arrival.number)
	switch frame := arrival.frame; {
	case arrival.packet.Cell != nil:
		totals[IngressCells] += uint64(size)
	case arrival.kind.isDatagrams(), arrival.kind == eventProxyWrite:
		totals[IngressOtherDatagrams] += uint64(size)
	case isArchiveLink(arrival.link):
		totals[IngressArchive] += uint64(size)
	case frame == nil:
		totals[IngressHandshakes] += uint64(size)
	default:
		remainingSize := int(arrival.frameSize)
		totals[IngressLinkHeaders] += uint64(size - remainingSize)
		count := func(cause IngressCause, partSize int) {
			totals[cause] += uint64(partSize)
			remainingSize -= partSize
		}
		for _, body := range frame.ListBodies() {
			if body != nil {
				count(IngressPayloads, len(body.Payload()))
				count(IngressEnvelopes, len(body.Bytes())-len(body.Payload()))
			}
		}
		count(IngressShortIDs, 8*len(frame.Offers))
		for _, reply := range [...]*wire.CheckpointReply{frame.Heads, frame.Lists} {
			for index := 0; reply != nil && index < len(reply.Checkpoints); index++ {
				count(IngressCheckpoints, len(reply.Checkpoints[index].Bytes()))
			}
		}
		count(IngressDirectoryMessages, len(frame.DirectoryMessage))
		count(IngressBitmaps, len(frame.Bitmap))
		count(IngressOtherFrameParts, remainingSize)
	}
}
