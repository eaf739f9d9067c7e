package deviceserver

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"treecast/client"
	"treecast/internal/host/api"
	"treecast/internal/host/config"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/testutil/apitest"
	"treecast/internal/testutil/require"
)

type idleBackend struct{ api.Backend }

func (idleBackend) GetStatus(context.Context) (api.Status, error) { return api.Status{}, nil }

// fixture is a listener on loopback. local has the api_token.
type fixture struct {
	t            *testing.T
	server       *Server
	local        *client.Client
	address, url string
	apiToken     string
	httpClient   *http.Client
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startListener(t *testing.T, isBehindProxy bool) *fixture {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	log, err := store.Open(t.TempDir(), inboxlog.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, log.Close()) })
	address, directory, transport := socket.Addr().String(), t.TempDir(), &http.Transport{}
	f := &fixture{t: t, apiToken: rand.Text(), address: address, url: "http://" + address, httpClient: &http.Client{Transport: transport, Timeout: time.Minute}}
	f.server, err = New(config.HTTPS{Address: netip.MustParseAddrPort(address), IsBehindProxy: isBehindProxy}, f.apiToken, directory, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	f.server.pairingRate = newAddressLimiter(0, pairingAttemptBurst) // No test depends on its own speed.
	if !isBehindProxy {
		f.url, transport.TLSClientConfig = "https://"+address, &tls.Config{RootCAs: newAuthorityPool(t, f.server.certificates.current)}
	}
	localHandler, devices := api.NewHandlers(f.apiToken, directory, idleBackend{}, log, f.server.GetSite())
	localServer := apitest.StartServer(t, f.apiToken, localHandler)
	f.local = client.New(localServer.URL, f.apiToken)
	server, listener := f.server.Prepare(socket, devices)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		localServer.Close()
	})
	return f
}

func newAuthorityPool(t *testing.T, certificate *tls.Certificate) *x509.CertPool {
	authority, err := x509.ParseCertificate(certificate.Certificate[1])
	requireNoError(t, err)
	pool := x509.NewCertPool()
	pool.AddCert(authority)
	return pool
}

// sendRequest takes headers as pairs of name and value.
func (f *fixture) sendRequest(requestLine, token string, headers ...string) *http.Response {
	f.t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.url+path, nil)
	requireNoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Add(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := f.httpClient.Do(request)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	return response
}

func (f *fixture) checkStatus(expected int, requestLine, token string, headers ...string) {
	f.t.Helper()
	response := f.sendRequest(requestLine, token, headers...)
	require.Equal(f.t, "status of "+requestLine, response.StatusCode, expected)
}

func (f *fixture) createCode(name string) (link, code string) {
	pairing, err := f.local.CreatePairing(f.t.Context(), client.NamedToken{Name: name, Scopes: []client.Scope{client.ScopeRead, client.ScopeSend}})
	requireNoError(f.t, err)
	_, code, _ = strings.Cut(pairing.Link, client.PairingFragment)
	return pairing.Link, code
}

func (f *fixture) pairDevice(name string) (token string) {
	_, code := f.createCode(name)
	body, err := io.ReadAll(f.sendRequest("POST /v1/devices", code, "X-Forwarded-For", "192.0.2.200").Body)
	requireNoError(f.t, err)
	_, token, _ = strings.Cut(string(body), `"token":"`)
	return strings.TrimSuffix(token, "\"}\n")
}

func TestAnonymousClientGetsOnlyThePage(t *testing.T) {
	f := startListener(t, false)
	for _, path := range []string{"/", "/assets/main.js", "/assets/invisible.js", "/serviceworker.js", "/assets/inbox.webmanifest", authorityPath} {
		f.checkStatus(200, "GET "+path, "")
		f.checkStatus(403, "GET "+path, "", "Host", "rebound.test")
		f.checkStatus(401, "POST "+path, "")
	}
	for _, path := range []string{"/assets/", "/assets/.", "/assets/..", "/assets/../web.go", "/assets/%2e%2e%2fweb.go", "/https.pem", "/openapi.yaml", "/v1/status", "/v1/devices"} {
		f.checkStatus(401, "GET "+path, f.apiToken)
	}
	f.checkStatus(http.StatusRequestHeaderFieldsTooLarge, "GET /", strings.Repeat("x", maxHeaderSize+8<<10))
}

func TestCommandsPinTheDeskWithoutItsCertificate(t *testing.T) {
	f, other := startListener(t, false), startListener(t, false)
	link, _ := f.createCode("station")
	if _, _, err := client.PairDevice(t.Context(), strings.Replace(link, f.address, other.address, 1)); err == nil || !strings.Contains(err.Error(), "is not the node") {
		t.Errorf("pairing with another desk gives the error %v; expected a refusal in the handshake", err)
	}
	url, device, err := client.PairDevice(t.Context(), link)
	requireNoError(t, err)
	status, err := client.New(url, device.Token).GetStatus(t.Context())
	requireNoError(t, err)
	require.Equal(t, "scopes", client.JoinScopes(status.Scopes), "read,send")
}

func TestPairingAttemptsAreLimitedPerAddress(t *testing.T) {
	for _, isBehindProxy := range []bool{false, true} {
		f := startListener(t, isBehindProxy)
		for index := range pairingAttemptBurst {
			f.checkStatus(401, "POST /v1/devices", "guess", "X-Forwarded-For", fmt.Sprintf("192.0.2.%d, 2001:db8::%d", index, index))
		}
		_, code := f.createCode("phone")
		f.checkStatus(429, "POST /v1/devices", code, "X-Forwarded-For", "192.0.2.99", "X-Forwarded-For", "2001:db8::ffff")
		var statusCodes []int // Each of these addresses shares the exhausted bucket with a probability of 1 in 1,024.
		for index := range 4 {
			statusCodes = append(statusCodes, f.sendRequest("POST /v1/devices", "guess", "X-Forwarded-For", fmt.Sprint("192.0.2.", index)).StatusCode)
		}
		require.Equal(t, "another forwarded address may try", strings.Contains(fmt.Sprint(statusCodes), "401"), isBehindProxy)
	}
}

func TestStreamsAreBoundedOutlastIdleSocketsAndEndAtRevocation(t *testing.T) {
	f := startListener(t, true)
	token, otherToken := f.pairDevice("phone"), f.pairDevice("tablet")
	var streams []io.Reader
	for range maxDeviceRequestCount {
		streams = append(streams, f.sendRequest("GET /v1/messages/stream", token).Body)
	}
	f.checkStatus(503, "GET /v1/status", token)
	var sockets []net.Conn
	for range 2 * maxConnectionCount {
		socket, err := net.Dial("tcp", f.address)
		requireNoError(t, err)
		defer socket.Close()
		sockets = append(sockets, socket)
	}
	f.checkStatus(200, "GET /v1/status", otherToken)
	f.server.connections.mutex.Lock()
	openCount := len(f.server.connections.open)
	f.server.connections.mutex.Unlock()
	if _, err := sockets[0].Read(make([]byte, 1)); err == nil || openCount > maxConnectionCount {
		t.Errorf("%d connections are open, and the oldest idle one gives the error %v", openCount, err)
	}
	f.checkStatus(503, "GET /v1/status", token) // All streams are still open.
	requireNoError(t, f.local.RevokeToken(t.Context(), "phone"))
	_, err := io.Copy(io.Discard, io.MultiReader(streams...))
	requireNoError(t, err)
	f.checkStatus(401, "GET /v1/status", token)
}

func TestFullTableReplacesAConnectionOfTheAddressWithTheMost(t *testing.T) {
	var table connectionTable
	quiet, busy := getClientPrefix(netip.MustParseAddr("192.0.2.1")), getClientPrefix(netip.MustParseAddr("::ffff:192.0.2.2"))
	table.addConnection(&connection{address: quiet})
	table.addConnection(&connection{address: busy, isProtected: true})
	for range maxConnectionCount - 2 {
		require.Equal(t, "evicted connection", table.addConnection(&connection{address: busy}), nil)
	}
	require.Equal(t, "evicted connection", table.addConnection(&connection{address: quiet}), table.open[2])
}

func TestRequestsOfAllDevicesAreBounded(t *testing.T) {
	var table requestTable
	var release func()
	for index := range maxRequestCount {
		var err error
		release, err = table.admitRequest(t.Context(), fmt.Sprint(index), netip.Prefix{})
		requireNoError(t, err)
	}
	_, err := table.admitRequest(t.Context(), "further", netip.Prefix{})
	require.Equal(t, "error beyond the limit", client.GetErrorCode(err), client.CodeUnavailable)
	release()
	_, err = table.admitRequest(t.Context(), "further", netip.Prefix{})
	requireNoError(t, err)
}

func TestRatesRefuseFurtherRequestsAndHandshakes(t *testing.T) {
	f := startListener(t, true)
	token := f.pairDevice("phone")
	server := &Server{devices: f.server.devices, anonymousRate: newAddressLimiter(0, 0)}
	for credential, expectedStatus := range map[string]int{"guess": 503, token: 200} {
		request, response := httptest.NewRequestWithContext(addConnection(t.Context(), &connection{}), "GET", f.url+"/v1/status", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+credential)
		server.serveRequest(response, request)
		require.Equal(t, "status at an address without any rate left", response.Code, expectedStatus)
	}
	for _, bursts := range [][2]int{{0, 1}, {1, 0}} {
		socket, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		defer socket.Close()
		go func() {
			addressRate, totalRate := newAddressLimiter(0, bursts[0]), rate.NewLimiter(0, bursts[1])
			_, _ = limitedListener{socket, &connectionTable{}, &handshakeLimiter{&requestTable{}, addressRate, addressRate, totalRate, totalRate}}.Accept()
		}()
		dialed, err := net.Dial("tcp", socket.Addr().String())
		requireNoError(t, err)
		defer dialed.Close()
		requireNoError(t, dialed.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err = dialed.Read(make([]byte, 1))
		require.Equal(t, "result of a refused connection", err, io.EOF)
	}
}

func TestCertificateLastsUntilItsHostChangesOrItExpires(t *testing.T) {
	directory, now := t.TempDir(), time.Now()
	loadSerial := func(hostName string, at time.Time) string {
		source := certificateSource{settings: config.HTTPS{URL: "https://" + hostName}, directory: directory, logger: slog.New(slog.DiscardHandler)}
		requireNoError(t, source.loadCertificate(at))
		_, err := source.current.Leaf.Verify(x509.VerifyOptions{DNSName: hostName, Roots: newAuthorityPool(t, source.current), CurrentTime: at})
		requireNoError(t, err)
		require.Equal(t, "the stored key can sign certificates", source.current.Leaf.IsCA, false)
		return source.current.Leaf.SerialNumber.String()
	}
	first := loadSerial("desk.example", now)
	require.Equal(t, "serial after a restart", loadSerial("desk.example", now.Add(generatedLifetime/2)), first)
	loadSerial("desk.example", now.Add(generatedLifetime))
	loadSerial("[fd00::1]", now)

	path := filepath.Join(directory, generatedFileName)
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	require.Equal(t, "number of stored keys", strings.Count(string(text), "BEGIN PRIVATE KEY"), 1)
	given := certificateSource{settings: config.HTTPS{CertificateFile: path, KeyFile: path}, logger: slog.New(slog.DiscardHandler)}
	requireNoError(t, given.loadCertificate(now))
	renewed := loadSerial("renewed.example", now)
	require.Equal(t, "serial after the file's renewal", given.getCertificate(now.Add(reloadInterval)).Leaf.SerialNumber.String(), renewed)
	requireNoError(t, os.Remove(path))
	require.Equal(t, "serial after the file's loss", given.getCertificate(now.Add(2*reloadInterval)).Leaf.SerialNumber.String(), renewed)
}
