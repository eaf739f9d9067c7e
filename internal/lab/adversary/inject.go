package adversary

import (
	"cmp"
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// injectionFactor times max_broadcast_rate is the rate of one injector.
const injectionFactor = 4

// injector is a member that floods the network with validly signed messages of the
// largest size, once per round. It skips admission and relay trees. It offers each message to one
// neighbor only, so that all of its upload carries new messages, and no two pools have the same.
type injector struct {
	*forger
	// injectMessages sends the messages of one round.
	injectMessages func(round uint64, count int, actions *node.Actions)
	nextRound      uint64
}

// newInjection returns the constructor of a behavior in which the first
// adversary.count colluders inject, and the others drop.
func newInjection(configure func(*injector) Behavior) func(*Colluder) Behavior {
	return func(colluder *Colluder) Behavior {
		if colluder.countEarlierColluders() >= cmp.Or(colluder.Adversary.Settings.Count, 1) {
			return newDropper(colluder)
		}
		return configure(&injector{forger: newForger(colluder).(*forger)})
	}
}

func (colluder *Colluder) countEarlierColluders() (count int) {
	for _, isColluder := range colluder.Adversary.IsColluder[:colluder.Node.Self] {
		if isColluder {
			count++
		}
	}
	return count
}

// RewriteActions acts when the core emits cover, which gives the network's round.
func (behavior *injector) RewriteActions(_ clock.Local, actions *node.Actions) {
	index := slices.IndexFunc(actions.Packets, isOwnCell)
	if index < 0 || actions.Packets[index].Packet.Cell.Round < behavior.nextRound {
		return
	}
	round, parameters := actions.Packets[index].Packet.Cell.Round, behavior.colluder.Node.Roster.Parameters
	rate := injectionFactor * behavior.colluder.Adversary.Settings.Probability * float64(parameters.MaxBroadcastRate)
	behavior.nextRound = round + 1
	behavior.injectMessages(round, int(rate*roster.ToDuration(parameters.RoundMs).Seconds()), actions)
}

// offerMessages makes the injector offer messages from build.
func (behavior *injector) offerMessages(build func(message.Hour) *message.Message) *injector {
	behavior.injectMessages = func(round uint64, count int, actions *node.Actions) {
		hour, links := message.GetHour(behavior.schedule.GetRoundStart(round)), behavior.colluder.links
		for rank, index := range behavior.colluder.Random.Perm(len(links)) {
			bodies := make([]*message.Message, (count+rank)/len(links))
			for offset := range bodies {
				bodies[offset] = build(hour)
			}
			links[index].offerMessages(actions, bodies...)
		}
	}
	return behavior
}

func (behavior *injector) signOneShot(hour message.Hour) *message.Message {
	return behavior.signMessage(behavior.generateBytes(), message.Reference{}, hour)
}

func injectOneShots(behavior *injector) Behavior {
	return behavior.offerMessages(behavior.signOneShot)
}

func injectOrphans(behavior *injector) Behavior { return behavior.offerMessages(behavior.signOrphan) }

// injectTrees fills the limit per parent of each first hop in its group with cells, each
// with a message of its own.
func injectTrees(behavior *injector) Behavior {
	config, duties := behavior.colluder.Node, behavior.schedule
	cellsPerRelay := int(config.Roster.Parameters.TreesPerRound) * config.Roster.Parameters.Fanout[0]
	behavior.injectMessages = func(round uint64, count int, actions *node.Actions) {
		sampler := duties.NewSampler(behavior.colluder.Random, round, config.Self, nil)
		group, _ := duties.GetChildGroup(round, 1, config.Self)
		for index := range min(count, group.Size*cellsPerRelay) {
			firstHop := duties.GetPoolMember(round, 1, group.GetOffset(index%group.Size))
			if firstHop == config.Self {
				continue
			}
			content := behavior.signOneShot(message.GetHour(duties.GetRoundStart(round)))
			actions.Packets = append(actions.Packets, behavior.codec.BuildTree(behavior.source, round, config.Self, content,
				func(layer int, parent roster.Index) []roster.Index {
					if layer == 1 {
						return []roster.Index{firstHop}
					}
					return sampler.SampleChildren(layer, parent)
				})...)
		}
	}
	return behavior
}
