package operator

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/testutil/releasetest"
)

func TestOperatorOfTheFirstReleaseOpensWhole(t *testing.T) {
	directory := releasetest.CopyDirectory(t, "operator")
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Operator: New(directory), t: t}
		network, err := f.ReadNetwork()
		checkNoError(t, err)
		released, err := roster.Parse(releasetest.ReadFile(t, "operator/roster.bin"), network.Operator)
		checkNoError(t, err)
		// The bubble's clock starts in 2000. It moves to when the invitation was open.
		activationTime := time.UnixMilli(int64(released.ActivationRound) * int64(released.Parameters.RoundMs))
		time.Sleep(time.Until(activationTime) + time.Hour)
		checkReleasedDesks(f)
		if !slices.Equal(network.Overrides, []Override{{"message_lifetime_hours", "12"}}) {
			t.Errorf("the overrides are %v; expected message_lifetime_hours=12", network.Overrides)
		}

		readInvitation := func(name string) enrollment.JoinRequest {
			invitation, err := enrollment.ParseInvitation(string(releasetest.ReadFile(t, name)))
			checkNoError(t, err)
			return f.newRequest(Issued{Invitation: &invitation})
		}
		if f.tryJoin(readInvitation("expected/cancelled-invitation.txt")) == nil {
			t.Error("a cancelled invitation admitted a desk")
		}
		request := readInvitation("expected/invitation.txt")
		request.Relay = nil
		f.joinAndCheckIn(request)
		next := f.publishRoster()
		if next.Serial <= released.Serial || next.MemberCount() != released.MemberCount()+1 {
			t.Fatalf("the next roster has serial %d and %d members; the released one has %d and %d",
				next.Serial, next.MemberCount(), released.Serial, released.MemberCount())
		}
		for index := range roster.Index(released.MemberCount()) {
			if next.Member(index) != released.Member(index) {
				t.Errorf("member %d is %+v; expected %+v", index, next.Member(index), released.Member(index))
			}
		}

		settings, err := config.Load(f.GetNodeConfigFile())
		checkNoError(t, err)
		secrets, err := config.ReadMemberSecrets(settings.KeyFile)
		checkNoError(t, err)
		if secrets.GetPrivate().Public() != released.Member(directoryIndex).Keys ||
			!bytes.Equal(secrets.Format(), releasetest.ReadFile(t, "operator/directory/node.key")) {
			t.Error("the directory's key file does not match the roster, or does not encode to the same bytes")
		}
		checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
	})
}

func checkReleasedDesks(f *fixture) {
	rows, err := csv.NewReader(bytes.NewReader(releasetest.ReadFile(f.t, "expected/desks.csv"))).ReadAll()
	checkNoError(f.t, err)
	desks, err := f.ListDesks()
	checkNoError(f.t, err)
	if rows = rows[1:]; len(desks) != len(rows) {
		f.t.Fatalf("the registry has %d desks; expected %d", len(desks), len(rows))
	}
	for i, desk := range desks {
		index, address := "", ""
		if desk.Entry != nil {
			index, address = strconv.Itoa(int(desk.Index)), desk.Entry.Address.String()
		}
		actual := []string{desk.Name, string(desk.GetState(time.Now())), index, address, desk.Domain}
		if expected := slices.Concat(rows[i][:3], rows[i][4:6]); !slices.Equal(actual, expected) {
			f.t.Errorf("a desk is %q; expected %q", actual, expected)
		}
	}
}
