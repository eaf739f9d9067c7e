package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/testutil/apitest"
)

func (fixture *fixture) createToken(t *testing.T, name, scopes string) string {
	t.Helper()
	return fixture.createCredential(t, "/v1/tokens?name="+name+"&scope="+scopes, testToken)
}

func (fixture *fixture) createSessionOf(t *testing.T, token string) string {
	t.Helper()
	return fixture.createCredential(t, "/v1/sessions", fixture.createCredential(t, "/v1/login-codes", token))
}

func TestEachScopeAllowsOnlyItsRoutes(t *testing.T) {
	desk := newFixture(t, &fakeBackend{})
	for scope, allowedPrefixes := range map[string][]string{
		"read":    {"GET /v1/messages", "GET /v1/backfill", "GET /v1/replies", "GET /v1/keyring", "GET /v1/authors", "GET /v1/pins", "GET /v1/watches", "PATCH /v1/watches", "GET /v1/exclusions", "GET /v1/status", "GET /v1/notices", "POST /v1/login-codes"},
		"send":    {"POST /v1/broadcasts", "POST /v1/passphrases", "GET /v1/broadcasts", "PATCH /v1/broadcasts", "DELETE /v1/broadcasts", "GET /v1/channels", "DELETE /v1/channels", "GET /v1/status", "GET /v1/notices"},
		"curate":  {"PUT /v1/backfill", "DELETE /v1/backfill", "PUT /v1/pins", "DELETE /v1/pins", "PUT /v1/watches", "PATCH /v1/watches", "DELETE /v1/watches", "PUT /v1/exclusions", "DELETE /v1/exclusions"},
		"metrics": {"GET /metrics"},
	} {
		token := desk.createToken(t, scope, scope)
		for _, endpoint := range desk.handler.(*handler).routes {
			if endpoint.access == accessPublic {
				continue
			}
			request, expectedStatus := endpoint.method+" "+endpoint.path, http.StatusForbidden
			if endpoint.path == "/openapi.yaml" || endpoint.path == PairingPath || slices.ContainsFunc(allowedPrefixes, func(prefix string) bool { return strings.HasPrefix(request, prefix) }) {
				expectedStatus = http.StatusBadRequest // The query is checked after the authorization.
			}
			desk.checkAccess(t, scope, request+"?unknown=1", token, expectedStatus)
		}
	}
}

func TestInvalidTokenRequestsAreRefused(t *testing.T) {
	desk := newHandlerFixture(testToken, t.TempDir())
	desk.createToken(t, "taken", "READ,+send")
	for _, query := range []string{
		"name=taken&scope=read", "name=a", "name=a&scope=admin", "scope=read", "name=..&scope=read", "name=a%0Ab&scope=read", "name=%FF&scope=read",
		"scope=read&name=" + strings.Repeat("x", maxTokenNameSize+1),
	} {
		checkError(t, desk.sendRequest("POST", "/v1/tokens?"+query, ""), 400, "invalid_request")
	}
	checkError(t, desk.sendRequest("DELETE", "/v1/tokens/other", ""), 404, "not_found")
}

func TestTokenAndItsSessionsEndOnlyByRevocationOrANewAPIToken(t *testing.T) {
	directory := t.TempDir()
	desk := newHandlerFixture(testToken, directory)
	token, otherToken := desk.createToken(t, "a", "read"), desk.createToken(t, "b", "read")
	session, unusedCode := desk.createSessionOf(t, token), desk.createCredential(t, "/v1/login-codes", token)
	checkBoth := func(description string, checked *fixture, expectedStatus int) {
		checked.checkAccess(t, description+", token", "GET /v1/status", token, expectedStatus)
		checked.checkAccess(t, description+", session", "GET /v1/status", session, expectedStatus)
	}
	checkBoth("restarted node", newHandlerFixture(testToken, directory), 200)
	copied := t.TempDir() // A start with another api_token removes the tokens.
	requireNoError(t, os.CopyFS(copied, os.DirFS(directory)))
	checkBoth("changed api_token", newHandlerFixture(testToken+"0", copied), 401)
	desk.checkAccess(t, "reader's session", "POST /v1/broadcasts", session, 403)
	desk.checkAccess(t, "session without its grant", "GET /v1/status", strings.Replace(session, "-"+parseClaims(session).grant, "", 1), 401)
	desk.checkAccess(t, "api_token's session", "GET /v1/tokens", desk.createSessionOf(t, testToken), 401)

	desk.checkAccess(t, "revocation", "DELETE /v1/tokens/a", testToken, 200)
	desk.createToken(t, "a", "read")
	checkBoth("after the revocation", desk, 401)
	checkBoth("restart after the revocation", newHandlerFixture(testToken, directory), 401)
	desk.checkAccess(t, "unused code", "POST /v1/sessions", unusedCode, 401)
	desk.checkAccess(t, "other token", "GET /v1/status", otherToken, 200)

	waiting := &fixture{handler: NewWaitingHandler(testToken, directory, true, nil, readZeroRun)}
	waiting.checkAccess(t, "waiting node", "DELETE /v1/tokens/b", testToken, 200)
	newHandlerFixture(testToken, directory).checkAccess(t, "revoked at a waiting node", "GET /v1/status", otherToken, 401)
}

func TestUnstoredRevocationTakesEffectAndCanBeRepeated(t *testing.T) {
	directory := t.TempDir()
	desk := newHandlerFixture(testToken, directory)
	token, path := desk.createToken(t, "a", "read"), filepath.Join(directory, tokenDirectoryName)
	if err := errors.Join(os.Rename(path, path+".moved"), os.WriteFile(path, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	checkError(t, desk.sendRequest("DELETE", "/v1/tokens/a", ""), 500, "storage_failed")
	checkError(t, desk.sendRequest("POST", "/v1/tokens?name=b&scope=read", ""), 500, "storage_failed")
	desk.checkAccess(t, "unstored revocation", "GET /v1/status", token, 401)
	if err := errors.Join(os.Remove(path), os.Rename(path+".moved", path)); err != nil {
		t.Fatal(err)
	}
	desk.checkAccess(t, "repeat", "DELETE /v1/tokens/a", testToken, 200)
	newHandlerFixture(testToken, directory).checkAccess(t, "restarted node", "GET /v1/status", token, 401)
}

func TestTokenRevocationEndsAnIdleStream(t *testing.T) {
	desk := newFixture(t, &fakeBackend{})
	token := desk.createToken(t, "a", "read")
	var streams []io.Reader
	for _, bearer := range []string{token, desk.createSessionOf(t, token)} {
		request, _ := http.NewRequestWithContext(t.Context(), "GET", desk.server.URL+streamPath, nil)
		request.Header.Set("Authorization", "Bearer "+bearer)
		response, err := (&http.Client{Timeout: keepAliveInterval / 2}).Do(request)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatal(response, err)
		}
		defer response.Body.Close()
		streams = append(streams, response.Body)
	}
	desk.checkAccess(t, "revocation", "DELETE /v1/tokens/a", testToken, 200)
	if _, err := io.Copy(io.Discard, io.MultiReader(streams...)); err != nil {
		t.Errorf("the streams did not end: %v", err)
	}
}

func TestNamedTokenVerifiesTheNodeButCannotImpersonateIt(t *testing.T) {
	desk := newFixture(t, &fakeBackend{})
	token, impostorToken := desk.createToken(t, "a", "read"), desk.createToken(t, "b", "read")
	impostor := apitest.StartServer(t, impostorToken, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the impostor got a request") }))
	for _, bearer := range []string{testToken, token, impostorToken} {
		if _, err := client.New(desk.server.URL, bearer).GetStatus(t.Context()); err != nil {
			t.Error(err)
		}
		if _, err := client.New(impostor.URL, bearer).GetStatus(t.Context()); client.GetErrorCode(err) != client.CodeUnauthorized {
			t.Errorf("the error at the impostor is %v; expected unauthorized", err)
		}
	}
}

func TestStatusShowsAReaderNoBroadcast(t *testing.T) {
	backend := &fakeBackend{}
	backend.status.PendingCount, backend.status.Warnings = 3, []node.Warning{{Code: "broadcast_deferred"}, {Code: "catching_up"}}
	desk := newFixture(t, backend)
	var status client.Status
	response := desk.sendRequest("GET", "/v1/status", "", "Authorization", "Bearer "+desk.createToken(t, "a", "read"))
	if err := json.Unmarshal(response.Body.Bytes(), &status); err != nil || status.PendingCount != 0 || len(status.Warnings) != 1 || len(status.Scopes) != 1 {
		t.Errorf("the status is %s", response.Body)
	}
}

func TestReceiptKeepsItsOwnerAcrossARestart(t *testing.T) {
	stored := &fakeBackend{receipt: outbox.Receipt{ID: message.ID{1}}}
	process, laterProcess := &namespacedBackend{stored, "first"}, &namespacedBackend{stored, "second"}
	contexts := map[string]context.Context{"api_token": t.Context()}
	for _, name := range []string{"a", "b"} {
		ctx, release := caller{token: newTokenRecord(client.NamedToken{}, [32]byte{}), namespace: deriveNamespaceKey(name)}.newContext(t.Context())
		defer release()
		contexts[name] = ctx
	}
	owners := map[outbox.Owner]bool{{}: true}
	for _, sender := range []string{"a", "a", "api_token"} {
		_, err := process.Submit(contexts[sender], outbox.Submission{Payload: []byte("tip")}, time.Time{}, 0)
		if stored.receipt.Owner = stored.submissions[len(stored.submissions)-1].Owner; err != nil || owners[stored.receipt.Owner] {
			t.Errorf("the owner %x of %s is zero or repeated, with the error %v", stored.receipt.Owner, sender, err)
		}
		owners[stored.receipt.Owner] = true
		for name, ctx := range contexts {
			_, err := process.CancelBroadcast(ctx, stored.receipt.ID)
			_, laterErr := laterProcess.CancelBroadcast(ctx, stored.receipt.ID)
			if (err == nil) != (name == sender) || (laterErr == nil) != (name == sender || name == "api_token") {
				t.Errorf("%s cancelled the tip of %s with the error %v, and after a restart with %v", name, sender, err, laterErr)
			}
		}
	}
}

func FuzzChannelNameEncryption(f *testing.F) {
	key, otherKey := deriveNamespaceKey("a"), deriveNamespaceKey("b")
	f.Add("story\x00")
	f.Add(strings.Repeat("x", outbox.MaxChannelNameSize))
	f.Add(otherKey.encryptName("story"))
	f.Fuzz(func(t *testing.T, name string) {
		if _, isOwn := key.decryptName(name); isOwn {
			t.Errorf("%q is accepted as a ciphertext", name)
		}
		name = name[:min(len(name), outbox.MaxChannelNameSize)]
		encrypted := key.encryptName(name)
		if decrypted, isOwn := key.decryptName(encrypted); decrypted != name || !isOwn || !isEncryptedName(encrypted) || len(encrypted) != len(key.encryptName("")) {
			t.Errorf("%q is encrypted as %q, and decrypted as %q, %t", name, encrypted, decrypted, isOwn)
		}
	})
}

// closureRecorder sends the name of each closed channel to closedNames.
type closureRecorder struct {
	fakeBackend
	closedNames chan string
}

func (backend *closureRecorder) CloseChannel(_ context.Context, name string) (outbox.Closure, error) {
	backend.closedNames <- name
	return outbox.Closure{}, nil
}

func TestRevokingTheLastSendingTokenClosesOnlyEncryptedChannels(t *testing.T) {
	backend := &closureRecorder{closedNames: make(chan string, 4)}
	desk := newFixture(t, backend)
	encrypted := deriveNamespaceKey(desk.createToken(t, "a", "send")).encryptName("story")
	desk.createToken(t, "b", "send")
	desk.createToken(t, "c", "read")
	backend.channels = []outbox.ChannelSummary{{Name: "story"}, {Name: encrypted}}
	desk.checkAccess(t, "ciphertext as a name", "DELETE /v1/channels/"+encrypted, testToken, 404)
	desk.checkAccess(t, "first sender", "DELETE /v1/tokens/b", testToken, 200)
	desk.checkAccess(t, "last sender", "DELETE /v1/tokens/a", testToken, 200)
	if closedCount := len(backend.closedNames); closedCount != 2 || <-backend.closedNames != encrypted || <-backend.closedNames != outbox.UnlistedEncryptedChannels {
		t.Errorf("%d channels are closed; expected the encrypted one and the unlisted ones, once each", closedCount)
	}
}
