package adversary

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/wire"
	"treecast/internal/lab/scenario"
)

const (
	defaultForgeInterval = 10 * time.Second
	// victimSearchCount bounds the log entries searched for an honest message.
	victimSearchCount = 256
	maxReplayedCount  = 32
)

// forger follows the protocol, and once per adversary.delay_ms also
//   - continues an honest channel without its key, through a relay tree;
//   - signs two different successors in its own channel;
//   - signs adversary.count orphans whose predecessor does not exist;
//   - replays honest messages that it has kept from its earlier turns.
type forger struct {
	Honest
	colluder *Colluder
	interval time.Duration
	dueAt    clock.Local
	source   *rand.ChaCha8
	schedule *schedule.Schedule
	codec    *onion.Codec

	key  message.ChannelKey
	last message.Reference
	// forgedRound is the latest round in which a forged tree replaced the cover.
	forgedRound uint64
	// replayed holds the first honest messages of the log, which has been read up to replayCursor.
	replayed     []*message.Message
	replayCursor inbox.Position
}

func newForger(colluder *Colluder) Behavior {
	behavior := &forger{
		colluder: colluder,
		interval: cmp.Or(colluder.Adversary.Settings.Delay.Duration(), defaultForgeInterval),
		source:   rand.NewChaCha8(deriveSeed("forger", colluder.Node.Seed)),
		schedule: colluder.getSchedule(),
		codec:    onion.NewCodec(colluder.Node.Roster, colluder.Node.HeaderCipher),
	}
	behavior.dueAt = colluder.now.Add(time.Duration(colluder.Random.Float64() * float64(behavior.interval)))
	behavior.key = behavior.generateBytes()
	return behavior
}

func isOwnCell(outgoing wire.AddressedPacket) bool {
	return outgoing.Packet.Cell != nil && !IsForwardedCell(outgoing)
}

// RewriteActions acts when the core emits cover, which gives the network's round.
func (behavior *forger) RewriteActions(now clock.Local, actions *node.Actions) {
	var forgedTree []wire.AddressedPacket
	if index := slices.IndexFunc(actions.Packets, isOwnCell); index >= 0 && now >= behavior.dueAt {
		behavior.dueAt = behavior.dueAt.Add(behavior.interval)
		round := actions.Packets[index].Packet.Cell.Round
		if forgedTree = behavior.buildForgedTree(round); forgedTree != nil {
			behavior.forgedRound = round
		}
		behavior.offerSignedMessages(message.GetHour(behavior.schedule.GetRoundStart(round)), actions)
		behavior.replayMessages(actions)
	}
	// With the cover as well, the first hops could drop the forged tree as over the limit.
	actions.Packets = append(slices.DeleteFunc(actions.Packets, func(outgoing wire.AddressedPacket) bool {
		return isOwnCell(outgoing) && outgoing.Packet.Cell.Round == behavior.forgedRound
	}), forgedTree...)
}

// buildForgedTree returns a tree with a successor of the latest honest message, or
// nil if there is none.
func (behavior *forger) buildForgedTree(round uint64) []wire.AddressedPacket {
	config, victim := behavior.colluder.Node, behavior.findVictim()
	if victim == nil {
		return nil
	}
	signed := behavior.signMessage(behavior.key, victim.Reference(), victim.Hour())
	forged := mustBeValid(message.ParseTrusted(config.Roster.NetworkID(), bytes.Replace(signed.Bytes(), signed.PublicKey(), victim.PublicKey(), 1)))
	sampler := behavior.schedule.NewSampler(behavior.colluder.Random, round, config.Self, nil)
	return behavior.codec.BuildTree(behavior.source, round, config.Self, forged, sampler.SampleChildren)
}

func (behavior *forger) findVictim() *message.Message {
	log := behavior.colluder.Node.Log
	for position := log.End(); position > log.Start() && log.End()-position < victimSearchCount; position-- {
		if logged := readHonestMessage(log, position-1); logged != nil {
			return logged
		}
	}
	return nil
}

// readHonestMessage returns nil for any other entry.
func readHonestMessage(log inbox.Log, position inbox.Position) *message.Message {
	if logged, _ := log.ReadMessage(position); logged != nil && !scenario.IsColluderPayload(logged.Tag(), logged.Payload()) {
		return logged
	}
	return nil
}

// offerSignedMessages gives each branch of the fork to half of the neighbors.
func (behavior *forger) offerSignedMessages(hour message.Hour, actions *node.Actions) {
	branches := []*message.Message{behavior.signMessage(behavior.key, behavior.last, hour), behavior.signMessage(behavior.key, behavior.last, hour)}
	behavior.last = branches[1].Reference()
	for index, link := range behavior.colluder.links {
		link.offerMessages(actions, branches[index%2])
	}
	for range max(behavior.colluder.Adversary.Settings.Count, 1) {
		behavior.colluder.offerToAll(actions, behavior.signOrphan(hour))
	}
}

// replayMessages offers the oldest messages, which are the first to lie in a neighbor's gap.
func (behavior *forger) replayMessages(actions *node.Actions) {
	behavior.colluder.offerToAll(actions, behavior.replayed...)
	for log := behavior.colluder.Node.Log; behavior.replayCursor < log.End() && len(behavior.replayed) < maxReplayedCount; behavior.replayCursor++ {
		if logged := readHonestMessage(log, behavior.replayCursor); logged != nil {
			behavior.replayed = append(behavior.replayed, logged)
		}
	}
}

// signOrphan returns a message whose predecessor does not exist.
func (behavior *forger) signOrphan(hour message.Hour) *message.Message {
	missing := message.Reference{Sequence: 1, Hour: hour, Digest: behavior.generateBytes()}
	return behavior.signMessage(behavior.generateBytes(), missing, hour)
}

// signMessage returns a message of the largest size that differs from all others. Every
// second one says that its predecessor is final.
func (behavior *forger) signMessage(key message.ChannelKey, predecessor message.Reference, hour message.Hour) *message.Message {
	network, tag := behavior.colluder.Node.Roster.NetworkID(), message.Tag{}
	if predecessor.Sequence > 0 {
		tag = mustBeValid(message.Sign(network, key, predecessor, hour, []byte{0})).Tag()
	}
	payload := scenario.BuildColluderPayload(tag, behavior.colluder.Random.Uint64())
	finalSequence := predecessor.Sequence * behavior.colluder.Random.Uint32N(2)
	return mustBeValid(message.SignWithFinalSequence(network, key, predecessor, finalSequence, hour, payload))
}

func (behavior *forger) generateBytes() (generated [32]byte) {
	_, _ = behavior.source.Read(generated[:]) // ChaCha8.Read never fails
	return generated
}

// mustBeValid unwraps a message whose fields are within their limits by construction.
func mustBeValid(built *message.Message, err error) *message.Message {
	if err != nil {
		panic(err)
	}
	return built
}
