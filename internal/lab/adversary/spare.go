package adversary

import (
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// selectionShare is the part of a window in which suspects are selected, if all are attacked. It
// reveals the most about the default window (docs/model.md).
const selectionShare = 0.3

// sparer attacks channels whose timer it knows: their windows open at adversary.start_s, and then once
// in each cycle of adversary.delay_ms. As a first hop, it drops only the cells of the suspects that
// gave a colluder one of the window's first cells. Failures are then rare, and each says more.
// It spares all but the likeliest suspects, which have adversary.probability of the posterior together.
type sparer struct {
	// Behavior has the other methods of covert.
	Behavior
	colluder *Colluder
	// start is adversary.start_s.
	start                       clock.Instant
	firstRound, cycleRoundCount uint64
}

func newSparer(colluder *Colluder, others Behavior) Behavior {
	adversary, duties, now := colluder.Adversary, colluder.getSchedule(), colluder.GetStatus(colluder.now).Time
	lead := adversary.Settings.Start.Duration() - adversary.GetScenarioTime(colluder.Node.Self, now.Local)
	start := clock.Instant{Local: now.Local.Add(lead), Network: now.Network.Add(lead)}
	cycleRoundCount := uint64(adversary.Settings.Delay.Duration() / duties.RoundDuration())
	return &sparer{
		Behavior: others, colluder: colluder, start: start,
		firstRound:      duties.GetRound(start.Network) + 1,
		cycleRoundCount: max(cycleRoundCount, uint64(colluder.Node.Roster.Parameters.MergeWindow)+settlingRoundCount+1),
	}
}

// settlingRoundCount rounds at the end of a cycle record nothing, so that the next
// cycle's selection does not depend on the order in which colluders run.
const settlingRoundCount = 2

// getCycle returns the cycle of round, and its offset in that cycle.
func (behavior *sparer) getCycle(round uint64) (cycle, offset uint64) {
	elapsedCount := round - min(round, behavior.firstRound)
	return elapsedCount / behavior.cycleRoundCount, elapsedCount % behavior.cycleRoundCount
}

func (behavior *sparer) AdmitPacket(now clock.Local, from roster.Index, packet wire.Packet) bool {
	isRootCell := packet.Cell != nil && packet.Cell.Layer == 1
	return (!isRootCell || !behavior.isDropped(from, packet.Cell.Round)) && behavior.Behavior.AdmitPacket(now, from, packet)
}

func (behavior *sparer) isDropped(sender roster.Index, round uint64) bool {
	adversary, parameters := behavior.colluder.Adversary, behavior.colluder.Node.Roster.Parameters
	cycle, offset := behavior.getCycle(round)
	if round < behavior.firstRound || offset >= uint64(parameters.MergeWindow) {
		return false
	}
	// With fewer suspects under attack, a longer selection causes as many failures.
	isEarly := (float64(offset)+0.5)*adversary.Settings.Probability < selectionShare*float64(parameters.MergeWindow)
	return adversary.suspects.selectCell(cycle, sender, isEarly, parameters)
}

func (behavior *sparer) RewriteReceivedFrame(now clock.Local, link *Link, frame *wire.Frame) *wire.Frame {
	round := behavior.colluder.getSchedule().GetRound(behavior.start.Network.Add(now.Sub(behavior.start.Local)))
	cycle, offset := behavior.getCycle(round)
	for _, body := range frame.ListBodies() {
		if body != nil && offset+settlingRoundCount < behavior.cycleRoundCount {
			behavior.colluder.Adversary.suspects.recordArrival(cycle, body.Tag(), body.Sequence())
		}
	}
	return behavior.Behavior.RewriteReceivedFrame(now, link, frame)
}
