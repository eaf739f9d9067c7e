package desk

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"testing"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/rosterfile"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startFixedService returns the address of a join service that always gives the same answers.
func startFixedService(t *testing.T, signer roster.Signer, response enrollment.CheckInResponse, newest *roster.Roster) string {
	certificate, err := enrollment.NewServiceCertificate(signer, netip.MustParseAddr("127.0.0.1"))
	requireNoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == enrollment.PathRoster {
			_, _ = writer.Write(newest.Bytes())
		} else {
			_ = json.NewEncoder(writer).Encode(response)
		}
	}))
	server.Listener = tls.NewListener(server.Listener, enrollment.NewServerConfig(func() *tls.Certificate { return &certificate }))
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func signVariant(t *testing.T, signer roster.Signer, base *roster.Roster, edit func(*roster.Header)) *roster.Roster {
	header, members := base.Header, make([]roster.Member, base.MemberCount())
	for index := range members {
		members[index] = base.Member(roster.Index(index))
	}
	edit(&header)
	variant, err := signer.Sign(header, members)
	requireNoError(t, err)
	return variant
}

func TestStoredRosterRetiresTheServicesKey(t *testing.T) {
	settings, _, next := newMemberSettings(t)
	root := keys.NewOperatorPrivate([keys.Size]byte{1})
	retired := roster.NewSigner(root, keys.NewSigningPrivate([keys.Size]byte{2}), 1)
	settings.JoinAddress = startFixedService(t, retired, enrollment.CheckInResponse{}, nil)
	requireNoError(t, errors.Join(fetchRosterAsMember(t.Context(), settings, 1), advanceRosterFile(settings, next)))
	if fetchRosterAsMember(t.Context(), settings, next.Serial) == nil {
		t.Error("the desk has called a service with a retired key")
	}
}

func TestRefusedRosterIsNeitherFetchedNorUsedAtAStart(t *testing.T) {
	for name, edit := range map[string]func(*roster.Header){
		"same serial":     func(header *roster.Header) { header.Seed[0]++ },
		"fixed parameter": func(header *roster.Header) { header.Serial, header.Parameters.MessageLifetimeHours = 3, 12 },
		"outdated recovery": func(header *roster.Header) {
			header.Serial, header.UnknownSerials = 5, roster.SerialRange{Start: 2, End: 5}
		},
	} {
		settings, signer, held := newMemberSettings(t)
		refused := signVariant(t, signer, held, edit)
		settings.JoinAddress = startFixedService(t, signer, enrollment.CheckInResponse{IsListed: true, Serial: refused.Serial, HasSpread: true}, refused)
		requireNoError(t, rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).WriteRoster(held))
		_ = fetchRosterAsMember(t.Context(), settings, held.Serial)
		if present, err := rosterfile.ReadRoster(settings.RosterFile, settings.OperatorKey); err != nil || present.Equal(refused) {
			t.Errorf("%s: roster_file has the refused roster, or the error is %v", name, err)
		}
		requireNoError(t, os.WriteFile(settings.RosterFile, refused.Bytes(), 0o600))
		requireNoError(t, discardRefusedRosterFile(settings, slog.New(slog.DiscardHandler)))
		if isPresent(settings.RosterFile) {
			t.Errorf("%s: the node would start with the refused roster", name)
		}
	}
}

func TestPendingKeyFetchesNoUnsentRoster(t *testing.T) {
	for _, isUnsent := range []bool{false, true} {
		settings, signer, next := newMemberSettings(t)
		settings.JoinAddress = startFixedService(t, signer, enrollment.CheckInResponse{IsListed: true, Serial: next.Serial, IsUnsent: isUnsent}, next)
		requireNoError(t, os.Rename(settings.KeyFile, GetPendingKeyFile(settings)))
		err := new(keyWatcher).checkIn(t.Context(), settings)
		if isFetched := mapStoredRosters(settings)[0].Equal(next); isFetched == isUnsent {
			t.Errorf("IsUnsent is %t, the roster was fetched: %t, and the error is %v", isUnsent, isFetched, err)
		}
	}
}

func TestStepOfTheWallClockMovesNoKeyChange(t *testing.T) {
	var clock networkClock
	sample := time.Unix(1e9, 0)
	if clock.takeJump() {
		t.Error("a clock without a sample reports a jump")
	}
	clock.setTime(sample)
	clock.wallTime = clock.wallTime.Add(time.Hour) // The wall clock has since stepped back by as much.
	if elapsed := clock.getTime().Sub(sample); elapsed < 0 || elapsed > time.Minute || !clock.takeJump() || clock.takeJump() {
		t.Errorf("network time has advanced by %v; expected no step, and one report of the jump", elapsed)
	}
}
