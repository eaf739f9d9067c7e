package operator

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/internal/admin/rotation"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/rosterfile"
)

var lossSeedCount = flag.Int("loss-seeds", 12, "the number of seeds of TestRelayCountsRuleOutNoPossibleLoss")

// lossModel is a network whose operator changes members, and loses its host.
type lossModel struct {
	*fixture
	random *rand.Rand
	now    time.Time
	backup *fixture
	// spread are the rosters that have reached most relays, oldest first.
	spread []*roster.Roster
	// unspread is the roster that the last lost host has signed while it was cut off, or nil.
	unspread *roster.Roster
	// The survivors' head is from headStart on. A head from lastLoss on excludes unspread.
	headStart, lastLoss clock.Network
}

// If enough relays have run for the registry's count, the other relays are no majority of any roster since the head.
func TestRelayCountsRuleOutNoPossibleLoss(t *testing.T) {
	t.Parallel()
	for seed := range *lossSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			model := &lossModel{fixture: newFixture(t), random: rand.New(rand.NewPCG(uint64(seed), 0)), now: time.Now()}
			first, err := model.findNewestRoster()
			checkNoError(t, err)
			model.spread, model.backup = []*roster.Roster{first}, model.restoreBackup()
			model.storeRosters(first)
			for range 40 {
				model.runStep()
				model.checkCounts()
			}
		})
	}
}

func (model *lossModel) runStep() {
	switch choice := model.random.IntN(10); {
	case choice < 7:
		for range model.random.IntN(6) {
			model.changeMember()
		}
		if signed := model.signRoster(); signed != nil {
			model.storeRosters(model.getNewest(), signed)
			model.spread = append(model.spread, signed)
		}
	case choice < 8:
		model.t.Log("backup")
		model.backup = model.restoreBackup()
	default:
		model.loseHost()
	}
}

func (model *lossModel) getNewest() *roster.Roster { return model.spread[len(model.spread)-1] }

// storeRosters makes rosters the only ones of the directory node.
func (model *lossModel) storeRosters(rosters ...*roster.Roster) {
	settings, err := config.Load(model.GetNodeConfigFile())
	checkNoError(model.t, err)
	directory := rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey)
	var serials []uint64
	for _, stored := range rosters {
		checkNoError(model.t, directory.WriteRoster(stored))
		serials = append(serials, stored.Serial)
	}
	checkNoError(model.t, directory.RemoveOthers(serials...))
}

func (model *lossModel) listOtherDesks() []*Desk {
	desks, err := model.ListDesks()
	checkNoError(model.t, err)
	return slices.DeleteFunc(desks, func(desk *Desk) bool { return desk.Entry == nil || desk.isDirectory() })
}

// changeMember admits or revokes a desk, or gives it a new key and role. The registry refuses a change that leaves too few relays.
func (model *lossModel) changeMember() {
	desks := model.listOtherDesks()
	var issued Issued
	switch name := desks[model.random.IntN(len(desks))].Name; model.random.IntN(3) {
	case 0:
		model.t.Logf("revoke %s: %v", name, model.Revoke([]string{name}))
		return
	case 1:
		var err error
		issued, err = model.Rotate(name, time.Hour)
		checkNoError(model.t, err)
	default:
		issued = model.invite(fmt.Sprint("desk ", model.random.Uint64()), time.Hour)
	}
	request := model.newRequest(issued)
	if model.random.IntN(2) == 0 {
		request.Relay = nil
	}
	model.joinAndCheckIn(request)
}

// signRoster returns nil if nothing has changed.
func (model *lossModel) signRoster() *roster.Roster {
	model.now = model.now.Add(time.Minute)
	signed, err := model.publish(model.now, 0, &rotation.Queue{}, skipListing)
	if errors.Is(err, errUnchanged) {
		return nil
	}
	checkNoError(model.t, err)
	model.t.Logf("roster %d has the relays %v", signed.Serial, listRelayIndexes(signed))
	return signed
}

// loseHost lets the service revoke relays in a partition, and restores the backup. New relays get no roster in a partition.
func (model *lossModel) loseHost() {
	for _, desk := range model.listOtherDesks() {
		if model.random.IntN(2) == 0 {
			_ = model.Revoke([]string{desk.Name}) // It fails if too few relays would remain.
		}
	}
	model.unspread = model.signRoster()
	model.now = model.now.Add(time.Minute)
	model.headStart, model.lastLoss = model.lastLoss, clock.Network(model.now.UnixNano())
	model.t.Log("the host is lost")
	nextPort := model.nextPort
	model.fixture = model.backup.restoreBackup()
	model.nextPort = nextPort
	model.checkCounts()
	if own, err := model.findNewestRoster(); err == nil && model.random.IntN(2) == 0 {
		model.storeRosters(own, model.getNewest())
	} else {
		model.storeRosters(model.spread[max(len(model.spread)-1-model.random.IntN(2), 0):]...)
		checkNoError(model.t, errors.Join(err, model.writeRoster(model.getNewest())))
	}
	_, err := model.Recover(false)
	checkNoError(model.t, err)
}

func listRelayIndexes(members *roster.Roster) (relays []roster.Index) {
	for rank := range members.RelayCount() {
		relays = append(relays, members.Relay(rank))
	}
	return relays
}

// checkCounts tries a head just before and at each activation.
func (model *lossModel) checkCounts() {
	network, err := model.ReadNetwork()
	newest, findErr := model.findNewestRoster()
	checkNoError(model.t, errors.Join(err, findErr))
	counts := model.listPossibleRelayCounts(network, newest)
	for index, inForce := range model.spread {
		headTimes := []clock.Network{inForce.GetActivation()}
		if index+1 < len(model.spread) {
			headTimes = append(headTimes, model.spread[index+1].GetActivation()-1)
		}
		for _, headTime := range headTimes {
			if headTime >= model.headStart {
				model.checkHead(headTime, model.spread[index:], newest, max(newest.RelayCount(), counts.FindMaxSince(headTime)))
			}
		}
	}
}

// checkHead takes the rosters since the head. A relay has run since then only if all of them list it with one key.
func (model *lossModel) checkHead(headTime clock.Network, rosters []*roster.Roster, newest *roster.Roster, relayCount int) {
	candidates := slices.DeleteFunc(listRelayIndexes(newest), func(relay roster.Index) bool {
		return relay == directoryIndex && headTime < model.lastLoss || slices.ContainsFunc(rosters, func(members *roster.Roster) bool {
			_, isRelay := members.RelayRank(relay)
			return !isRelay || members.Member(relay).Keys.Identity != newest.Member(relay).Keys.Identity
		})
	})
	if headTime >= model.lastLoss && rosters[0].Serial >= model.getFirstOwnSerial() {
		if expected := slices.MaxFunc(rosters, func(a, b *roster.Roster) int { return a.RelayCount() - b.RelayCount() }).RelayCount(); relayCount != expected {
			model.t.Fatalf("the registry has signed all rosters from %d on, and its count is %d; expected %d", rosters[0].Serial, relayCount, expected)
		}
	}
	if headTime < model.lastLoss && model.unspread != nil {
		rosters = append(slices.Clone(rosters), model.unspread)
	}
	// The worst case is the least sufficient number of running relays, of which the roster lists as few as possible.
	runningCount := (relayCount + 1) / 2
	for _, members := range rosters {
		unlisted := slices.DeleteFunc(slices.Clone(candidates), func(relay roster.Index) bool { return slices.Contains(listRelayIndexes(members), relay) })
		listedCount := max(runningCount-len(unlisted), 0)
		if runningCount <= len(candidates) && 2*listedCount < members.RelayCount() {
			model.t.Fatalf("after a head under roster %d, %d running relays suffice, but only %d of the %d relays of roster %d may be among them",
				rosters[0].Serial, runningCount, listedCount, members.RelayCount(), members.Serial)
		}
	}
}

// getFirstOwnSerial returns that of the first roster since the last loss of the host, or a higher one.
func (model *lossModel) getFirstOwnSerial() uint64 {
	for _, members := range model.spread {
		if members.GetActivation() >= model.lastLoss {
			return members.Serial
		}
	}
	return model.getNewest().Serial + 1
}
