package transport

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const sizeProbeTimeout = time.Second

// sizeProbe sends each relay one ordinary probe, and one that is padded to the largest datagram.
// Only the polling loop uses it, apart from answers.
type sizeProbe struct {
	// unanswered are the relays that have not answered smallNonce.
	relays, unanswered     []roster.Index
	smallNonce, largeNonce uint64
	isSent                 bool
	// answers has true for an answer to largeNonce.
	answers chan bool
}

// ProbeDatagramSize returns how many of relays answer a small datagram, or 0 if any answers
// one of the largest size. One call may run concurrently with the other methods.
func (transport *Transport) ProbeDatagramSize(ctx context.Context, relays []roster.Index) (smallOnlyCount int) {
	for isLarge := range transport.runSizeProbe(ctx, relays, sizeProbeTimeout) {
		if isLarge {
			return 0
		}
		smallOnlyCount++
	}
	return smallOnlyCount
}

// MeasureRoundTrips returns, after timeout and in ascending order, the round-trip time of each
// of relays that has answered a datagram. It must not run concurrently with ProbeDatagramSize.
func (transport *Transport) MeasureRoundTrips(ctx context.Context, relays []roster.Index, timeout time.Duration) (roundTrips []time.Duration) {
	start := time.Now()
	for isLarge := range transport.runSizeProbe(ctx, relays, timeout) {
		if !isLarge {
			roundTrips = append(roundTrips, time.Since(start))
		}
	}
	return roundTrips
}

// runSizeProbe yields for each answer whether it is to the large datagram.
func (transport *Transport) runSizeProbe(ctx context.Context, relays []roster.Index, timeout time.Duration) iter.Seq[bool] {
	return func(yield func(bool) bool) {
		probe := &sizeProbe{
			relays: relays, unanswered: slices.Clone(relays), smallNonce: rand.Uint64(), largeNonce: rand.Uint64(),
			answers: make(chan bool, 2*len(relays)),
		}
		transport.packets.sizeProbe.Store(probe)
		defer transport.packets.sizeProbe.Store(nil)
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		for {
			select {
			case isLarge := <-probe.answers:
				if !yield(isLarge) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

func (socket *packetSocket) sendSizeProbe() {
	probe := socket.sizeProbe.Load()
	if probe == nil || probe.isSent {
		return
	}
	probe.isSent = true
	large := wire.AppendPacket(nil, wire.Packet{Probe: &wire.Probe{Nonce: probe.largeNonce}})
	for _, relay := range probe.relays {
		route := socket.findRoute(relay)
		if padded, err := socket.sealer.SealPadded(relay, large); err == nil && route.Remote.IsValid() {
			socket.writeDatagrams(padded, len(padded), route)
		}
		socket.sendPacket(relay, wire.Packet{Probe: &wire.Probe{Nonce: probe.smallNonce}})
	}
}

// recordSizeReply ignores the replies to the core's probes, as the core ignores these.
func (socket *packetSocket) recordSizeReply(from roster.Index, reply *wire.ProbeReply) {
	probe := socket.sizeProbe.Load()
	if probe == nil || reply == nil {
		return
	}
	if index := slices.Index(probe.unanswered, from); index >= 0 && reply.Nonce == probe.smallNonce {
		probe.unanswered = slices.Delete(probe.unanswered, index, index+1)
	} else if reply.Nonce != probe.largeNonce {
		return
	}
	select {
	case probe.answers <- reply.Nonce == probe.largeNonce:
	default:
	}
}
