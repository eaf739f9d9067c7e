package appointment

import (
	"errors"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
)

// Member 1 is the directory of the recorded epoch, which no relay has. Member 0 continues the epoch before.
func TestEpochThatNoRelayHasGivesAGapUnlessItCannotHaveRun(t *testing.T) {
	const forkTime = clock.Network(time.Hour)
	for name, test := range map[string]struct {
		isErased       bool
		restartedCount int
		hasGap         bool
		expectsGap     bool
	}{
		"its directory and most relays are erased": {true, 4, false, true},
		"most relays have run":                     {true, 3, false, false},
		"its directory has its database":           {false, relayCount, false, false},
		"it has a gap itself":                      {false, 0, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			network.setChains(3, "aaa", "aaa")
			network.mutex.Lock()
			first, base := network.relays[0].epoch, network.relays[0].checkpoints[1].Header
			if base.Time, base.ReplicatedTime = forkTime, forkTime; test.hasGap {
				base = base.WithGap(2 * forkTime)
			}
			_, key := getDirectoryKey(1)
			if test.isErased {
				key = chain.DirectoryKey{1}
			} else {
				network.relays[1].report.Key = key
			}
			for member := range test.restartedCount {
				network.relays[member].report.FollowedSince = 2 * forkTime
			}
			network.mutex.Unlock()
			recorded, err := chain.SignEpoch(network.Operator, 0, first, base, chain.IndexInherited, []chain.Directory{{Member: 1, Key: key}})
			checkNoError(t, err)
			checkNoError(t, network.record.write(recorded))
			appointment := network.newAppointment()
			appointment.ChooseMembers = func(present, _ []roster.Index) ([]roster.Index, error) { return present, nil }
			epoch, err := appointment.Publish(t.Context())
			if checkNoError(t, err); epoch.Gap.Until > 2*forkTime != test.expectsGap || epoch.Gap.From > forkTime {
				t.Errorf("the gap is %+v; expected one from %d at the latest: %t", epoch.Gap, forkTime, test.expectsGap)
			}
			if members := ListMembers(epoch); slices.Contains(members, 1) != test.expectsGap {
				t.Errorf("the directories are %v; expected those of the recorded epoch: %t", members, test.expectsGap)
			}
		})
	}
}

func TestOnlyLateCheckpointsOutlastARecordedEpoch(t *testing.T) {
	const signedAt = clock.Network(time.Hour)
	first := &chain.Epoch{Terms: []chain.Term{{ID: 1}}}
	recorded := &chain.Epoch{Terms: []chain.Term{{ID: 1}, {ID: chain.EpochID(time.Hour.Microseconds())}}}
	for name, test := range map[string]struct {
		epoch, recorded *chain.Epoch
		age             time.Duration
		expected        bool
	}{
		"the earlier epoch continues": {first, recorded, time.Minute, true},
		"the epoch is spreading":      {first, recorded, time.Second, false},
		"the epoch has spread":        {recorded, recorded, time.Minute, false},
		"the record is missing":       {first, nil, time.Minute, false},
	} {
		survey := Survey{Epoch: test.epoch, Head: chain.Header{Time: signedAt.Add(test.age)}}
		if actual := survey.HasOutlasted(test.recorded); actual != test.expected {
			t.Errorf("%s: HasOutlasted is %t; expected %t", name, actual, test.expected)
		}
	}
}

// The directory of the later epoch has signed checkpoints, and is erased with all relays that knew it and with the record.
func TestEpochThatNoDiskHasGivesAGap(t *testing.T) {
	network := startFakeNetwork(t)
	network.setChains(3, "aaa")
	network.mutex.Lock()
	earlier := network.relays[0]
	network.mutex.Unlock()
	_, err := network.publishEpoch(1)
	checkNoError(t, err)
	network.mutex.Lock()
	for member := range network.relays {
		network.relays[member] = fakeRelay{epoch: earlier.epoch, report: Report{FollowedSince: clock.Network(time.Now().UnixNano())}}
	}
	network.relays[0] = earlier
	network.mutex.Unlock()
	checkNoError(t, network.record.write(earlier.epoch))
	epoch, err := network.publishEpoch(0)
	var violation error
	if checkNoError(t, err); epoch.Gap.Until == 0 {
		violation = errors.New("the epoch has no gap")
	}
	knownbug.ExpectFailure(t, "lost-record-of-epoch-hides-loss", violation)
}
