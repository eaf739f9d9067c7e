package test

import (
	"bytes"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/host/devnet"
)

// runAsHolder runs a command that has only node's token and address, and returns its output.
func runAsHolder(t testing.TB, node devnet.Node, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "treecast", arguments...)
	command.Env = append(os.Environ(), "HOME="+t.TempDir(), "USERPROFILE="+t.TempDir(),
		"TREECAST_TOKEN="+node.Config.APIToken, "TREECAST_API_ADDRESS="+node.Config.APIAddress.String())
	command.Stderr = t.Output()
	output, err := command.Output()
	checkNoError(t, err)
	return strings.TrimSpace(string(output))
}

// createTokenHolder returns node with a new named token in place of its api_token.
func createTokenHolder(t *testing.T, node devnet.Node, name, scopes string) devnet.Node {
	node.Config.APIToken = runAsHolder(t, node, "token", "create", name, "--scope", scopes)
	node.Client = client.New(node.Config.APIURL(), node.Config.APIToken)
	return node
}

func TestNamedTokensShareNothingOfTheOutbox(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, expected := startCluster(ctx, t, 5), payloadSet{}
	desk := cluster.Nodes[4]
	holders := []devnet.Node{desk, createTokenHolder(t, desk, "politics", "send"), createTokenHolder(t, desk, "sports", "read,send")}
	status, err := desk.Client.GetStatus(ctx)
	checkNoError(t, err)
	submission := newTip(strings.Repeat("n", outbox.MaxChannelNameSize), "equal text")
	submission.IdempotencyKey, submission.IdempotencyStamp, submission.IsUnlimited = "equal key", status.IdempotencyStamp, true
	var receipts []client.Receipt
	for _, holder := range holders {
		receipts = append(receipts, expected.storeTips(ctx, t, holder, submission)...)
	}
	if len(expected) != len(holders) {
		t.Fatalf("the receipts are %+v; expected three broadcasts", receipts)
	}
	for index, holder := range holders {
		for ownerIndex, receipt := range receipts {
			if _, err := holder.Client.GetReceipt(ctx, receipt.ID); (err == nil) != (index == ownerIndex) {
				t.Errorf("token %d reads the receipt of token %d with error %v", index, ownerIndex, err)
			}
		}
	}
	expected.storeTips(ctx, t, holders[1], newTip("harbour-story", "other text"))
	checkFilesLack(t, filepath.Dir(desk.ConfigFile), "harbour-story", holders[1].Config.APIToken)
	checkFilesLack(t, desk.Config.DataDir, "harbour-story", "politics")
	if _, err := holders[2].Client.CloseChannel(ctx, "harbour-story"); client.GetErrorCode(err) != client.CodeNotFound || !strings.Contains(err.Error(), `"harbour-story"`) {
		t.Errorf("closing another token's channel gives %v", err)
	}
	runAsHolder(t, holders[1], "channel", "close", "harbour-story")

	cluster.KillNode(desk.Index)
	restartNode(ctx, t, cluster, desk.Index)
	checkChannel := func(index int) {
		if channels, err := holders[index].Client.ListChannels(ctx); err != nil || len(channels) != 1 || channels[0].Name != submission.Channel || channels[0].Tag != receipts[index].Tag {
			t.Errorf("token %d has the channels %+v with error %v; expected only its own", index, channels, err)
		}
	}
	for index, holder := range holders {
		checkChannel(index)
		expected.broadcastTips(ctx, t, holder, submission)
	}
	if len(expected) != len(holders)+1 {
		t.Errorf("the repeats have made further broadcasts: %v", expected)
	}
	expected.checkDeliveries(ctx, t, cluster.Nodes[:1])

	runAsHolder(t, desk, "token", "revoke", "politics")
	if _, err := holders[1].Client.ListChannels(ctx); client.GetErrorCode(err) != client.CodeUnauthorized {
		t.Errorf("the revoked token gets %v", err)
	}
	if list := runAsHolder(t, desk, "token", "list"); strings.Contains(list, "politics") || !strings.Contains(list, "sports  read,send") {
		t.Errorf("the list is %q", list)
	}
	checkChannel(2)
	runAsHolder(t, desk, "token", "close-channels")
	if channels, err := holders[2].Client.ListChannels(ctx); err != nil || len(channels) != 0 {
		t.Errorf("after close-channels, the channels are %+v with error %v", channels, err)
	}
	checkChannel(0)
}

func checkFilesLack(t *testing.T, directory string, secrets ...string) {
	t.Helper()
	checkNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // A directory or a removed file has no content.
		for _, secret := range secrets {
			if bytes.Contains(content, []byte(secret)) {
				t.Errorf("%s contains %q", path, secret)
			}
		}
		return err
	}))
}

func TestInboxOfANamedTokenEndsWithIt(t *testing.T) {
	ctx := startParallelTest(t)
	tab, desk := startBrowser(ctx, t), startCluster(ctx, t, 5).Nodes[4]
	holder := createTokenHolder(t, desk, "reporter", "read,send")
	tab.openInbox(holder)
	tab.pressKeys("n")
	tab.pasteDraft("from a named token")
	tab.activateControl("#send")
	tab.waitForText("#outcomes", "Accepted.")
	runAsHolder(t, desk, "token", "revoke", "reporter")
	tab.waitForText("body", "This tab is not signed in")
}
