package operator

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
)

// promoteDirectoryKey does what the directory node does at the activation of its key.
func (f *fixture) promoteDirectoryKey() {
	checkNoError(f.t, os.Rename(f.getPath("directory/node.key.pending"), f.getPath("directory/node.key")))
}

// storeOverrides bypasses the checks of this release.
func (f *fixture) storeOverrides(overrides ...Override) {
	checkNoError(f.t, f.update(func(registry *registry) error {
		registry.Overrides = overrides
		return nil
	}))
}

func (f *fixture) rotate(name string) enrollment.JoinRequest {
	issued, err := f.Rotate(name, time.Hour)
	checkNoError(f.t, err)
	return f.newRequest(issued)
}

func TestSecondDirectoryRotationKeepsThePublishedKey(t *testing.T) {
	f := newFixture(t)
	f.promoteDirectoryKey()
	checkNoError(t, f.RotateDirectoryKey())
	published := f.publishRoster()
	checkError(t, f.RotateDirectoryKey(), "not in force")
	f.promoteDirectoryKey()
	if member, err := config.ReadMemberKey(f.getPath("directory/node.key")); err != nil || member.Public() != published.Member(directoryIndex).Keys {
		t.Errorf("the host lacks the published key; the error is %v", err)
	}
	checkNoError(t, f.RotateDirectoryKey())
}

func TestStoredOverridesBlockNoRevocationAndBreakNoPromise(t *testing.T) {
	for name, test := range map[string]struct {
		overrides []Override
		edit      func(expected *roster.Parameters)
	}{
		"unused parameter": {[]Override{{"retry_delay_ms", "5000"}, {"accept_delay_ms", "4000"}}, func(expected *roster.Parameters) {
			expected.RetryDelayMs, expected.UnusedDelayMs = 5000, 4000
		}},
		"invalid at this size": {[]Override{{"merge_layer", "8"}}, func(*roster.Parameters) {}},
		"unsafe": {[]Override{{"fanout", "2,1,1,1,1,1,2"}, {"max_channel_length", "1"}}, func(expected *roster.Parameters) {
			expected.MaxChannelLength = 1
		}},
		"two invalid": {[]Override{{"round_ms", "50"}, {"merge_layer", "8"}}, func(*roster.Parameters) {}},
		"fixed":       {[]Override{{"message_lifetime_hours", "12"}}, func(*roster.Parameters) {}},
		"fault bound": {[]Override{{"fault_bound", "0.45"}}, func(expected *roster.Parameters) { expected.FaultBound = 0.4 }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.storeOverrides(append(test.overrides, Override{"max_broadcast_rate", "300"})...)
			checkNoError(t, f.Revoke([]string{"0"}))
			next, expected := f.publishRoster(), roster.NewDefaultParameters(4)
			expected.MaxBroadcastRate = 300
			if test.edit(&expected); next.IsActive(1) || fmt.Sprint(next.Parameters) != fmt.Sprint(expected) {
				t.Errorf("the revoked member is active: %t; the parameters are %+v; expected %+v", next.IsActive(1), next.Parameters, expected)
			}
		})
	}
}

func TestSetChecksTheLoadOfASmallNetworkAndTheFaultBound(t *testing.T) {
	for assignment, expected := range map[string]string{
		"round_ms=100": "cover traffic", "slot_ms=200": "slot_ms is 200", "fault_bound=0.41": "expected at most 0.4",
	} {
		t.Run(assignment, func(t *testing.T) { checkError(t, newFixture(t).set(assignment), expected) })
	}
	t.Run("limits", func(t *testing.T) { checkNoError(t, newFixture(t).set("round_ms=500", "fault_bound=0.4")) })
}

func TestLastRelaysKeepRelayingUntilAnotherHasJoined(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.Revoke([]string{"0"}))
	request := f.rotate("1")
	request.Relay = nil
	f.joinAndCheckIn(request)
	if next := f.publishRoster(); next.IsActive(1) || !next.Member(2).IsRelay {
		t.Error("expected the revocation, and the other desk's old entry")
	}
	f.admit("another")
	if f.joinAndCheckIn(request); f.publishRoster().Member(2).Keys.Identity != request.Keys.Identity {
		t.Error("the new key is not listed although enough relays remain")
	}
}

func TestRosterThatSpansTheWeeksEndSkipsNoTokenKey(t *testing.T) {
	f := newFixture(t)
	monday := time.Now().Truncate(tokenKeyLifetime).Add(2 * tokenKeyLifetime)
	var tokenKeys []roster.TokenKey
	for _, offset := range []time.Duration{-time.Hour, -time.Second, time.Hour} {
		f.admit(fmt.Sprint("desk ", offset))
		signed, err := f.publish(monday.Add(offset), 0, &rotation.Queue{}, skipListing)
		checkNoError(t, err)
		tokenKeys = append(tokenKeys, signed.TokenKey)
	}
	if tokenKeys[0] != tokenKeys[1] || tokenKeys[1] == tokenKeys[2] {
		t.Error("expected one new token key, in the first roster that is published on Monday")
	}
}

func TestRenewalKeepsACompletedJoin(t *testing.T) {
	f := newFixture(t)
	request := f.newRequest(f.invite("North", time.Hour))
	checkNoError(t, f.tryJoin(request))
	_, err := f.InviteList([]Invitee{{Name: "North"}}, time.Hour, true)
	checkNoError(t, err)
	_, err = f.checkIn(request.Keys.Identity)
	checkNoError(t, err)
}

func TestRepeatedImportAppliesCorrections(t *testing.T) {
	f := newFixture(t)
	importSheet := func(sheet string, isRenewal bool) []Issued {
		invitees, _, err := ParseInvitees(strings.NewReader(sheet))
		checkNoError(t, err)
		results, err := f.InviteList(invitees, time.Hour, isRenewal)
		checkNoError(t, err)
		return results
	}
	joined := f.newRequest(importSheet("name,email\ninvited,wrong@example.org\njoined,\n", false)[1])
	checkNoError(t, f.tryJoin(joined))
	corrected := importSheet("name,email,domain,relay\ninvited,right@example.org,host,no\njoined,,,no\n", false)[0]
	// A sheet without those columns says nothing about them.
	for _, result := range []Issued{corrected, importSheet("name\ninvited\n", true)[0]} {
		if result.Email != "right@example.org" || result.Domain != "host" || !result.IsRelayBarred {
			t.Errorf("the desk is %+v; expected the corrected row", *result.Desk)
		}
	}
	if member, err := f.checkIn(joined.Keys.Identity); err != nil || member.IsRelay() {
		t.Errorf("the joined desk relays although its row has relay=no; the error is %v", err)
	}
	if importSheet("name,relay\ninvited,yes\n", false)[0].IsRelayBarred {
		t.Error("relay=yes has no effect")
	}
}

func TestTitleOrCellIsNeverTakenForTheHeader(t *testing.T) {
	for sheet, isAmbiguous := range map[string]bool{
		"name;relay;topics\nNorth;no;news, Desk, radio, tv\nSouth;no;farming, weather\n": false,
		"name;relay;note\nNorth;no;confirmed address, Desk, phone\nSouth;no;\n":          false,
		"Desk, spring, all, regions\nname;relay\nNorth;no\nSouth;no\n":                   false,
		"Desk,Spring intake\nname,relay\nNorth,no\nSouth,no\n":                           true,
		"name;topics\nNorth;news, Desk, radio\nSouth;farming, weather\n":                 true,
		"Desk\nName\nNorth\nSouth\n":                                                     true,
	} {
		invitees, _, err := ParseInvitees(strings.NewReader(sheet))
		isCorrect := slices.Equal(invitees, []Invitee{{Name: "North", IsRelayBarred: true}, {Name: "South", IsRelayBarred: true}})
		if isAmbiguous {
			isCorrect = err != nil && strings.Contains(err.Error(), "on line 1 or")
		}
		if !isCorrect {
			t.Errorf("%q gives %+v and the error %v", sheet, invitees, err)
		}
	}
}

func TestOnlyAnExplicitOfferMakesAMemberARelay(t *testing.T) {
	f := newFixture(t)
	results, err := f.Invite([]Invitee{{Name: "North", IsRelayBarred: true}}, time.Hour, false)
	checkNoError(t, err)
	f.joinAndCheckIn(f.newRequest(results[0]))
	for index, step := range []struct {
		rotate                                 func(string, time.Duration) (Issued, error)
		isDefault, isRequired, isRelayExpected bool
	}{{f.Rotate, false, false, false}, {f.RotateAsRelay, true, false, false}, {f.Rotate, true, true, false}, {f.Rotate, false, false, true}} {
		issued, err := step.rotate("North", time.Hour)
		checkNoError(t, err)
		request := f.newRequest(issued)
		request.Relay.IsDefault, request.Relay.IsRequired = step.isDefault, step.isRequired
		if response, err := f.join(t.Context(), request, testDeskIP, passRelayTest); err != nil || response.RelayAddress.IsValid() != step.isRelayExpected {
			t.Errorf("step %d: the response is %+v, and the error %v", index, response, err)
		}
	}
}

func TestSetSaysHowToResetARetiredParameter(t *testing.T) {
	f := newFixture(t)
	f.storeOverrides(Override{"merge_window", "8"})
	checkError(t, f.set("not_anonymous=1"), "merge_window no longer exists; reset it with merge_window=default")
	checkNoError(t, f.set("not_anonymous=1", "merge_window=default"))
}
