package test

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"treecast/client"
	"treecast/internal/testutil/seedtest"
)

func TestSecretFileGuardsItsTip(t *testing.T) {
	ctx := startParallelTest(t)
	desk, directory := startCluster(ctx, t, 5).Nodes[4], t.TempDir()
	tipFile, mistypedFile := filepath.Join(directory, "tip"), filepath.Join(directory, "mistyped")
	tipID := runJSONCommand[client.Receipt](ctx, t, desk.ConfigFile, "send", "--secret-file", tipFile, conversationTip)[0].ID
	waitForTipStatus(ctx, t, desk, tipID, "")

	mistyped := string(client.NewSecret())
	checkNoError(t, os.WriteFile(mistypedFile, []byte(mistyped+"\ntip_id "+tipID), 0o600))
	for _, command := range []string{"retract", "replies"} {
		checkCommandRefusal(ctx, t, desk, "mistyped digit", command, "--secret-file", mistypedFile)
	}
	checkNoError(t, os.WriteFile(mistypedFile, []byte(mistyped), 0o600))
	for file, isUnknown := range seedtest.IterateMap(map[string]bool{mistypedFile: true, tipFile: false}) {
		if receipt := runJSONCommand[client.Receipt](ctx, t, desk.ConfigFile, "retract", "--secret-file", file)[0]; receipt.IsTipUnknown != isUnknown {
			t.Errorf("the retraction with %s gave %+v", file, receipt)
		}
	}

	// With another secret, the desk is one that has never had the retraction.
	content, err := os.ReadFile(tipFile)
	checkNoError(t, err)
	formatChecksum := func(secret string) string { return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(secret))) }
	original, other := strings.Fields(string(content))[0], string(client.NewSecret())
	counts := strings.ReplaceAll(string(content[strings.LastIndex(string(content), "linked_count"):]), formatChecksum(original), formatChecksum(other))
	checkNoError(t, os.WriteFile(tipFile, []byte(other+"\n"+counts), 0o600))
	for _, command := range []string{"correct", "retract"} {
		checkCommandRefusal(ctx, t, desk, "tip_retracted", command, "--secret-file", tipFile, "A reason.")
	}
}

func TestOperatorsNodeSignsAQuestion(t *testing.T) {
	t.Parallel()
	network := startManagedNetwork(t)
	desk, tipFile := network.AdmitDesks(3, 1)[3], network.NewPath()
	tipID := strings.Fields(desk.Run("send", "--secret-file", tipFile, conversationTip))[1]
	configFlag := "--config=" + filepath.Join(network.GetStateDirectory(), "directory", "node.toml")
	network.Operator.WaitForOutput(conversationTip, "show", configFlag, tipID)
	network.Operator.Run("reply", configFlag, "--signed", tipID, conversationQuestion)
	desk.WaitForOutput(`question from "directory"`, "replies", "--secret-file", tipFile)
}
