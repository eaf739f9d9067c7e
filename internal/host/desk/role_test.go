package desk_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"testing"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
	"treecast/internal/host/devnet"
)

// startMockService admits every desk, as a relay if it offers to.
func startMockService(t *testing.T, requests chan<- enrollment.JoinRequest) enrollment.Invitation {
	root, loopback := keys.NewOperatorPrivate([keys.Size]byte{1}), netip.MustParseAddr("127.0.0.1")
	certificate, err := enrollment.NewServiceCertificate(roster.NewSigner(root, root.DeriveSigningKey(), 1), loopback)
	checkNoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == enrollment.PathUDPTest {
			http.Error(writer, "{}", http.StatusForbidden)
			return
		}
		var join enrollment.JoinRequest
		var response enrollment.JoinResponse
		_ = json.NewDecoder(request.Body).Decode(&join)
		if requests <- join; join.Relay != nil {
			response.RelayAddress = netip.AddrPortFrom(loopback, join.Relay.Port)
		}
		_ = json.NewEncoder(writer).Encode(response)
	}))
	server.Listener = tls.NewListener(server.Listener, enrollment.NewServerConfig(func() *tls.Certificate { return &certificate }))
	server.Start()
	t.Cleanup(server.Close)
	return enrollment.Invitation{Service: enrollment.Service{Address: server.Listener.Addr().String(), Operator: root.Public()}}
}

func TestPlainJoinKeepsTheRoleAndPortOfTheLastJoin(t *testing.T) {
	requests := make(chan enrollment.JoinRequest, 1)
	invitation, configFile := startMockService(t, requests), filepath.Join(t.TempDir(), "node.toml")
	port, release, err := devnet.ReservePorts(2)
	checkNoError(t, err)
	defer release()
	joinWith := func(mode desk.RelayMode, port int) *enrollment.RelayOffer {
		_, err := desk.Join(t.Context(), invitation, desk.JoinOptions{ConfigFile: configFile, Relay: mode, Port: uint16(port)})
		checkNoError(t, err)
		return (<-requests).Relay
	}
	if joinWith(desk.RelayNo, port); joinWith(desk.RelayDefault, 0) != nil {
		t.Error("a desk that had declined to relay offers its address")
	}
	joinWith(desk.RelayAuto, port+2)
	offer := joinWith(desk.RelayDefault, 0)
	if offer == nil || int(offer.Port) != port+2 {
		t.Errorf("the offer is %+v; expected port %d", offer, port+2)
	}
	if offer == nil || !offer.IsDefault {
		t.Error("the service cannot tell a stored role, which may be obsolete, from the user's request")
	}
	if offer == nil || !offer.IsRequired {
		t.Error("a failed test would spend a relay's invitation and end its role")
	}
}

func TestJoinRefusesTheAPIPort(t *testing.T) {
	invitation := startMockService(t, make(chan enrollment.JoinRequest, 2))
	port, release, err := devnet.ReservePorts(1)
	checkNoError(t, err)
	defer release()
	options := desk.JoinOptions{ConfigFile: filepath.Join(t.TempDir(), "node.toml"), Port: uint16(port)}
	_, err = desk.Join(t.Context(), invitation, options)
	checkNoError(t, err)
	options.Port++
	if _, err = desk.Join(t.Context(), invitation, options); err == nil {
		t.Error("the desk is a relay at its own API port")
	}
}

func TestDraftOfAnotherInvitationIsNotReused(t *testing.T) {
	requests := make(chan enrollment.JoinRequest, 1)
	invitation, directory := startMockService(t, requests), t.TempDir()
	port, release, err := devnet.ReservePorts(1)
	checkNoError(t, err)
	defer release()
	options := desk.JoinOptions{ConfigFile: filepath.Join(directory, "node.toml"), Relay: desk.RelayNo, Port: uint16(port)}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, _ = desk.Join(cancelled, invitation, options)
	drafts, _ := filepath.Glob(filepath.Join(directory, "node.key.draft*"))
	stolen, err := config.ReadMemberKey(drafts[0])
	checkNoError(t, err)
	invitation.Secret[0]++
	_, err = desk.Join(t.Context(), invitation, options)
	checkNoError(t, err)
	if (<-requests).Keys.Identity == stolen.Public().Identity {
		t.Error("the new key is the earlier draft")
	}
}

func TestRelayTestUsesTheListenAddress(t *testing.T) {
	invitation := startMockService(t, make(chan enrollment.JoinRequest, 2))
	requests := make(chan enrollment.JoinRequest, 1)
	port, release, err := devnet.ReservePorts(2)
	checkNoError(t, err)
	defer release()
	options := desk.JoinOptions{ConfigFile: filepath.Join(t.TempDir(), "node.toml"), Port: uint16(port)}
	_, err = desk.Join(t.Context(), invitation, options)
	checkNoError(t, err)
	settings, err := config.Read(options.ConfigFile)
	checkNoError(t, err)
	settings.ListenAddress = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), options.Port)
	checkNoError(t, desk.SaveSettings(options.ConfigFile, settings))
	runningNode, err := enrollment.StartResponder(t.Context(), settings.ListenAddress)
	checkNoError(t, err)
	defer runningNode.Close()
	options.Port += 2
	if _, err = desk.Join(t.Context(), startMockService(t, requests), options); err == nil && (<-requests).Relay.Port != 0 {
		t.Error("the desk has offered a port that its node will not bind")
	}
}

func TestDeskWithADownloadBudgetDoesNotRelay(t *testing.T) {
	requests := make(chan enrollment.JoinRequest, 1)
	invitation, configFile := startMockService(t, requests), filepath.Join(t.TempDir(), "node.toml")
	port, release, err := devnet.ReservePorts(1)
	checkNoError(t, err)
	defer release()
	joinWith := func(mode desk.RelayMode, budget *float64) error {
		_, err := desk.Join(t.Context(), invitation, desk.JoinOptions{ConfigFile: configFile, Relay: mode, Port: uint16(port), DownloadMbitsPerSecond: budget})
		return err
	}
	if joinWith(desk.RelayYes, new(1.0)) == nil || joinWith(desk.RelayNo, new(0.1)) == nil || joinWith(desk.RelayNo, new(-1.0)) == nil || len(requests) > 0 {
		t.Fatal("a join as a relay, or with too low a budget, has used the invitation")
	}
	for _, budget := range []*float64{new(1.0), nil} {
		checkNoError(t, joinWith(desk.RelayAuto, budget))
		if settings, err := config.Read(configFile); (<-requests).Relay != nil || settings.DownloadMbitsPerSecond != 1 {
			t.Errorf("the desk offers to relay, or has the budget %v with error %v; expected 1", settings.DownloadMbitsPerSecond, err)
		}
	}
}
