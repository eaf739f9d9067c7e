package appointment

import (
	"testing"

	"treecast/internal/format/chain"
)

// The only directory signs further checkpoints before each handover, and after the appointment.
func TestOnlyACompleteHandoverRefutesALoss(t *testing.T) {
	for name, test := range map[string]struct {
		addedCounts    []int
		expectedHeight chain.Height
		isLossValid    bool
	}{
		"idle":                 {[]int{0}, 2, false},
		"unreplicated listing": {[]int{1}, 2, false},
		"replicated listing":   {[]int{2, 0}, 4, false},
		"always too late":      {[]int{2, 2, 2}, 8, true},
		"earlier release":      {nil, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			network.setChains(100, "aa", "aa")
			network.mutex.Lock()
			holder := &network.relays[0]
			forger := *holder
			if holder.report.IsSigning = true; test.addedCounts != nil {
				holder.prepareHandover = func() {
					for range test.addedCounts[0] {
						network.appendCheckpoint(holder, 'a')
					}
					test.addedCounts = test.addedCounts[1:]
				}
			}
			network.mutex.Unlock()
			epoch, err := network.publishEpoch(1, 2, 3, 4)
			checkNoError(t, err)
			for forger.checkpoints = nil; len(forger.checkpoints) < 20; {
				network.appendCheckpoint(&forger, 'a')
			}
			isLossValid := epoch.VoidsReplicated(network.Roster.NetworkID(), &chain.Branch{Epoch: forger.epoch, Head: forger.checkpoints[19].GetSignedHeader()})
			if epoch.LacksHandover() != isLossValid {
				t.Errorf("LacksHandover is %t; expected %t", epoch.LacksHandover(), isLossValid)
			}
			if epoch.Number() != 2 || epoch.Base.Height != test.expectedHeight || isLossValid != test.isLossValid {
				t.Errorf("epoch %d has the base %d, and takes the loss: %t; expected 2, %d and %t", epoch.Number(), epoch.Base.Height, isLossValid, test.expectedHeight, test.isLossValid)
			}
		})
	}
}

func TestHandoverSucceedsIfTheChainIsFasterThanEachCall(t *testing.T) {
	for _, rebuildsIndex := range []bool{false, true} {
		network := startFakeNetwork(t)
		network.setChains(100, "aa", "aa")
		network.mutex.Lock()
		holder := &network.relays[0]
		holder.report.IsSigning, holder.isLoaded, holder.prepareHandover = true, true, func() {}
		network.mutex.Unlock()
		appointment := network.newAppointment(1, 2, 3, 4)
		appointment.RebuildsIndex = rebuildsIndex
		epoch, err := appointment.Publish(t.Context())
		if checkNoError(t, err); epoch.LacksHandover() {
			t.Errorf("with RebuildsIndex %t, the epoch is no handover", rebuildsIndex)
		}
	}
}
