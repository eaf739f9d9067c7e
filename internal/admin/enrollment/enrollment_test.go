package enrollment

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strconv"
	"strings"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/transporttest"
)

var (
	loopback       = netip.MustParseAddr("127.0.0.1")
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
		if parsed, err := ParseInvitation(
			text,
		); err == nil &&
			!strings.Contains(strings.Join(strings.Fields(text), ""), parsed.String()) {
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
		certificate, err := NewServiceCertificate(test.signer, loopback)
		if err != nil {
			t.Fatal(err)
		}
		member, callers := keys.NewMemberPrivate([keys.Size]byte{6}), make(chan keys.IdentityPublic, 1)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			identity, _ := GetClientIdentity(request.TLS)
			callers <- identity
			_, _ = io.WriteString(writer, `{"name": "North\u001b[2J"}`)
		}))
		server.Listener = tls.NewListener(
			server.Listener,
			NewServerConfig(func() *tls.Certificate { return &certificate }),
		)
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
	address := transporttest.FindFreeAddresses(t, 1)[0]
	responder, err := StartResponder(t.Context(), address)
	if err != nil {
		t.Fatal(err)
	}
	defer responder.Close()
	if _, err := MeasureRelay(
		t.Context(),
		address,
		Secret{},
	); err == nil ||
		!strings.Contains(err.Error(), "forwarded to another host or program") {
		t.Errorf("with a wrong token the error is %v; expected no upload", err)
	}
	// This socket keeps the responder from binding the port, and echoes at most 1,000 bytes.
	limited, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		t.Fatal(err)
	}
	defer limited.Close()
	if _, err := MeasureRelay(
		t.Context(),
		address,
		responder.Token,
	); err == nil ||
		!strings.Contains(err.Error(), "does not answer UDP") {
		t.Errorf("without UDP the error is %v; expected that reason", err)
	}
	go func() {
		for buffer := make([]byte, 1000); ; {
			size, source, err := limited.ReadFromUDPAddrPort(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			_, _ = limited.WriteToUDPAddrPort(buffer[:size], source)
		}
	}()
	if _, err := MeasureRelay(
		t.Context(),
		address,
		responder.Token,
	); err == nil ||
		!strings.Contains(err.Error(), "drops UDP datagrams of 1232") {
		t.Errorf("without large datagrams the error is %v; expected that reason", err)
	}
	_ = limited.Close()
	if _, err := MeasureRelay(
		t.Context(),
		address,
		responder.Token,
	); err != nil ||
		isEchoing(netip.Addr{}, address, make([]byte, len(Secret{})), len(Secret{}), echoCount) {
		t.Errorf("the error is %v; expected an echo of the token, and of nothing else", err)
	}
}

func TestJoinSendsNothingToAServiceOfAnotherVersion(t *testing.T) {
	signer := roster.NewSigner(testOperator, keys.NewSigningPrivate([keys.Size]byte{3}), 199)
	delegation, _ := binary.Append(nil, binary.BigEndian, signer.Delegation)
	for expected, subject := range map[string]pkix.Name{
		"runs version 1; ask the operator to upgrade": {},
		"upgrade Treecast on the desk":                {SerialNumber: strconv.Itoa(wire.Version + 1)},
	} {
		certificate, err := newCertificate(
			signer.Key.Key,
			&x509.Certificate{Subject: subject, SubjectKeyId: delegation},
		)
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewUnstartedServer(
			http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the service got a request") }),
		)
		server.Listener = tls.NewListener(
			server.Listener,
			NewServerConfig(func() *tls.Certificate { return &certificate }),
		)
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.Start()
		client, err := NewClient(
			Service{Address: server.Listener.Addr().String(), Operator: signer.Operator},
			keys.NewMemberPrivate([keys.Size]byte{6}),
		)
		if err == nil {
			_, err = client.Join(t.Context(), JoinRequest{})
		}
		server.Close()
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v; expected %q", err, expected)
		}
	}
}

func TestServiceRefusesADeskOfTheFirstRelease(t *testing.T) {
	identity := keys.NewMemberPrivate([keys.Size]byte{6}).Identity
	_, err := GetClientIdentity(
		&tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: identity.Public()}}},
	)
	if refusal, isRefusal := errors.AsType[*Refusal](
		err,
	); !isRefusal ||
		!strings.Contains(refusal.Reason, "upgrade Treecast on the desk") {
		t.Errorf("the error is %v; expected a refusal that asks for an upgrade", err)
	}
}
