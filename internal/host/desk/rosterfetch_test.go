package desk

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
)

// newMemberSettings returns the files of a member with the first roster, and the roster after it.
func newMemberSettings(t *testing.T) (config.Node, roster.Signer, *roster.Roster) {
	root := keys.NewOperatorPrivate([keys.Size]byte{1})
	signer := roster.NewSigner(root, root.DeriveSigningKey(), 9)
	settings, err := NewSettings(root.Public(), 1).ResolvePaths(filepath.Join(t.TempDir(), "node.toml"))
	members := make([]roster.Member, roster.MinRelayCount)
	for index := range members {
		members[index] = roster.Member{
			Keys: keys.NewMemberPrivate([keys.Size]byte{byte(index)}).Public(), IsRelay: true,
			Address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+index)),
		}
	}
	first, firstErr := signer.Sign(roster.Header{Serial: 1, Parameters: roster.NewDefaultParameters(0)}, members)
	next, nextErr := signer.Sign(roster.Header{Serial: 2, Parameters: roster.NewDefaultParameters(0)}, members)
	if err = errors.Join(err, firstErr, nextErr); err == nil {
		err = errors.Join(config.WriteMemberKey(settings.KeyFile, [keys.Size]byte{}), os.WriteFile(settings.RosterFile, first.Bytes(), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	return settings, signer, next
}

// checkRosterFileIsReplaced runs work until roster_file holds expected.
func checkRosterFileIsReplaced(t *testing.T, settings config.Node, expected *roster.Roster, work func(context.Context)) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	hasRoster := func() bool {
		content, _ := os.ReadFile(settings.RosterFile)
		return bytes.Equal(content, expected.Bytes())
	}
	go func() {
		for ctx.Err() == nil && !hasRoster() {
			time.Sleep(50 * time.Millisecond)
		}
		cancel()
	}()
	if work(ctx); !hasRoster() {
		t.Errorf("roster_file lacks roster %d", expected.Serial)
	}
}

// startRosterService has a roster that has not spread.
func startRosterService(t *testing.T) (config.Node, *roster.Roster) {
	settings, signer, next := newMemberSettings(t)
	// The roster is published after the first check-in.
	serials := make(chan uint64, 1)
	serials <- 1
	settings.JoinAddress = startService(t, signer, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == enrollment.PathRoster {
			_, _ = writer.Write(next.Bytes())
			return
		}
		serial := <-serials
		_ = json.NewEncoder(writer).Encode(enrollment.CheckInResponse{IsListed: true, Serial: serial, HasSpread: serial == 1})
		serials <- next.Serial
	})
	return settings, next
}

func startService(t *testing.T, signer roster.Signer, handler http.HandlerFunc) (address string) {
	certificate, err := enrollment.NewServiceCertificate(signer, netip.MustParseAddr("127.0.0.1"))
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(handler)
	server.Listener = tls.NewListener(server.Listener, enrollment.NewServerConfig(func() *tls.Certificate { return &certificate }))
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestNodeFetchesNoRosterThatHasNotSpread(t *testing.T) {
	settings, _ := startRosterService(t)
	for range 2 {
		_ = fetchRosterAsMember(t.Context(), settings, 1)
	}
	if serial := mapStoredRosters(settings)[0].Serial; serial != 1 {
		t.Errorf("roster_file has serial %d; expected 1", serial)
	}
}

func TestStaleNodeFetchesTheRosterFromTheService(t *testing.T) {
	t.Parallel()
	settings, next := startRosterService(t)
	status := node.Status{OutboundLinkCount: 3, KnownRosterSerial: next.Serial, Warnings: []node.Warning{{Code: "roster_stale"}}}
	checkRosterFileIsReplaced(t, settings, next, func(ctx context.Context) {
		fetchMissingRosters(ctx, settings, func() node.Status { return status }, slog.New(slog.DiscardHandler), checkInHandlers{})
	})
}

func TestRefusalOfARegistryWithoutTheDesksRevocationsDoesNotCount(t *testing.T) {
	settings, signer, next := newMemberSettings(t)
	header, members := next.Header, make([]roster.Member, next.MemberCount())
	for index := range members {
		members[index] = next.Member(roster.Index(index))
	}
	header.Revocations = roster.RevocationLog{IsPresent: true}.AddRevocation([]keys.IdentityPublic{{1}})
	revoking, err := signer.Sign(header, members)
	if err != nil || os.WriteFile(settings.RosterFile, revoking.Bytes(), 0o600) != nil {
		t.Fatal("cannot store the roster", err)
	}
	for _, log := range []roster.RevocationLog{{IsPresent: true}, header.Revocations} {
		settings.JoinAddress = startService(t, signer, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusForbidden)
			_ = json.NewEncoder(writer).Encode(enrollment.Refusal{Reason: "revoked", SerialInForce: 5, Revocations: log})
		})
		err := fetchRosterAsMember(t.Context(), settings, revoking.Serial)
		if errors.As(err, new(*enrollment.Refusal)) != (len(log.IDs) > 0) {
			t.Errorf("with %d revocations at the service, the error is %#v", len(log.IDs), err)
		}
	}
}

func TestOnlyARosterBeyondTheDesksBranchesAwaitsItsNeighbors(t *testing.T) {
	settings, signer, next := newMemberSettings(t)
	header, members := next.Header, make([]roster.Member, next.MemberCount())
	for index := range members {
		members[index] = next.Member(roster.Index(index))
	}
	common := roster.RevocationLog{IsPresent: true}.StartBranch(1).AddCancellation([]byte{0})
	header.Revocations = common.StartBranch(100).AddCancellation([]byte{1})
	held, err := signer.Sign(header, members)
	if err != nil || os.WriteFile(settings.RosterFile, held.Bytes(), 0o600) != nil {
		t.Fatal("cannot store the roster", err)
	}
	for _, branchCount := range []int{1, roster.MaxRevocationBranchCount} {
		header.Serial, header.Revocations = held.Serial+1, common
		for index := range 2 * roster.MaxRevocationIDCount {
			header.Revocations = header.Revocations.StartBranch(uint32(2 + index%branchCount)).AddCancellation([]byte{2, byte(index)})
		}
		newest, _ := signer.Sign(header, members)
		settings.JoinAddress = startService(t, signer, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(newest.Bytes()) })
		service, _ := newServiceClient(settings, settings.KeyFile)
		err := fetchNewerRoster(t.Context(), settings, service, 0)
		if err == nil || errors.As(err, new(*shorterRosterError)) != (branchCount > 1) {
			t.Errorf("with %d further branches, the error is %#v", branchCount, err)
		}
	}
}
