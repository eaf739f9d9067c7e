package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"treecast/client"
	"treecast/internal/host/devnet"
)

func TestAPIDocumentation(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 6)
	t.Run("curl", func(t *testing.T) { runCurlExamples(ctx, t, cluster.Nodes[0]) })
	t.Run("Go", func(t *testing.T) { runGoExample(ctx, t, cluster.Nodes[2]) })
	t.Run("OpenAPI", func(t *testing.T) { checkOpenAPIDescription(ctx, t, cluster.Nodes[1]) })
}

// runCurlExamples runs each command in docs/api.md that a "# prints" line follows.
func runCurlExamples(ctx context.Context, t *testing.T, node devnet.Node) {
	for _, program := range []string{"bash", "curl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the examples need %s on the PATH", program)
		}
	}
	page, err := os.ReadFile("../docs/api.md")
	checkNoError(t, err)
	definition := regexp.MustCompile(`(?m)^PIN=.*\ncall\(\) .*\n`).FindString(string(page))
	examples := regexp.MustCompile(`(?m)^(.+)\n# prints (.+)$`).FindAllStringSubmatch(string(page), -1)
	if expectedCount := strings.Count(string(page), `"$URL/`); len(examples) != expectedCount || expectedCount == 0 {
		t.Fatalf("%d of %d examples state their output", len(examples), expectedCount)
	}
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("the proxy received %s %s", request.Method, request.URL)
	}))
	defer proxy.Close()
	url := "https://" + node.Config.APIAddress.String()
	checkOutput := func(commandLine, expected string) {
		command := exec.CommandContext(ctx, "bash", "-c", definition+commandLine)
		command.Env = append(os.Environ(), "URL="+url, "TOKEN="+node.Config.APIToken, "TREECAST_CONFIG="+node.ConfigFile,
			"http_proxy="+proxy.URL, "no_proxy=", "NO_PROXY=")
		if output, err := command.CombinedOutput(); !strings.Contains(string(output), expected) {
			t.Errorf("%s printed %q with error %v; expected %s", commandLine, output, err, expected)
		}
	}
	for _, example := range examples {
		checkOutput(example[1], example[2])
	}

	// A form would carry the file's name, and a repeat of a pending tip would be another broadcast.
	checkOutput(`echo text | call -F 'tip=@-;filename=from-alice.txt' "$URL/v1/broadcasts"`, "multipart form")
	checkOutput(`call --retry 2 --data-binary once "$URL/v1/broadcasts?channel=retry&timeout=0s"`, `"state":"pending"`)
	checkOutput(`call --data-binary next "$URL/v1/broadcasts?channel=retry&timeout=0s"`, `"sequence":2,`)

	impostor := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("another listener received %s %s", request.Method, request.URL)
	}))
	defer impostor.Close()
	url = impostor.URL
	checkOutput(`call --data-binary tip "$URL/v1/broadcasts"; echo "exit $?"`, "exit 90")
	checkOutput(`PIN=; call --data-binary tip "$URL/v1/broadcasts"`, "PIN")
}

// runGoExample builds the program in docs/api.md as another module, with the commands that follow it.
func runGoExample(ctx context.Context, t *testing.T, node devnet.Node) {
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip("the example needs bash on the PATH")
	}
	page, err := os.ReadFile("../docs/api.md")
	checkNoError(t, err)
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```.*?```sh\n(.*?)```").FindSubmatch(page)
	if blocks == nil {
		t.Fatal("docs/api.md has no Go program with commands after it")
	}
	sourceDirectory, err := filepath.Abs("..")
	checkNoError(t, err)
	command := exec.CommandContext(ctx, "bash", "-ec", string(blocks[2]))
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), "GOFLAGS=", "SOURCE="+sourceDirectory, "URL="+node.Config.APIURL(), "TOKEN="+node.Config.APIToken)
	checkNoError(t, os.WriteFile(filepath.Join(command.Dir, "main.go"), blocks[1], 0o600))
	if output, err := command.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("The tip is accepted")) {
		t.Errorf("the example printed %q with error %v; expected an accepted tip", output, err)
	}
}

// describedAPI checks a node's responses against the description that it serves.
type describedAPI struct {
	t           *testing.T
	url, token  string
	secret      client.Secret
	passphrase  client.Passphrase
	description *openapi3.T
	router      routers.Router
	isCalled    map[string]bool // by operation ID
}

func (api *describedAPI) sendRequest(ctx context.Context, requestLine, body string) *http.Response {
	method, target, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(ctx, method, api.url+target, strings.NewReader(body))
	checkNoError(api.t, err)
	request.Header.Set("Authorization", "Bearer "+api.token)
	if api.passphrase != "" {
		request.Header.Set(client.PassphraseHeader, string(api.passphrase))
	}
	if api.secret != "" {
		request.Header.Set(client.SecretHeader, string(api.secret))
	}
	response, err := http.DefaultClient.Do(request)
	checkNoError(api.t, err)
	api.t.Cleanup(func() { response.Body.Close() })
	return response
}

// checkResponse returns the body, or the data of a stream's first event.
func (api *describedAPI) checkResponse(ctx context.Context, requestLine, requestBody string, expectedStatus int) (body []byte) {
	t := api.t
	t.Helper()
	response := api.sendRequest(ctx, requestLine, requestBody)
	route, pathParameters, err := api.router.FindRoute(response.Request)
	checkNoError(t, err)
	isStream := response.Header.Get("Content-Type") == "text/event-stream"
	if isStream {
		for lines := bufio.NewScanner(response.Body); body == nil && lines.Scan(); {
			_, body, _ = bytes.Cut(lines.Bytes(), []byte("data: "))
		}
		var entry any
		checkNoError(t, json.Unmarshal(body, &entry))
		err = api.description.Components.Schemas["Entry"].Value.VisitJSON(entry)
	} else {
		body, err = io.ReadAll(response.Body)
	}
	checkNoError(t, err)
	err = openapi3filter.ValidateResponse(ctx, &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: response.Request, PathParams: pathParameters, Route: route},
		Status:                 response.StatusCode, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true, ExcludeResponseBody: isStream},
	})
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("%s: response is %d %.300s with error %v; expected a valid %d", requestLine, response.StatusCode, body, err, expectedStatus)
	}
	api.isCalled[route.Operation.OperationID] = true
	return body
}

func checkOpenAPIDescription(ctx context.Context, t *testing.T, node devnet.Node) {
	api := &describedAPI{t: t, url: node.Config.APIURL(), token: node.Config.APIToken, isCalled: map[string]bool{}}
	var err error
	api.description, err = openapi3.NewLoader().LoadFromIoReader(api.sendRequest(ctx, "GET /openapi.yaml", "").Body)
	checkNoError(t, err)
	api.description.Servers[0].URL = api.url
	api.router, err = legacy.NewRouter(api.description)
	checkNoError(t, err)

	var receipt client.Receipt
	checkNoError(t, json.Unmarshal(api.checkResponse(ctx, "POST /v1/broadcasts?channel=a&unlimited=true&timeout=0s", "first", 202), &receipt))
	api.checkResponse(ctx, "GET /v1/broadcasts", "", 200)
	api.checkResponse(ctx, "PATCH /v1/broadcasts/"+receipt.ID+"?release=true", "", 409)
	api.checkResponse(ctx, "POST /v1/broadcasts?channel=a&new_channel=true", "unlinked", 409)
	api.checkResponse(ctx, "POST /v1/broadcasts?channel=b&timeout=2m", "second", 201)
	api.checkResponse(ctx, "POST /v1/broadcasts", strings.Repeat("x", client.MaxPayloadSize+1), 413)
	api.checkResponse(ctx, "GET /v1/broadcasts/"+receipt.Tag, "", 404)
	api.checkResponse(ctx, "GET /v1/messages?after=x", "", 400)
	waitUntil(ctx, t, "the node delivers its first tip", func() bool {
		_, err := node.Client.GetMessage(ctx, receipt.ID)
		return err == nil
	})
	for _, requestLine := range []string{
		"GET /v1/messages/" + receipt.ID, "PUT /v1/pins/" + receipt.ID, "GET /v1/pins", "DELETE /v1/pins/" + receipt.ID,
		"PUT /v1/watches/a?match=first", "PATCH /v1/watches/a", "GET /v1/watches", "GET /v1/messages/stream?watch=a", "DELETE /v1/watches/a",
		"PUT /v1/exclusions/a?match=spam&whole_words=true", "GET /v1/exclusions", "GET /v1/messages?exclude=true&fingerprints=true", "DELETE /v1/exclusions/a",
		"GET /v1/broadcasts/" + receipt.ID, "GET /v1/channels", "DELETE /v1/channels/a", "GET /v1/messages", "GET /v1/messages/stream",
		"PUT /v1/backfill/search?match=first&since=2027-01-08T17:00:00Z", "GET /v1/backfill/search", "GET /v1/backfill/messages",
		"GET /v1/messages/search?text=SECOND", "GET /v1/status", "GET /v1/notices", "GET /metrics", "GET /openapi.yaml", "DELETE /v1/backfill/search",
	} {
		api.checkResponse(ctx, requestLine, "", 200)
	}
	var keyring client.NewKeyring
	checkNoError(t, json.Unmarshal(api.checkResponse(ctx, "POST /v1/passphrases", "", 200), &keyring))
	api.passphrase = keyring.Passphrase
	api.checkResponse(ctx, "POST /v1/broadcasts", "with a keyring", 201)
	api.checkResponse(ctx, "GET /v1/keyring", "", 200)
	api.passphrase, api.secret = "", client.NewSecret()
	api.checkResponse(ctx, "DELETE /v1/broadcasts", "", 404)
	checkNoError(t, json.Unmarshal(api.checkResponse(ctx, "POST /v1/broadcasts", "third", 201), &receipt))
	api.checkResponse(ctx, "DELETE /v1/broadcasts/"+receipt.ID, "", 409)
	api.checkResponse(ctx, "POST /v1/broadcasts?timeout=0s&kind=question&signed=true&to="+receipt.ID, "question", 202)
	api.checkResponse(ctx, "POST /v1/broadcasts?kind=retraction", "", 201)
	api.checkResponse(ctx, "GET /v1/replies", "", 200)
	tip, err := node.Client.GetMessage(ctx, receipt.ID)
	checkNoError(t, err)
	api.checkResponse(ctx, "GET /v1/authors/"+tip.AuthorKey, "", 200)
	api.checkResponse(ctx, "GET /v1/messages", "", 200)
	api.checkResponse(ctx, "POST /v1/tokens?name=a&scope=read,send", "", 201)
	for _, requestLine := range []string{"GET /v1/tokens", "DELETE /v1/token-channels", "DELETE /v1/tokens/a"} {
		api.checkResponse(ctx, requestLine, "", 200)
	}
	api.checkResponse(ctx, "POST /v1/pairing-codes?name=a", "", 400)
	api.checkResponse(ctx, "POST /v1/devices", "", 401)
	api.checkResponse(ctx, "DELETE /v1/devices", "", 400)
	var code client.Credential
	checkNoError(t, json.Unmarshal(api.checkResponse(ctx, "POST /v1/login-codes", "", 201), &code))
	api.token = code.Token
	api.checkResponse(ctx, "POST /v1/sessions", "", 201)
	api.checkResponse(ctx, "GET /v1/status", "", 401)
	api.checkResponse(ctx, "POST /v1/envelopes", "not encrypted", 401)

	for path, item := range api.description.Paths.Map() {
		for method, operation := range item.Operations() {
			if !api.isCalled[operation.OperationID] {
				t.Errorf("this test does not call %s %s", method, path)
			}
		}
	}
}
