package gossip

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/core/uplink"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// At the fault bound, all 8 entry relays of a stripe are faulty with probability 0.35^8 = 2e-4. Offers then spread its messages.
	// A small network has fewer, because their duplicates would count. A large one has more, which saves hops.
	minEntryRelayCount, baseEntryRelayCount, maxEntryRelayCount = 3, 8, 32
	smallEntryRelayDivisor, largeEntryRelayDivisor              = 16, 600
	// gatherMargin is the time for a leaf to close its batch and to upload its copies. Each late one takes a further frame through the whole tree.
	gatherMargin = 45 * time.Millisecond
	// maxGatherDrift is how far network time moves between the arrivals of a round's copies.
	maxGatherDrift = 20 * time.Millisecond
	// A copy is omitted if it has not left maxReleaseDelay after its round's release.
	maxReleaseDelay = 300 * time.Millisecond
	// maxQueuedReleaseCount bounds the messages whose copies wait for the uplink.
	maxQueuedReleaseCount = 256
)

// listEntryRelays returns a public, uniform sample of the public relays. It is drawn by member index, so most roster updates keep it.
func listEntryRelays(members *roster.Roster, stripeIndex int) (relays []roster.Index) {
	count := max(
		min(max(members.PublicRelayCount()/smallEntryRelayDivisor, minEntryRelayCount), baseEntryRelayCount),
		min(members.PublicRelayCount()/largeEntryRelayDivisor, maxEntryRelayCount),
	)
	input := append(append([]byte("treecast entry relays"), members.Seed[:]...), byte(stripeIndex))
	for drawCount := uint32(0); len(relays) < count; drawCount++ {
		digest := sha256.Sum256(binary.BigEndian.AppendUint32(input, drawCount))
		drawn := roster.Index(binary.BigEndian.Uint32(digest[:]) % (1 << bits.Len(uint(members.MemberCount()))))
		if members.IsPublicRelay(drawn) && !slices.Contains(relays, drawn) {
			relays = append(relays, drawn)
		}
	}
	return relays
}

// queuedRelease is a message that has yet to be sent to some entry relays.
type queuedRelease struct {
	packet     *wire.Release
	recipients []roster.Index
	expiresAt  clock.Local
}

// gatheredMessage is one that this entry relay pushes at dueAt.
type gatheredMessage struct {
	wire.Push
	origin, dueAt clock.Local
}

// Release adds a message that ScreenReleases has passed, or one of this node's public channels,
// and sends it to the entry relays of its stripe if it is new. They push it with those of round.
func (gossip *Gossip) Release(now clock.Instant, round uint64, released *message.Message) {
	lastSerial, origin := gossip.Inbox.GetLastSerial(), gossip.getOrigin(now, round, maxReleaseDelay, gossip.getMaxReleaseLead())
	if gossip.isBusy() && origin != 0 {
		gossip.scheduleRoundSync(now.Local, origin)
	}
	if gossip.isDiskBehind() || gossip.Inbox.Add(now, released) != inbox.ResultAdded || len(gossip.stripes) == 0 {
		return
	}
	s := &gossip.stripes[gossip.getStripeIndex(released)]
	if s.arrival == noRoute || origin == 0 || gossip.isRosterOutdated || len(gossip.releases) == maxQueuedReleaseCount {
		return // It is offered at once.
	}
	for _, entry := range gossip.Inbox.ListEntries(lastSerial) {
		entry.ReleasedAt, entry.IsPushed = origin, s.isEntryRelay
	}
	if s.isEntryRelay {
		gossip.gatherMessage(now, wire.Push{Body: released, Round: round}, origin)
	}
	absence := gossip.Availability.GetActive(now.Network).Absence()
	recipients := slices.DeleteFunc(slices.Clone(s.entryRelays), func(relay roster.Index) bool { return relay == gossip.Self || absence.Contains(relay) })
	if len(recipients) > 0 {
		gossip.releases = append(gossip.releases, queuedRelease{&wire.Release{Round: round, Message: released.Bytes()}, recipients, origin.Add(maxReleaseDelay)})
		gossip.scheduleServe(now.Local)
	}
}

// getMaxReleaseLead allows for a public channel, whose messages arrive at any time and join the next round.
func (gossip *Gossip) getMaxReleaseLead() time.Duration {
	return gossip.timetable.RoundDuration() + gossip.getGuard()
}

// serveReleases sends the copies that the uplink has room for.
func (gossip *Gossip) serveReleases(now clock.Local) {
	gossip.releases = slices.DeleteFunc(gossip.releases, func(queued queuedRelease) bool { return now > queued.expiresAt })
	for len(gossip.releases) > 0 && gossip.Uplink.HasSpare(now) {
		next := &gossip.releases[0]
		packet := wire.Packet{Release: next.packet}
		gossip.Output.SendPacket(next.recipients[0], packet)
		gossip.Uplink.Spend(now, uplink.ClassNewTips, uplink.EstimateWireSize(packet))
		if next.recipients = next.recipients[1:]; len(next.recipients) == 0 {
			gossip.releases = slices.Delete(gossip.releases, 0, 1)
		}
	}
}

// HandleRelease takes a message of a stripe whose entry relay this node is. Any member may send one, as it may offer one.
func (gossip *Gossip) HandleRelease(now clock.Instant, release *wire.Release) {
	origin := gossip.getOrigin(now, release.Round, maxReleaseDelay+gossip.getGuard(), gossip.getMaxReleaseLead())
	if origin == 0 || len(gossip.stripes) == 0 || !gossip.environment.CanLink || gossip.isRosterOutdated || !gossip.takesPushes() {
		return
	}
	body, err := message.ParseTrusted(gossip.Roster.NetworkID(), bytes.Clone(release.Message))
	if err != nil || !gossip.stripes[gossip.getStripeIndex(body)].isEntryRelay {
		gossip.Counters.Increment(counter.PushUnneeded)
		return
	}
	// A twin must not postpone the message by naming the next round.
	index := slices.IndexFunc(gossip.gathered, func(waiting gatheredMessage) bool {
		return waiting.Round > release.Round && waiting.Body.ID() == body.ID()
	})
	if index >= 0 {
		body = gossip.gathered[index].Body
		gossip.gathered = slices.Delete(gossip.gathered, index, index+1)
	} else if body = gossip.receivePush(now, body, origin, message.Verify); body == nil {
		return
	}
	gossip.gatherMessage(now, wire.Push{Body: body, Round: release.Round}, origin)
}

func (gossip *Gossip) getGatherDelay() time.Duration { return gossip.getGuard() + gatherMargin }

func (gossip *Gossip) gatherMessage(now clock.Instant, pushed wire.Push, origin clock.Local) {
	delay := gossip.getGatherDelay() + gossip.timetable.GetSlotExtension(pushed.Round) + gossip.getStagger(pushed.Round, gossip.getStripeIndex(pushed.Body))
	dueAt := now.ToLocal(gossip.getReleaseTime(pushed.Round)).Add(delay)
	if dueAt < now.Local { // Each further frame passes through the whole tree, so late messages share one.
		dueAt = getNextMultiple(now.Local, dueAt, announceTickInterval)
	}
	gossip.gathered = append(gossip.gathered, gatheredMessage{pushed, origin, dueAt})
}

func (gossip *Gossip) getGatherEnd() clock.Local {
	dueAt := clock.Never
	for _, waiting := range gossip.gathered {
		dueAt = min(dueAt, waiting.dueAt)
	}
	return dueAt
}

// pushGathered also takes the messages that are due a moment later, because network time drifts between their arrivals.
func (gossip *Gossip) pushGathered(now clock.Local) {
	if now < gossip.getGatherEnd() {
		return
	}
	gossip.gathered = slices.DeleteFunc(gossip.gathered, func(waiting gatheredMessage) bool {
		isDue := waiting.dueAt <= now.Add(maxGatherDrift)
		if isDue {
			gossip.queuePush(now, waiting.Push, waiting.origin)
		}
		return isDue
	})
}
