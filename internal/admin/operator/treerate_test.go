package operator

import (
	"fmt"
	"strings"
	"testing"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

func TestTreeRateSurvivesARecoveryAndEndsWithARevocation(t *testing.T) {
	f := newFixture(t)
	standby := f.restoreBackup()
	f.admit("North")
	checkNoError(t, f.SetTreeRate("North", 5))
	f.publishRoster()
	checkError(t, standby.SetTreeRate("0", 2), "recover")
	standby.recoverFrom(f)
	north, err := standby.Identify(5, "North")
	checkNoError(t, err)
	if rate := standby.publishRoster().GetTreeRate(north.Index); rate != 5 {
		t.Errorf("the recovered tree rate is %d; expected 5", rate)
	}
	checkNoError(t, standby.Revoke([]string{"North"}))
	revoking := standby.publishRoster()
	checkNoError(t, standby.view(func(registry *registry) error {
		members, err := registry.listMembers()
		if !hasContent(revoking, revoking.Parameters, members) {
			t.Error("the registry differs from its roster, so the service would keep publishing")
		}
		return err
	}))
}

func TestTreeRateBeyondALimitIsRefused(t *testing.T) {
	f := newFixture(t)
	checkError(t, f.SetTreeRate("0", 0), "expected 1 to 8")
	checkError(t, f.SetTreeRate("0", roster.MaxTreeRate+1), "expected 1 to 8")
	checkNoError(t, f.update(func(registry *registry) (err error) {
		for index := 1; index < roster.MaxRaisedMemberCount && err == nil; index++ {
			err = registry.putDesk(&Desk{Name: fmt.Sprint("busy ", index), ExtraTreeRate: 1})
		}
		return err
	}))
	checkNoError(t, f.SetTreeRate("0", 2))
	checkError(t, f.SetTreeRate("1", 2), "at most 160 desks")
}

func TestTreeRatesBeyondTheRoomOfARosterBlockNoRevocation(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.update(func(registry *registry) (err error) {
		for index := 0; index < roster.MaxRaisedMemberCount && err == nil; index++ {
			entry := Entry{Keys: enrollment.MemberKeys(keys.NewMemberPrivate(drawSeed()).Public())}
			err = registry.activateEntry(&Desk{Name: fmt.Sprint("busy ", index), ExtraTreeRate: 1}, entry)
		}
		return err
	}))
	if last := f.publishRoster(); last.GetTreeRate(roster.Index(last.MemberCount()-1)) != 2 || f.hasWarning("tree_rates_ignored") {
		t.Error("a roster without token keys for other directories omits a rate")
	}
	f.followedEpoch.Store(&chain.Epoch{Terms: []chain.Term{{Directories: []chain.Directory{{Member: 0}, {Member: 1}, {Member: 2}, {Member: 3}}}}})
	checkNoError(t, f.Revoke([]string{"busy 0"}))
	if revoking := f.publishRoster(); revoking.IsActive(5) || revoking.GetTreeRate(5+roster.MinFittingTreeRateCount) != 2 || !f.hasWarning("tree_rates_ignored") {
		t.Error("the roster lacks the revocation or a rate that fits, or the service does not warn")
	}
	_, err := f.tryPublish()
	checkError(t, err, errUnchanged.Error())
	checkError(t, f.SetTreeRate("0", 2), "at most 32 desks")

	restored := f.restoreBackup()
	f.publishChange()
	restored.recoverFrom(f)
	desks, err := restored.ListDesks()
	checkNoError(t, err)
	for _, desk := range desks {
		if strings.HasPrefix(desk.Name, "busy") && desk.ExtraTreeRate != 1 {
			t.Fatalf("the recovery has dropped the rate of %q, which the roster omits", desk.Name)
		}
	}
}
