package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/testutil/require"
)

// newDeviceFixtures returns one node's loopback API and the API of its HTTPS listener.
func newDeviceFixtures(t *testing.T, backend Backend) (local, listener *fixture) {
	local = newFixture(t, backend)
	shared := local.handler.(*handler)
	shared.deviceSite.Host = "127.0.0.1"
	return local, &fixture{handler: DeviceHandler{shared}}
}

func (fixture *fixture) createPairingCode(t *testing.T, query string) string {
	t.Helper()
	var pairing client.Pairing
	requireNoError(t, json.Unmarshal(fixture.sendRequest("POST", "/v1/pairing-codes?"+query, "").Body.Bytes(), &pairing))
	code, hasPrefix := strings.CutPrefix(pairing.Link, "https://127.0.0.1/#pair=")
	require.Equal(t, "the link has the listener's URL", hasPrefix, true)
	return code
}

func (fixture *fixture) pairDevice(t *testing.T, query string) string {
	t.Helper()
	return fixture.createCredential(t, PairingPath, fixture.createPairingCode(t, query))
}

func TestListenerAcceptsOnlyDevicesAndOnlyTheirRoutes(t *testing.T) {
	local, listener := newDeviceFixtures(t, &fakeBackend{})
	reader, editor := local.pairDevice(t, "name=reader"), local.pairDevice(t, "name=editor&scope=read,send,curate")
	others := []string{"", testToken, local.createToken(t, "named", "read,send,curate,metrics"), local.createSessionOf(t, testToken),
		local.createSessionOf(t, editor), local.createPairingCode(t, "name=unused")}
	localPaths := []string{"/v1/token", "/v1/pairing-codes", "/v1/login-codes", "/v1/sessions", "/v1/envelopes", "/metrics"}
	for _, endpoint := range local.handler.(*handler).routes {
		request := endpoint.method + " " + endpoint.path + "?unknown=1" // The query is checked after the authorization.
		if endpoint.method == "POST" && endpoint.path == PairingPath {
			continue
		}
		for index, credential := range others {
			listener.checkAccess(t, fmt.Sprint("credential ", index), request, credential, 401)
		}
		readerStatus, editorStatus := 400, 400
		if endpoint.access == accessSend || endpoint.access == accessCurate {
			readerStatus = 403
		}
		if slices.ContainsFunc(localPaths, func(prefix string) bool { return strings.HasPrefix(endpoint.path, prefix) }) {
			readerStatus, editorStatus = 403, 403
		}
		listener.checkAccess(t, "reader", request, reader, readerStatus)
		listener.checkAccess(t, "editor", request, editor, editorStatus)
	}
	for _, header := range [][2]string{{"Host", "rebound.test"}, {"Host", "127.0.0.1:1"}, {"Origin", "null"}, {"Origin", "http://127.0.0.1"}, {"Sec-Fetch-Site", "same-site"}} {
		checkError(t, listener.sendRequest("GET", "/v1/status", "", "Authorization", "Bearer "+reader, header[0], header[1]), 403, "forbidden")
	}
	checkError(t, local.sendRequest("POST", "/v1/pairing-codes?name=a&scope=metrics", ""), 400, "invalid_request")
	checkError(t, local.sendRequest("POST", "/v1/pairing-codes?name=reader", ""), 400, "invalid_request")
	listener.checkAccess(t, "unpairing", "DELETE /v1/devices", reader, 200)
	listener.checkAccess(t, "unpaired device", "GET /v1/status", reader, 401)
	listener.checkAccess(t, "other device", "GET /v1/status", editor, 200)
}

func TestPairingCodeWorksOnceAndExpires(t *testing.T) {
	local, listener := newDeviceFixtures(t, &fakeBackend{})
	code := local.createPairingCode(t, "name=phone")
	responses := make([]*httptest.ResponseRecorder, 8)
	var requests sync.WaitGroup
	for index := range responses {
		requests.Go(func() {
			responses[index] = listener.sendRequest("POST", PairingPath, "", "Authorization", "Bearer "+code)
		})
	}
	requests.Wait()
	responses = slices.DeleteFunc(responses, func(response *httptest.ResponseRecorder) bool { return response.Code == http.StatusUnauthorized })
	require.Equal(t, "number of pairings", len(responses), 1)
	var device client.NamedToken
	requireNoError(t, json.Unmarshal(responses[0].Body.Bytes(), &device))
	require.Equal(t, "scopes", client.JoinScopes(device.Scopes), "read")
	listener.checkAccess(t, "device of a reused code", "GET /v1/status", device.Token, 401)
	namesake := local.createToken(t, "phone", "read")
	listener.checkAccess(t, "used code", "POST "+PairingPath, code, 401)
	local.checkAccess(t, "later token with the device's name", "GET /v1/status", namesake, 200)

	cancelled := local.createPairingCode(t, "name=tablet")
	local.checkAccess(t, "revocation before the pairing", "DELETE /v1/tokens/tablet", testToken, 200)
	listener.checkAccess(t, "revoked code", "POST "+PairingPath, cancelled, 401)
	replaced, expired := local.createPairingCode(t, "name=tablet"), local.createPairingCode(t, "name=tablet")
	local.handler.(*handler).pairings.findCode(expired).expiry = time.Now()
	listener.checkAccess(t, "replaced code", "POST "+PairingPath, replaced, 401)
	listener.checkAccess(t, "expired code", "POST "+PairingPath, expired, 401)
	for index := range maxPairingCount - 1 {
		local.createPairingCode(t, fmt.Sprint("name=", index))
	}
	checkError(t, local.sendRequest("POST", "/v1/pairing-codes?name=further", ""), 429, "busy")
}

func TestDeviceCannotSeeThatTheDeskSends(t *testing.T) {
	backend := &fakeBackend{}
	backend.status.IsReady = true
	local, listener := newDeviceFixtures(t, backend)
	device := local.pairDevice(t, "name=phone&scope=read,send,curate")
	readResponses := func() (text string) {
		var status client.Status
		requireNoError(t, json.Unmarshal(listener.sendRequest("GET", "/v1/status", "", "Authorization", "Bearer "+device).Body.Bytes(), &status))
		status.IdempotencyStamp = "" // It has the time and a random salt.
		for _, target := range []string{"/v1/broadcasts", "/v1/channels", receiptPathPrefix + backend.receipt.ID.String()} {
			text += listener.sendRequest("GET", target, "", "Authorization", "Bearer "+device).Body.String()
		}
		return fmt.Sprintf("%+v %s", status, text)
	}
	before := readResponses()
	local.sendRequest("POST", "/v1/broadcasts?channel=story", "tip")
	backend.receipt.Owner = backend.submissions[0].Owner
	backend.progress, backend.channels = []outbox.Progress{{Receipt: backend.receipt}}, []outbox.ChannelSummary{{Name: "story"}}
	backend.status.IsReady, backend.status.PendingCount, backend.status.Chain.PooledCount, backend.status.Counters[0] = false, 1, 1, 1
	backend.status.Warnings = []node.Warning{{Code: "broadcast_deferred"}, {Code: "broadcast_withheld"}, {Code: node.WarningCheckingChannels}}
	require.Equal(t, "the device's responses while the api_token sends", readResponses(), before)
}
