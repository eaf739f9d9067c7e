package api

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
)

func TestOtherOriginsAreRefusedEvenWithTheToken(t *testing.T) {
	backend := &fakeBackend{}
	fixture := newFixture(t, backend)
	for _, header := range [][]string{
		{"Host", "rebound.invalid:7401"}, {"Host", "127.0.0.1.invalid"}, {"Host", "localhost.invalid"}, {"Host", "0.0.0.0:7401"}, {"Host", ""},
		{"Origin", "http://other.invalid"}, {"Origin", "http://127.0.0.1:8000"}, {"Origin", "null"},
		{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site"},
	} {
		for _, request := range []string{"POST /v1/broadcasts", "OPTIONS /v1/broadcasts", "GET /v1/messages", "GET /"} {
			method, target, _ := strings.Cut(request, " ")
			checkError(t, fixture.sendRequest(method, target, "tip", header...), 403, "forbidden")
		}
	}
	if len(backend.submissions) > 0 {
		t.Error("a submission from another origin reached the backend")
	}
	for _, host := range []string{"127.0.0.2:7401", "[::1]:7401", "LOCALHOST:7401"} {
		if response := fixture.sendRequest("GET", "/v1/status", "", "Host", host, "Origin", "http://"+host, "Sec-Fetch-Site", "same-origin"); response.Code != 200 {
			t.Errorf("status for the host %s is %d; expected 200", host, response.Code)
		}
	}
}

// newHandlerFixture has no server and no store, so that it can run under synctest.
func newHandlerFixture(apiToken, sessionDirectory string) *fixture {
	return &fixture{handler: NewHandler(apiToken, sessionDirectory, &fakeBackend{}, logStorage{LogReader: repeatingLog{}, WatchStorage: unreadableWatches{}})}
}

// createCredential posts to target with token, and returns the new token.
func (fixture *fixture) createCredential(t *testing.T, target, token string) string {
	t.Helper()
	var credential client.Credential
	response := fixture.sendRequest("POST", target, "", "Authorization", "Bearer "+token)
	if err := json.Unmarshal(response.Body.Bytes(), &credential); err != nil || response.Code != http.StatusCreated {
		t.Fatalf("response to %s is %d %s", target, response.Code, response.Body)
	}
	return credential.Token
}

func (fixture *fixture) checkAccess(t *testing.T, description, request, token string, expectedStatus int) {
	t.Helper()
	method, target, _ := strings.Cut(request, " ")
	if response := fixture.sendRequest(method, target, "", "Authorization", "Bearer "+token); response.Code != expectedStatus {
		t.Errorf("%s: status of %s is %d; expected %d", description, request, response.Code, expectedStatus)
	}
}

func TestLoginCodesAndSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		node := newHandlerFixture(testToken, directory)
		code := node.createCredential(t, "/v1/login-codes", testToken)
		node.checkAccess(t, "login code", "GET /v1/status", code, 401)
		session := node.createCredential(t, "/v1/sessions", code)
		node.checkAccess(t, "session", "GET /v1/status", session, 200)
		node.checkAccess(t, "session", "POST /v1/login-codes", session, 401)
		node.checkAccess(t, "session", "POST /v1/sessions", session, 401)
		node.checkAccess(t, "extended expiry", "GET /v1/status", "9"+session, 401)
		newHandlerFixture(testToken, directory).checkAccess(t, "restarted node", "GET /v1/status", session, 200)
		newHandlerFixture(testToken+"0", directory).checkAccess(t, "changed API token", "GET /v1/status", session, 401)

		stolenCode, unusedCode := node.createCredential(t, "/v1/login-codes", testToken), node.createCredential(t, "/v1/login-codes", testToken)
		stolenSession := node.createCredential(t, "/v1/sessions", stolenCode)
		node.checkAccess(t, "second use", "POST /v1/sessions", stolenCode, 401)
		time.Sleep(loginCodeLifetime + time.Second)
		node.checkAccess(t, "expired code", "POST /v1/sessions", unusedCode, 401)
		for range maxLoginCount {
			node.createCredential(t, "/v1/login-codes", testToken)
		}
		node.checkAccess(t, "full table", "POST /v1/login-codes", testToken, 429)
		node.checkAccess(t, "revoked session", "GET /v1/status", stolenSession, 401)
		node.checkAccess(t, "other session", "GET /v1/status", session, 200)
		time.Sleep(sessionLifetime)
		node.checkAccess(t, "expired session", "GET /v1/status", session, 401)
	})
}

func FuzzIdentifyCaller(f *testing.F) {
	auth := newAuthenticator(testToken, f.TempDir())
	existing := session{1 << 40, "id"}
	if err := auth.sessions.addSession(existing).waitForResult(); err != nil {
		f.Fatal(err)
	}
	f.Add(newAuthenticator("another token", f.TempDir()).signSession(sessionClaims{session: existing}))
	f.Add(auth.tokens.prefix + "secret")
	f.Add(auth.signSession(sessionClaims{existing, "00"}))
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := auth.identifyCaller(token); token != testToken && err == nil {
			t.Errorf("the token %q is accepted", token)
		}
	})
}
