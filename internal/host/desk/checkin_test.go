package desk

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/rosterfile"
)

// startRefusingService returns the address of a join service that refuses every caller but accepted.
func startRefusingService(t *testing.T, signer roster.Signer, refusal enrollment.Refusal, accepted keys.IdentityPublic) string {
	certificate, err := enrollment.NewServiceCertificate(signer, netip.MustParseAddr("127.0.0.1"))
	requireNoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity, _ := enrollment.GetClientIdentity(request.TLS); identity != accepted {
			writer.WriteHeader(http.StatusForbidden)
		}
		_ = json.NewEncoder(writer).Encode(refusal)
	}))
	server.Listener = tls.NewListener(server.Listener, enrollment.NewServerConfig(func() *tls.Certificate { return &certificate }))
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestReadyNodeReportsTheServicesRefusal(t *testing.T) {
	settings, signer, _ := newMemberSettings(t)
	settings.JoinAddress = startRefusingService(t, signer, enrollment.Refusal{SerialInForce: 7}, keys.IdentityPublic{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var reportedSerial uint64
	fetchMissingRosters(ctx, settings, func() node.Status { return node.Status{IsReady: true, OutboundLinkCount: 2} }, slog.New(slog.DiscardHandler),
		checkInHandlers{handleKeyRefusal: func(serial uint64) {
			reportedSerial = serial
			cancel()
		}})
	if reportedSerial != 7 {
		t.Errorf("the reported serial is %d; expected 7", reportedSerial)
	}
}

func TestAcceptedCheckInEndsTheRefusal(t *testing.T) {
	t.Parallel()
	settings, signer, _ := newMemberSettings(t)
	acceptedSeed := [keys.Size]byte{1}
	settings.JoinAddress = startRefusingService(t, signer, enrollment.Refusal{SerialInForce: 7}, keys.NewMemberPrivate(acceptedSeed).Public().Identity)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var serials []uint64
	fetchMissingRosters(ctx, settings, func() node.Status { return node.Status{IsReady: true, OutboundLinkCount: 2} }, slog.New(slog.DiscardHandler),
		checkInHandlers{handleKeyRefusal: func(serial uint64) {
			requireNoError(t, os.WriteFile(settings.KeyFile, config.FormatMemberKey(acceptedSeed), 0o600))
			if serials = append(serials, serial); serial == 0 {
				cancel()
			}
		}})
	if !slices.Equal(serials, []uint64{7, 0}) {
		t.Errorf("the reported serials are %d; expected 7 and 0", serials)
	}
}

func TestNodeWithALostHostsLongerRosterTakesTheNetworks(t *testing.T) {
	settings, signer, base := newMemberSettings(t)
	var members []roster.Member
	for index := range roster.Index(base.MemberCount()) {
		members = append(members, base.Member(index))
	}
	lost, err := signer.Sign(base.Header, append(members, roster.Member{Keys: keys.NewMemberPrivate([keys.Size]byte{99}).Public()}))
	requireNoError(t, err)
	requireNoError(t, rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).WriteRoster(lost))
	newest := signVariant(t, signer, base, func(header *roster.Header) { header.Serial++ })
	settings.JoinAddress = startFixedService(t, signer, enrollment.CheckInResponse{IsListed: true, Serial: newest.Serial, HasSpread: true}, newest)
	status := node.Status{NeighborRosterSerial: newest.Serial, Warnings: []node.Warning{{Code: "roster_stale"}, {Code: "roster_refused"}}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = CreateKey(GetPendingKeyFile(settings))
	requireNoError(t, err)
	runCtx, cancelRun := context.WithCancelCause(ctx)
	if err := (&keyWatcher{cancelRun: cancelRun}).checkIn(ctx, settings); runCtx.Err() == nil {
		t.Errorf("a node with a pending key does not reopen; the error is %v", err)
	}
	requireNoError(t, advanceRosterFile(settings, newest))
	if waitForShorterRosterFile(ctx, settings, func() node.Status { return status }) == nil {
		t.Error("a node without a join service ignores its roster_file")
	}
	fetchMissingRosters(ctx, settings, func() node.Status { return status }, slog.New(slog.DiscardHandler),
		checkInHandlers{handleShorterRoster: func(shorter *shorterRosterError) {
			if status.NeighborRosterSerial = lost.Serial; shorter.isConfirmedBy(status) {
				t.Error("the service's answer counts without the neighbors")
			}
			requireNoError(t, shorter.storeRoster(settings))
			cancel()
		}})
	if serial := findNewestRoster(mapStoredRosters(settings)).Serial; serial != newest.Serial {
		t.Errorf("the node would start with roster %d; expected %d", serial, newest.Serial)
	}
}

func TestRefusalOfThePendingKeyOutlastsAnOutageOfTheService(t *testing.T) {
	settings, signer, _ := newMemberSettings(t)
	settings.JoinAddress = startRefusingService(t, signer, enrollment.Refusal{}, keys.IdentityPublic{})
	requireNoError(t, os.Rename(settings.KeyFile, GetPendingKeyFile(settings)))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	var watcher keyWatcher
	for _, ctx := range []context.Context{t.Context(), cancelled} {
		if err := watcher.checkIn(ctx, settings); !watcher.isRefused.Load() {
			t.Errorf("isRefused is false after the error %v", err)
		}
	}
	var restarted keyWatcher
	if _ = restarted.checkIn(cancelled, settings); !restarted.isRefused.Load() {
		t.Error("a restart during the outage clears isRefused")
	}
}

func TestDraftOfTheSecondReleaseOnlyCompletesItsOwnJoin(t *testing.T) {
	for reason, isSuccessExpected := range map[string]bool{enrollment.UsedInvitationPrefix: true, enrollment.RelayRefusalPrefix: false} {
		settings, signer, _ := newMemberSettings(t)
		draft, err := CreateKey(settings.KeyFile + ".draft")
		requireNoError(t, err)
		options := JoinOptions{ConfigFile: filepath.Join(filepath.Dir(settings.KeyFile), "node.toml"), Relay: RelayNo}
		requireNoError(t, SaveSettings(options.ConfigFile, settings))
		address := startRefusingService(t, signer, enrollment.Refusal{Reason: reason + "Details"}, draft.Public().Identity)
		_, err = Join(t.Context(), enrollment.Invitation{Service: enrollment.Service{Address: address, Operator: settings.OperatorKey}}, options)
		if _, isPending := listNewKeyFiles(settings)[draft.Public().Identity]; isPending != isSuccessExpected {
			t.Errorf("after %q, the draft is pending: %t; the error is %v", reason, isPending, err)
		}
	}
}

func TestRestoredRegistryDoesNotAcceptAKey(t *testing.T) {
	settings, signer, held := newMemberSettings(t)
	for _, isRestored := range []bool{true, false} {
		settings.JoinAddress = startFixedService(t, signer, enrollment.CheckInResponse{IsListed: true, Serial: held.Serial, IsRestored: isRestored}, held)
		if err := fetchRosterAsMember(t.Context(), settings, held.Serial); (err != nil) != isRestored {
			t.Errorf("IsRestored is %t, and the error is %v", isRestored, err)
		}
	}
}

func TestNodeWithoutAJoinServiceTakesTheRosterOfItsPendingKey(t *testing.T) {
	settings, signer, base := newMemberSettings(t)
	var members []roster.Member
	for index := range roster.Index(base.MemberCount()) {
		members = append(members, base.Member(index))
	}
	header := base.Header
	header.Revocations = roster.RevocationLog{IsPresent: true}.StartBranch(1).AddCancellation([]byte{0})
	stored, err := signer.Sign(header, members)
	requireNoError(t, err)
	requireNoError(t, rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).WriteRoster(stored))
	for index := range 2 * roster.MaxRevocationIDCount {
		header.Revocations = header.Revocations.StartBranch(uint32(2 + index)).AddCancellation([]byte{1, byte(index)})
	}
	pending, err := CreateKey(GetPendingKeyFile(settings))
	requireNoError(t, err)
	for _, isListed := range []bool{false, true} {
		timeout := 3 * pollInterval
		if header.Serial++; isListed {
			members[0].Keys, timeout = pending.Public(), time.Minute
		}
		newest, err := signer.Sign(header, members)
		requireNoError(t, err)
		requireNoError(t, advanceRosterFile(settings, newest))
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		shorter := waitForShorterRosterFile(ctx, settings, func() node.Status { return node.Status{} })
		if cancel(); shorter != nil != isListed {
			t.Errorf("roster_file lists the pending key: %t, and the result is %v", isListed, shorter)
		}
	}
}
