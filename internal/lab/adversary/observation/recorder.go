package observation

import (
	"bytes"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// clockRefreshInterval is how often a recorder reads its core's clock offset.
const clockRefreshInterval = time.Second

// recorder is a node.Core around one colluder. It sees the inputs before the
// colluder's behavior filters them, and the outputs that really leave.
type recorder struct {
	node.Core
	collector *Collector
	config    node.Config
	codec     *onion.Codec
	timetable schedule.Timetable
	peers     map[wire.LinkID]roster.Index
	delays    map[wire.LinkID]*linkDelay
	shortIDs  shortIDTable

	now            clock.Network
	clockOffset    time.Duration
	clockRefreshAt clock.Local
	// present belongs to presentRound.
	present      PeerSet
	presentRound uint64
	// extensions holds the slot extensions of the latest rounds, by their number modulo its length.
	extensions [64]time.Duration
}

// linkDelay is half of the round trip from a colluder's Hello to the Status that answers it.
type linkDelay struct {
	openedAt clock.Local
	oneWay   time.Duration
}

func (delay *linkDelay) measureOneWay(now clock.Local, received *wire.Frame) time.Duration {
	if delay.oneWay == 0 && received.Status != nil {
		delay.oneWay = now.Sub(delay.openedAt) / 2
	}
	return delay.oneWay
}

// WrapCore returns a recording wrapper around the core of a colluder, and any
// other core unchanged. It is safe for concurrent use.
func (collector *Collector) WrapCore(core node.Core, config node.Config) node.Core {
	if !collector.colluders.Contains(config.Self) {
		return core
	}
	collector.addRoster(config.Roster)
	if marker, isMarker := core.(Marker); isMarker && !collector.isStreaming {
		marker.SetMarkRecorder(func(number uint64, mark Mark) {
			collector.updateRound(number, func(round *Round) { round.Marks = append(round.Marks, mark) })
		})
	}
	created := &recorder{
		Core: core, collector: collector, config: config, codec: onion.NewCodec(config.Roster, config.HeaderCipher),
		timetable: schedule.NewTimetable(config.Roster.Parameters), peers: map[wire.LinkID]roster.Index{},
		shortIDs: newShortIDTable(), delays: map[wire.LinkID]*linkDelay{},
	}
	created.timetable.SetExtensionSource(func(roundStart clock.Network) time.Duration {
		return created.extensions[created.timetable.GetRound(roundStart)%uint64(len(created.extensions))]
	})
	return created
}

// recordContact advances the time and notes that peer is running.
func (recorder *recorder) recordContact(now clock.Local, peer roster.Index) {
	recorder.now = clock.Network(now).Add(recorder.clockOffset)
	if recorder.present == nil || recorder.timetable.GetRound(recorder.now) != recorder.presentRound || now >= recorder.clockRefreshAt {
		status := recorder.GetStatus(now)
		recorder.now, recorder.clockOffset = status.Time.Network, status.Time.Network.Sub(clock.Network(now))
		recorder.clockRefreshAt = now.Add(clockRefreshInterval)
		recorder.shortIDs.expire(now)
		if number := recorder.timetable.GetRound(recorder.now); recorder.present == nil || number != recorder.presentRound {
			recorder.extensions[number%uint64(len(recorder.extensions))] = status.SlotExtension
			recorder.collector.updateRound(number, func(round *Round) {
				recorder.present, recorder.presentRound = round.Present, number
				round.SlotExtensionMs = max(round.SlotExtensionMs, int32(status.SlotExtension.Milliseconds()))
			})
		}
	}
	recorder.present.Add(peer)
}

func (recorder *recorder) HandlePacket(now clock.Local, from roster.Index, packet wire.Packet) {
	recorder.recordContact(now, from)
	if packet.Cell != nil {
		recorder.recordCell(from, packet.Cell)
	} else if packet.Release != nil && !recorder.collector.colluders.Contains(from) {
		recorder.recordRelease(from, packet.Release)
	}
	recorder.Core.HandlePacket(now, from, packet)
}

func (recorder *recorder) recordCell(parent roster.Index, cell *wire.Cell) {
	peeled, err := recorder.codec.Peel(cell)
	if err != nil {
		return
	}
	received := Cell{
		Input: getDigest(cell.Body), Parent: parent, Relay: recorder.config.Self, Layer: cell.Layer,
		ReceivedMs: int32(recorder.now.Sub(recorder.timetable.GetRoundStart(cell.Round)).Milliseconds()),
	}
	if len(peeled.Children) > 0 {
		received.Output = getDigest(peeled.Children[0].Packet.Cell.Body)
	} else if len(peeled.Content) > 0 {
		content, err := message.Parse(recorder.config.Roster.NetworkID(), bytes.Clone(peeled.Content))
		if err != nil {
			return
		}
		received.Output = recorder.recordBody(content).Digest
	}
	recorder.collector.updateRound(cell.Round, func(round *Round) { round.Cells = append(round.Cells, received) })
	for _, child := range peeled.Children {
		recorder.recordHop(child, false)
	}
}

func (recorder *recorder) recordHop(child wire.AddressedPacket, isSent bool) {
	cell := child.Packet.Cell
	hop := Hop{
		Body: getDigest(cell.Body), Relay: recorder.config.Self, Child: child.To,
		Layer: cell.Layer, IsSent: isSent,
	}
	recorder.collector.updateRound(cell.Round, func(round *Round) { round.Hops = append(round.Hops, hop) })
}

func (recorder *recorder) recordBody(body *message.Message) *Message {
	seen := recorder.collector.addMessage(body, recorder.config.Roster.MemberCount())
	recorder.shortIDs.resolve(body.Fingerprint().Key(recorder.config.Log.Salt()).Short, seen)
	return seen
}

func (recorder *recorder) HandleLinkUp(now clock.Local, link wire.LinkID, peer roster.Index, isOutbound bool) {
	recorder.peers[link], recorder.delays[link] = peer, &linkDelay{openedAt: now}
	recorder.Core.HandleLinkUp(now, link, peer, isOutbound)
}

func (recorder *recorder) HandleLinkDown(now clock.Local, link wire.LinkID) {
	delete(recorder.peers, link)
	delete(recorder.delays, link)
	recorder.Core.HandleLinkDown(now, link)
}

func (recorder *recorder) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	if peer, isOpen := recorder.peers[link]; isOpen {
		recorder.recordContact(now, peer)
		for _, body := range frame.ListBodies() {
			if body != nil {
				recorder.recordBody(body)
			}
		}
		if !recorder.collector.colluders.Contains(peer) {
			sentAt := recorder.now.Add(-recorder.delays[link].measureOneWay(now, frame))
			for _, offer := range frame.Offers {
				recorder.shortIDs.addAnnouncement(offer.Short, announcement{peer, sentAt})
			}
			for _, pushed := range frame.Pushes {
				seen := recorder.recordBody(pushed.Body)
				seen.addAnnouncement(peer, seen.ToMs(sentAt))
			}
		}
	}
	recorder.Core.HandleFrame(now, link, frame)
}

// recordRelease takes what an entry relay sees. It dates the announcement of leaf at its round's release, which removes the
// errors of the clocks and the queues.
func (recorder *recorder) recordRelease(leaf roster.Index, release *wire.Release) {
	if body, err := message.ParseTrusted(recorder.config.Roster.NetworkID(), bytes.Clone(release.Message)); err == nil {
		releasedAt := recorder.timetable.GetSlot(release.Round, recorder.config.Roster.Parameters.Fanout.LayerCount()).End
		seen := recorder.recordBody(body)
		seen.addAnnouncement(leaf, seen.ToMs(min(releasedAt, recorder.now)))
	}
}

// recordRequester takes the bodies with which the colluder answers peer.
func (recorder *recorder) recordRequester(peer roster.Index, bodies []*message.Message) {
	for _, body := range bodies {
		if body != nil && !recorder.collector.colluders.Contains(peer) {
			recorder.collector.addMessage(body, recorder.config.Roster.MemberCount()).addRequester(peer)
		}
	}
}

// recordBitmap notes a whole bitmap that leaves after the last round before its activation has begun.
func (recorder *recorder) recordBitmap(peer roster.Index, encoded []byte) {
	bitmap, err := availability.ParseUnverified(encoded)
	if err != nil || recorder.timetable.GetRound(bitmap.GetActivation()-1) != recorder.presentRound {
		return
	}
	recorder.collector.updateRound(recorder.presentRound+1, func(round *Round) {
		if round.Early == nil {
			round.Early = make(PeerSet, len(round.Present))
		}
		if round.Early.Add(peer); bytes.Compare(bitmap.Absence(), round.Absence) > 0 {
			round.Absence, round.EarlyExtensionMs = bitmap.Absence(), int32(bitmap.SlotExtension().Milliseconds())
		}
	})
}

func (recorder *recorder) TakeActions() node.Actions {
	actions := recorder.Core.TakeActions()
	if actions.Roster != nil {
		recorder.collector.addRoster(actions.Roster)
	}
	for _, outgoing := range actions.Packets {
		if cell := outgoing.Packet.Cell; cell != nil && cell.Layer > 1 {
			recorder.recordHop(outgoing, true)
		}
	}
	for _, outgoing := range actions.Frames {
		recorder.recordRequester(recorder.peers[outgoing.Link], outgoing.Frame.Bodies)
		// The core's own bitmaps share their frame with a Status, or are deltas.
		if outgoing.Frame.Bitmap != nil && outgoing.Frame.Status == nil {
			recorder.recordBitmap(recorder.peers[outgoing.Link], outgoing.Frame.Bitmap)
		}
	}
	for _, link := range actions.Closes {
		delete(recorder.peers, link)
		delete(recorder.delays, link)
	}
	return actions
}
