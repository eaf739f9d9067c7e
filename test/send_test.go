package test

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/host/api"
	"treecast/internal/host/daemon"
)

func TestSendIgnoresNoFlag(t *testing.T) {
	ctx := startParallelTest(t)
	desk := startCluster(ctx, t, 5).Nodes[1]
	submission := newTip("story", "a tip")
	submission.IdempotencyKey = "key"
	payloadSet{}.storeTips(ctx, t, desk, submission)
	for _, test := range []struct {
		flags        []string
		expectedCode int
	}{
		{[]string{"--last"}, 1},
		{[]string{"--public"}, 1},
		{[]string{"--channel", "other"}, 2},
		{[]string{"--idempotency-key", "other"}, 2},
		{[]string{"--channel", "story"}, 0},
		{nil, 0},
	} {
		command := exec.CommandContext(ctx, "treecast",
			slices.Concat([]string{"send"}, test.flags, []string{"--config", desk.ConfigFile, "--channel", "story", "--idempotency-key", "key", "a tip"})...)
		output, _ := command.CombinedOutput()
		if code := command.ProcessState.ExitCode(); code != test.expectedCode {
			t.Errorf("with %q, send exited with %d; expected %d: %s", test.flags, code, test.expectedCode, output)
		}
	}
}

func TestStrictSendChecksTheNetworkOfANodeThatWaitedForItsKey(t *testing.T) {
	ctx := startParallelTest(t)
	desk := startCluster(ctx, t, 5).Nodes[1]
	proxy := startAPIProxy(t, desk)
	waiting := api.NewWaitingHandler(desk.Config.APIToken, t.TempDir(), true, func() []client.Warning { return []client.Warning{{Code: client.WarningJoining}} }, daemon.ReadRun)
	proxy.setInterceptor("", func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		if request.Method == http.MethodPost {
			proxy.removeInterceptor()
		}
		waiting.ServeHTTP(writer, request)
	})
	replaceAPIAddress(t, desk.ConfigFile, desk.Config.APIAddress.String(), proxy.url)
	output, err := exec.CommandContext(ctx, "treecast", "send", "--config", desk.ConfigFile, "--strict", "--idempotency-key", "key", "a tip").CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("too small to hide a sender")) {
		t.Errorf("send ended with %v and printed %q; expected a refusal because of the network's size", err, output)
	}
}

func replaceAPIAddress(t *testing.T, configFile, address, proxyURL string) {
	settings, err := os.ReadFile(configFile)
	checkNoError(t, err)
	settings = bytes.ReplaceAll(settings, []byte(address), []byte(strings.TrimPrefix(proxyURL, "http://")))
	checkNoError(t, os.WriteFile(configFile, settings, 0o600))
}

func TestSendRepeatsItsFirstRequest(t *testing.T) {
	ctx := startParallelTest(t)
	desk := startCluster(ctx, t, 5).Nodes[1]
	proxy := startAPIProxy(t, desk)
	proxy.setInterceptor("", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		proxy.removeInterceptor()
		http.Error(writer, `{"error":"unavailable","message":"the node is shutting down"}`, http.StatusServiceUnavailable)
	})
	replaceAPIAddress(t, desk.ConfigFile, desk.Config.APIAddress.String(), proxy.url)
	output, _ := exec.CommandContext(ctx, "treecast", "send", "--config", desk.ConfigFile, "--strict", "a tip").CombinedOutput()
	if !bytes.Contains(output, []byte("too small to hide a sender")) {
		t.Errorf("send printed %q; expected the warning of the second status", output)
	}
}
