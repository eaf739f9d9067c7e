package enrollment

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

var (
	testOperator   = keys.NewOperatorPrivate([keys.Size]byte{1})
	testInvitation = Invitation{Service{"join.example.org:7411", testOperator.Public(), 100}, Secret{2}}
)

func TestInvitationSurvivesMailButNotDamage(t *testing.T) {
	text := testInvitation.String()
	for _, variant := range []string{text, " \"" + text + "\"\r\n", "\ufeff" + text[:60] + "\r\n  " + text[60:] + ".", "Run `treecast join " + text + "`"} {
		if parsed, err := ParseInvitation(variant); err != nil || parsed != testInvitation {
			t.Errorf("%q gives %v and error %v; expected the invitation", variant, parsed, err)
		}
	}
	for index := range len(text) {
		for _, damaged := range []string{text[:index], text[:index] + text[index+1:]} {
			if _, err := ParseInvitation(damaged); err == nil {
				t.Errorf("%q is accepted", damaged)
			}
		}
	}
	for _, address := range []string{"", "host", "host:0", ":1", "user@host:1", "host/path:1", "a\x1bb:1"} {
		if _, err := ParseInvitation(Invitation{Service: Service{Address: address}}.String()); err == nil {
			t.Errorf("the address %q is accepted", address)
		}
	}
}

func FuzzParseInvitation(f *testing.F) {
	f.Add(testInvitation.String())
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := ParseInvitation(text); err == nil && !strings.Contains(strings.Join(strings.Fields(text), ""), parsed.String()) {
			t.Errorf("%q encodes back to %q", text, parsed)
		}
	})
}

func TestSecretReachesOnlyThePinnedOperator(t *testing.T) {
	signingKey, otherKey := keys.NewSigningPrivate([keys.Size]byte{3}), keys.NewSigningPrivate([keys.Size]byte{4})
	current := roster.NewSigner(testOperator, signingKey, 199)
	for name, test := range map[string]struct {
		signer   roster.Signer
		expected error
	}{
		"the current key":     {current, nil},
		"a later key":         {roster.NewSigner(testOperator, otherKey, 299), nil},
		"a retired key":       {roster.NewSigner(testOperator, otherKey, 99), errWrongService},
		"another operator":    {roster.NewSigner(keys.NewOperatorPrivate([keys.Size]byte{5}), signingKey, 199), errWrongService},
		"a copied delegation": {roster.Signer{Delegation: current.Delegation, Key: otherKey}, errWrongService},
	} {
		certificate, err := NewServiceCertificate(test.signer)
		if err != nil {
			t.Fatal(err)
		}
		member, callers := keys.NewMemberPrivate([keys.Size]byte{6}), make(chan keys.IdentityPublic, 1)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			identity, _ := GetClientIdentity(request.TLS)
			callers <- identity
			_, _ = io.WriteString(writer, `{"name": "North\u001b[2J"}`)
		}))
		server.Listener = tls.NewListener(server.Listener, NewServerConfig(func() *tls.Certificate { return &certificate }))
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.Start()
		service := testInvitation.Service
		service.Address = server.Listener.Addr().String()
		client, err := NewClient(service, member)
		if err != nil {
			t.Fatal(err)
		}
		response, err := client.Join(t.Context(), JoinRequest{Secret: testInvitation.Secret})
		server.Close()
		if !errors.Is(err, test.expected) || (len(callers) == 1) != (test.expected == nil) {
			t.Errorf("%s: error %v and %d requests; expected error %v", name, err, len(callers), test.expected)
		} else if err == nil && (<-callers != member.Public().Identity || response.Name != "North [2J") {
			t.Errorf("%s: the caller is misidentified, or the name %q is not sanitized", name, response.Name)
		}
	}
}

func TestRelayTestNeedsTheTokenAndBothProtocols(t *testing.T) {
	responder, err := StartResponder(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer responder.Close()
	// Port 0 gave the two sockets different ports.
	tcpAddress, udpAddress := responder.listener.Addr().(*net.TCPAddr).AddrPort(), responder.socket.LocalAddr().(*net.UDPAddr).AddrPort()
	if _, err := MeasureRelay(t.Context(), tcpAddress, Secret{}); err == nil || !strings.Contains(err.Error(), "did not complete") {
		t.Errorf("with a wrong token the error is %v; expected no upload", err)
	}
	if !isEchoing(udpAddress, responder.Token) || isEchoing(udpAddress, Secret{}) {
		t.Error("expected an echo of the token, and of nothing else")
	}
	_ = responder.socket.Close()
	silent, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(tcpAddress))
	if err != nil {
		t.Skipf("the UDP port is taken: %v", err)
	}
	defer silent.Close()
	if _, err := MeasureRelay(t.Context(), tcpAddress, responder.Token); err == nil || !strings.Contains(err.Error(), "UDP") {
		t.Errorf("without UDP the error is %v; expected that reason", err)
	}
}
