package presence_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/presence"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

func TestSurveyClassifiesEachAnswer(t *testing.T) {
	const silent, lossy, lagging, distant, slowOnce, otherEpoch, standby, desk, wrongNonce = 1, 2, 3, 4, 5, 6, 7, 8, 9
	members := rostertest.NewNetwork(t, 20, func(_ *roster.Parameters, members []roster.Member) {
		members[0].IsDirectory = true
		members[standby].IsRelay, members[standby].IsStandby, members[desk].IsRelay = false, true, false
	}).Roster
	output := &wire.Output{}
	surveyor := &presence.Surveyor{Interval: presence.SurveyInterval, Random: rand.New(rand.NewPCG(1, 2)), Output: output}
	view := presence.View{Roster: members, Head: &chain.Header{ReplicatedHeight: 100}}
	var results []*presence.Result
	var probeCounts [20]int
	start := clock.Local(time.Hour)
	now := start
	for ; len(results) < 2; now = max(now, surveyor.NextTick()) {
		surveyor.Tick(now, view)
		if latest := surveyor.GetLatest(); latest != nil && !slices.Contains(results, latest) {
			results, view.Head = append(results, latest), &chain.Header{ReplicatedHeight: 200}
		}
		for _, sent := range output.Take().Packets {
			// The operator's own link adds 400 ms to each round trip.
			reply, roundTrip := &wire.ProbeReply{Nonce: sent.Packet.Probe.Nonce, SyncedHeight: 100}, 420*time.Millisecond
			switch probeCounts[sent.To]++; {
			case sent.To == silent, sent.To == lossy && probeCounts[lossy]%3 != 0:
				continue
			case sent.To == lagging:
				reply.SyncedHeight--
			case sent.To == distant, sent.To == slowOnce && probeCounts[slowOnce]%3 == 1:
				roundTrip += 600 * time.Millisecond
			case sent.To == otherEpoch:
				reply.Epoch++
			case sent.To == wrongNonce:
				reply.Nonce += 3
			}
			surveyor.HandleProbeReply(now.Add(roundTrip), sent.To, reply)
		}
	}
	if elapsed := now.Sub(start); (elapsed - 2*presence.SurveyInterval).Abs() > time.Second {
		t.Errorf("two surveys have taken %v", elapsed)
	}
	expected := slices.Repeat(presence.Survey{{Role: presence.RoleRelay, State: presence.StatePresent}}, 20)
	expected[0].Role, expected[standby].Role, expected[desk] = presence.RoleDirectory, presence.RoleStandby, presence.Member{Role: presence.RoleDesk}
	expected[silent].State, expected[wrongNonce].State = presence.StateSilent, presence.StateSilent
	expected[lagging].State, expected[otherEpoch].State, expected[distant].State = presence.StateLagging, presence.StateLagging, presence.StateDistant
	if !slices.Equal(results[1].Survey, expected) || probeCounts[desk] > 0 {
		t.Errorf("got the survey %v and the probe counts %v; expected %v", results[1].Survey, probeCounts, expected)
	}
}
