package desk_test

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
	"treecast/internal/host/devnet"
)

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestJoinKeepsItsKeyAcrossALostAnswer(t *testing.T) {
	operator := keys.NewOperatorPrivate([keys.Size]byte{1})
	certificate, err := enrollment.NewServiceCertificate(roster.NewSigner(operator, operator.DeriveSigningKey(), 1), netip.MustParseAddr("127.0.0.1"))
	checkNoError(t, err)
	requests := make(chan enrollment.JoinRequest, 3)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == enrollment.PathUDPTest {
			http.Error(writer, "{}", http.StatusForbidden)
			return
		}
		var join enrollment.JoinRequest
		_ = json.NewDecoder(request.Body).Decode(&join)
		if requests <- join; len(requests) == 1 {
			panic(http.ErrAbortHandler)
		}
		_ = json.NewEncoder(writer).Encode(enrollment.JoinResponse{Name: "North"})
	}))
	server.Listener = tls.NewListener(server.Listener, enrollment.NewServerConfig(func() *tls.Certificate { return &certificate }))
	server.Start()
	defer server.Close()
	port, release, err := devnet.ReservePorts(1)
	checkNoError(t, err)
	defer release()
	invitation := enrollment.Invitation{Service: enrollment.Service{Address: server.Listener.Addr().String(), Operator: operator.Public()}}
	options := desk.JoinOptions{ConfigFile: filepath.Join(t.TempDir(), "new", "node.toml"), Relay: desk.RelayNo, Port: uint16(port)}

	if _, err := desk.Join(t.Context(), invitation, options); err == nil {
		t.Fatal("a join without an answer succeeded")
	}
	if _, err := os.Stat(options.ConfigFile); err == nil {
		t.Fatal("a failed join left a configuration")
	}
	var joined [2]config.Node
	var pending [2]enrollment.MemberKeys
	for index := range joined {
		_, err = desk.Join(t.Context(), invitation, options)
		checkNoError(t, err)
		joined[index], err = config.Load(options.ConfigFile)
		checkNoError(t, err)
		member, err := config.ReadMemberKey(desk.GetPendingKeyFile(joined[index]))
		checkNoError(t, err)
		pending[index] = enrollment.MemberKeys(member.Public())
	}
	if lost, repeated, rejoined := <-requests, <-requests, <-requests; lost.Keys != pending[0] || repeated.Keys != pending[0] || rejoined.Keys != pending[1] {
		t.Error("expected the repeat to present the same key, and each pending key to be the presented one")
	}
	if pending[0] == pending[1] || joined[0] != joined[1] {
		t.Error("expected a second join to change the key and nothing else")
	}
	invitation.Operator = keys.OperatorPublic{2}
	if _, err := desk.Join(t.Context(), invitation, options); err == nil || !strings.Contains(err.Error(), "belongs to another network") {
		t.Errorf("the error is %v; expected a refusal to overwrite the desk", err)
	}
}
