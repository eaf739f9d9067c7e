package test

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestTailFollowsAcrossAnOutageDuringTheBacklog(t *testing.T) {
	ctx := startParallelTest(t)
	server, template, texts := startLogServer(t), createCluster(t, 4).Nodes[0], listFillers(1200)
	server.appendTips(texts...)
	server.proxy.setInterceptor("GET /v1/messages", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if request.URL.Query().Has("after") {
			server.proxy.removeInterceptor()
			dropRequest(writer, request, node)
		} else {
			node.ServeHTTP(writer, request)
		}
	})
	settings, err := os.ReadFile(template.ConfigFile)
	checkNoError(t, err)
	replacer := strings.NewReplacer(template.Config.APIAddress.String(), strings.TrimPrefix(server.proxy.url, "http://"),
		template.Config.APIToken, server.desk.Config.APIToken)
	checkNoError(t, os.WriteFile(template.ConfigFile, []byte(replacer.Replace(string(settings))), 0o600))

	command := exec.CommandContext(ctx, "treecast", "tail", "--follow", "--config", template.ConfigFile)
	output, err := command.StdoutPipe()
	checkNoError(t, err)
	checkNoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	lines := bufio.NewScanner(output)
	for _, expected := range texts {
		if !lines.Scan() || !strings.HasSuffix(lines.Text(), expected) {
			t.Fatalf("tail printed %q; expected %q", lines.Text(), expected)
		}
	}
}
