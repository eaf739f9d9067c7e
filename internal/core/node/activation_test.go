package node_test

import (
	"testing"
	"time"

	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

func TestUnconfirmedStepActivatesNoRosterEarly(t *testing.T) {
	const step = time.Hour
	core := newProbingNode(t)
	core.answerProbes(time.Minute, 0)
	first := core.network.Roster
	next := rostertest.SignUpdate(t, core.network.Operator, first, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.ActivationRound = schedule.New(first).GetRound(clock.Network(core.now.Add(step / 2)))
		return members
	})
	if err := core.HandleRoster(core.now, next, onion.NewHeaderCipher(next, core.network.Keys[0].Onion)); err != nil {
		t.Fatal(err)
	}
	// A third of the replies confirm the wrong step.
	core.HandleWallClockStep(core.now, step)
	replyCount := 0
	for end := core.now.Add(time.Minute); core.now < end; core.now = core.now.Add(100 * time.Millisecond) {
		core.Tick(core.now)
		for _, sent := range core.TakeActions().Packets {
			if probe, reported := sent.Packet.Probe, core.now; probe != nil {
				if replyCount++; replyCount%3 == 0 {
					reported = reported.Add(step)
				}
				reply := &wire.ProbeReply{Nonce: probe.Nonce, Time: clock.Instant{Local: reported, Network: clock.Network(reported)}}
				core.HandlePacket(core.now, sent.To, wire.Packet{ProbeReply: reply})
			}
		}
	}
	if status := core.GetStatus(core.now); status.RosterSerial != first.Serial {
		t.Errorf("roster %d is in force %v early", status.RosterSerial, next.GetActivation().Sub(status.Time.Network))
	}
}

func TestActivationByTheLocalClockIsConfirmedOrUndonePromptly(t *testing.T) {
	for offset, isRestartExpected := range map[time.Duration]bool{0: false, -time.Hour: true} {
		core := newProbingNode(t)
		next := rostertest.SignUpdate(t, core.network.Operator, core.network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
			header.ActivationRound = schedule.NewTimetable(header.Parameters).GetRound(clock.Network(core.now))
			return members
		})
		if err := core.HandleRoster(core.now, next, onion.NewHeaderCipher(next, core.network.Keys[0].Onion)); err != nil {
			t.Fatal(err)
		}
		for end := core.now.Add(7 * time.Second); core.now < end; core.now = core.now.Add(100 * time.Millisecond) {
			core.Tick(core.now)
			core.TakeActions()
		}
		if status := core.GetStatus(core.now); status.RosterSerial != next.Serial || !status.IsActivationUnconfirmed {
			t.Errorf("without replies, the serial is %d and IsActivationUnconfirmed is %t", status.RosterSerial, status.IsActivationUnconfirmed)
		}
		core.runProbes(20*time.Second, offset)
		if isUnconfirmed := core.GetStatus(core.now).IsActivationUnconfirmed; core.needsRestart != isRestartExpected || isUnconfirmed != isRestartExpected {
			t.Errorf("with an offset of %v, NeedsRestart is %t and IsActivationUnconfirmed is %t", offset, core.needsRestart, isUnconfirmed)
		}
	}
}
