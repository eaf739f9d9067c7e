package operator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"treecast/internal/testutil/seedtest"
)

func TestNameInCapitalsIsTheSameDesk(t *testing.T) {
	f := newFixture(t)
	for name, capitals := range seedtest.IterateMap(map[string]string{"Gießen": "GIESSEN", "Κόσμος": "ΚΌΣΜΟΣ", "Işık": "IŞIK", "İzmir": "İZMİR"}) {
		f.invite(name, time.Hour)
		checkNoError(t, f.Revoke([]string{capitals}))
		if results, err := f.InviteList([]Invitee{{Name: capitals}}, time.Hour, false); err != nil || results[0].Invitation != nil {
			t.Errorf("%s was invited again, or the error is %v", name, err)
		}
		_, _, err := ParseInvitees(strings.NewReader("name\n" + name + "\n" + capitals))
		checkError(t, err, "is also on line 2")
	}
}

func TestDesksThatAnEarlierReleaseToldApartStayApart(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.update(func(registry *registry) error {
		return errors.Join(registry.putDesk(&Desk{Name: "Maße"}), registry.putDesk(&Desk{Name: "Masse"}))
	}))
	for _, name := range []string{"Maße", "Masse"} {
		if actual := f.invite(name, time.Hour).Name; actual != name {
			t.Errorf("%s selects the desk %s", name, actual)
		}
	}
}

func TestIdentifyKeepsARotationUnlessTheNameIsRevoked(t *testing.T) {
	for _, stage := range []string{"invited", "joined", "revoked"} {
		t.Run(stage, func(t *testing.T) {
			f := newFixture(t)
			restored := f.restoreBackup()
			f.publishChange()
			restored.recoverFrom(f)
			request := restored.rotate("recovered 5 of roster 2")
			if stage != "invited" {
				checkNoError(t, restored.tryJoin(request))
			}
			duplicate := restored.newRequest(restored.invite("North", time.Hour))
			if stage == "revoked" {
				checkError(t, restored.Revoke([]string{"North"}), "may still be a member")
			}
			_, err := restored.Identify(5, "North")
			checkNoError(t, err)
			restored.Operator = New(restored.path)
			checkError(t, restored.tryJoin(duplicate), "cancelled or replaced")
			if stage == "revoked" {
				checkError(t, restored.tryJoin(request), "cancelled or replaced")
			} else if restored.joinAndCheckIn(request); restored.publishRoster().Member(5).Keys.Identity != request.Keys.Identity {
				t.Error("the new key is not listed")
			}
		})
	}
}

func TestIdentifyAppliesNoRevocationFromBeforeTheMembership(t *testing.T) {
	for name, restore := range map[string]func(*fixture) *fixture{"backup": (*fixture).restoreBackup, "snapshot": (*fixture).takeImage} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.invite("North", time.Hour)
			checkNoError(t, f.Revoke([]string{"North"}))
			f.publishRoster()
			restored := restore(f)
			f.joinAndCheckIn(f.rotate("North"))
			f.publishRoster()
			restored.recoverFrom(f)
			if desk, err := restored.Identify(5, "North"); err != nil || desk.IsRevoked {
				t.Errorf("the member is revoked, or the error is %v", err)
			}
		})
	}
}

func TestRotateRefusesANameThatMayBelongToAPlaceholder(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.invite("North", time.Hour))
	restored := f.restoreBackup()
	f.joinAndCheckIn(request)
	f.publishRoster()
	restored.recoverFrom(f)
	_, err := restored.Rotate("North", time.Hour)
	checkError(t, err, "would stay valid")
	_, err = restored.Identify(5, "North")
	checkNoError(t, err)
	request = restored.rotate("North")
	if restored.joinAndCheckIn(request); restored.publishRoster().Member(5).Keys.Identity != request.Keys.Identity {
		t.Error("the old key is still listed")
	}
}
