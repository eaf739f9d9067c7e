package appointment

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
	"treecast/internal/testutil/transporttest"
)

func TestDirectoryThatHasFallenBehindIsNotLive(t *testing.T) {
	network := startFakeNetwork(t)
	epoch, err := network.publishEpoch(1, 2, 3, 4)
	checkNoError(t, err)
	survey := Caller{Roster: network.Roster, Signer: NewOfflineSigner(network.Operator)}.SurveyEpoch(t.Context(), epoch)
	survey.Head.Height, survey.Head.Time = 100, clock.Network(time.Hour)
	for index, lag := range []struct {
		count    chain.Height
		duration time.Duration
	}{{0, 0}, {20, 5 * time.Second}, {1, time.Minute}, {20, time.Minute}} {
		report := survey.reports[roster.Index(1+index)]
		report.IsSigning, report.ComputedHeight, report.ComputedTime = true, survey.Head.Height-lag.count, survey.Head.Time.Add(-lag.duration)
		survey.reports[roster.Index(1+index)] = report
	}
	var states []State
	for _, status := range survey.ListDirectories() {
		states = append(states, status.State)
	}
	if expected := []State{StateLive, StateLive, StateLive, StateStopped}; !slices.Equal(states, expected) {
		t.Errorf("the states are %v; expected %v", states, expected)
	}
}

func TestDirectoryWithAPendingKeyIsCalledWithItsPresentOne(t *testing.T) {
	network := startFakeNetwork(t)
	_, err := network.publishEpoch(1, 2, 3, 4)
	checkNoError(t, err)
	var kept []roster.Index
	appointment := Appointment{
		Operator: network.Operator, Record: network.record, Earlier: []*roster.Roster{network.Roster},
		Roster: rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
			members[1].Keys = keys.NewMemberPrivate([keys.Size]byte{99}).Public()
			return members
		}),
		ChooseMembers:  func(present, _ []roster.Index) ([]roster.Index, error) { return present, nil },
		DescribeMember: func(roster.Index) string { return "a member" },
		ReportKeptKey:  func(member roster.Index) { kept = append(kept, member) },
	}
	network.transports[2].Close()
	_, err = appointment.Publish(t.Context())
	if checkNoError(t, err); !slices.Equal(kept, []roster.Index{2}) {
		t.Errorf("the directories %v have kept their keys without an answer; expected only 2", kept)
	}
	network.transports[1].Close()
	appointment.ChooseMembers = func(_, _ []roster.Index) ([]roster.Index, error) { return []roster.Index{1, 3, 4, 5}, nil }
	_, err = appointment.Publish(t.Context())
	checkErrorText(t, err, "cannot get the directory key")
}

// Two of four directories are down. One relay has the head at height 6, and the others have lost the checkpoints after an earlier one.
func TestEpochWithoutAQuorumStartsFromABaseThatHasHolders(t *testing.T) {
	for name, test := range map[string]struct {
		otherHeadEnd, heldEnd, expectedEnd chain.Position
		isGapExpected                      bool
		expectedSource                     chain.IndexSource
	}{
		"nothing is lost":               {3, 6, 6, false, chain.IndexInherited},
		"an unreplicated one is lost":   {5, 5, 5, false, chain.IndexInherited},
		"replicated ones are lost":      {3, 3, 3, true, chain.IndexInherited},
		"no relay has an earlier head":  {6, 3, 0, true, chain.IndexFromFloor},
		"only the head's tips are lost": {6, 5, 5, false, chain.IndexFromFloor},
	} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			_, err := network.publishEpoch(1, 2, 3, 4)
			checkNoError(t, err)
			network.mutex.Lock()
			for member := range network.relays {
				relay, headEnd := &network.relays[member], test.otherHeadEnd
				if relay.checkpoints, relay.report.Index.End, relay.report.Held = nil, 6, []chain.Range{{End: test.heldEnd}}; member == 0 {
					headEnd = 6
				}
				for range headEnd {
					network.appendCheckpoint(relay, 'a')
				}
			}
			network.mutex.Unlock()
			network.transports[3].Close()
			network.transports[4].Close()
			epoch, err := network.publishEpoch(1, 2, 5, 6)
			checkNoError(t, err)
			if epoch.Base.Listed.End != test.expectedEnd || (epoch.Gap.Until != 0) != test.isGapExpected || epoch.IndexSource != test.expectedSource {
				t.Errorf("the epoch has %d positions, the gap %+v and the index source %d; expected %+v", epoch.Base.Listed.End, epoch.Gap, epoch.IndexSource, test)
			}
		})
	}
}

func TestDirectoryThatCannotReportIsNotLive(t *testing.T) {
	network := startFakeNetwork(t)
	network.setChains(2, "aa")
	caller := Caller{Roster: network.Roster, Signer: NewOfflineSigner(network.Operator)}
	for cannotReport, expected := range seedtest.IterateMap(map[bool]State{false: StateLive, true: StateStopped}) {
		network.mutex.Lock()
		network.relays[0].report.IsSigning, network.relays[0].report.CannotReport = true, cannotReport
		network.mutex.Unlock()
		survey := caller.SurveyRelays(t.Context(), caller.SampleRelays(relayCount))
		if _, canHandOver := survey.findHandoverDirectory(); survey.ListDirectories()[0].State != expected || !canHandOver {
			t.Errorf("the directory is %+v, and can hand over: %t; expected %s and true", survey.ListDirectories()[0], canHandOver, expected)
		}
	}
}

func TestHostThatIsBeingReplacedGivesNoDirectoryKey(t *testing.T) {
	network := startFakeNetwork(t)
	appointment := network.newAppointment(1)
	appointment.Earlier = []*roster.Roster{network.Roster}
	appointment.Roster = rostertest.SignUpdate(t, network.Operator, network.Roster, func(_ *roster.Header, members []roster.Member) []roster.Member {
		members[1].Keys, members[1].Address = keys.NewMemberPrivate([keys.Size]byte{99}).Public(), transporttest.FindFreeAddresses(t, 1)[0]
		return members
	})
	_, err := appointment.Publish(t.Context())
	checkErrorText(t, err, "cannot get the directory key of member 1")
}
