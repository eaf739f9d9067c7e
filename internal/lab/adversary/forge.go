package adversary

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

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
)

// forger follows the protocol, and once per adversary.delay_ms also
//   - continues an honest channel without its key, through a relay tree;
//   - signs two different successors in its own channel;
//   - signs adversary.count orphans whose predecessor does not exist.
//
// It appends the signed messages to its own log, from where its core announces them.
type forger struct {
	linkKeeper
	interval time.Duration
	dueAt    clock.Local
	source   *rand.ChaCha8
	schedule *schedule.Schedule
	codec    *onion.Codec

	key  message.ChannelKey
	last message.Reference
	// forgedRound is the latest round in which a forged tree replaced the cover.
	forgedRound uint64
}

func newForger(colluder *Colluder) Behavior {
	behavior := &forger{
		linkKeeper: linkKeeper{colluder: colluder, passedStreams: []wire.Stream{wire.StreamOrphan}},
		interval:   cmp.Or(colluder.Adversary.Settings.Delay.Duration(), defaultForgeInterval),
		source:     rand.NewChaCha8(deriveSeed("forger", colluder.Node.Seed)),
		schedule:   colluder.getSchedule(),
		codec:      onion.NewCodec(colluder.Node.Roster, colluder.Node.HeaderCipher),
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
		behavior.appendSignedMessages(behavior.schedule.GetRoundStart(round))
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
		logged, _ := log.ReadMessage(position - 1)
		if logged != nil && !scenario.IsColluderPayload(logged.Tag(), logged.Payload()) {
			return logged
		}
	}
	return nil
}

func (behavior *forger) appendSignedMessages(now clock.Network) {
	log, hour, predecessor := behavior.colluder.Node.Log, message.GetHour(now), behavior.last
	for range 2 {
		branch := behavior.signMessage(behavior.key, predecessor, hour)
		log.AppendMessage(branch, now)
		behavior.last = branch.Reference()
	}
	for range max(behavior.colluder.Adversary.Settings.Count, 1) {
		log.AppendMessage(behavior.signOrphan(hour), now)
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
