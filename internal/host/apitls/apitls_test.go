package apitls_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"treecast/internal/host/apitls"
	"treecast/internal/testutil/apitest"
)

const testToken = "0123456789abcdef"

func echoPath(writer http.ResponseWriter, request *http.Request) {
	fmt.Fprint(writer, request.URL.Path)
}

func TestOnePortServesBothProtocolsBesideASilentClient(t *testing.T) {
	server := apitest.StartServer(t, testToken, http.HandlerFunc(echoPath))
	silent, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: apitls.NewClientConfig(testToken)}, Timeout: time.Minute}
	for _, scheme := range []string{"http", "https"} {
		response, err := httpClient.Get(strings.Replace(server.URL, "http", scheme, 1) + "/path")
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil || string(body) != "/path" {
			t.Errorf("over %s, the body is %q and the error %v; expected /path", scheme, body, err)
		}
	}
}

func TestHandshakeFailsWithAnotherToken(t *testing.T) {
	server := apitest.StartServer(t, testToken, http.HandlerFunc(echoPath))
	if _, err := tls.Dial("tcp", server.Listener.Addr().String(), apitls.NewClientConfig("another token")); !errors.Is(err, apitls.ErrWrongKey) {
		t.Errorf("the handshake returned %v; expected ErrWrongKey", err)
	}
}

// Programs in other languages derive the key as docs/api.md describes. The expected value is from OpenSSL.
func TestKeyDerivationIsStable(t *testing.T) {
	const expected = "7900d7884e1b40692296d5affe16c0f51c598da14500c0d18d3eb3fb4045d852"
	server := apitest.StartServer(t, testToken, http.HandlerFunc(echoPath))
	connection, err := tls.Dial("tcp", server.Listener.Addr().String(), apitls.NewClientConfig(testToken))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if key := fmt.Sprintf("%x", connection.ConnectionState().PeerCertificates[0].PublicKey); key != expected {
		t.Errorf("the public key is %s; expected %s", key, expected)
	}
}
