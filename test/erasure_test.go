package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/testutil/outboxtest"
)

// secret is a byte string that would mark its holder as a sender.
type secret struct {
	name  string
	value []byte
	// isPublic: every member's inbox log holds it, as does every directory's database.
	isPublic bool
}

// readNodeFiles returns a node's data directory, log, keys and configuration by path.
func readNodeFiles(t *testing.T, node devnet.Node) map[string][]byte {
	t.Helper()
	contentByPath, directory := map[string][]byte{}, filepath.Dir(node.ConfigFile)
	checkNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if contentByPath[path], err = os.ReadFile(filepath.Join(directory, path)); os.IsNotExist(err) {
				return nil // a temporary file has been renamed
			}
		}
		return err
	}))
	return contentByPath
}

// listEncodings returns value raw, in hexadecimal, and in base64 at each alignment.
func listEncodings(value []byte) [][]byte {
	encodings := [][]byte{value, hex.AppendEncode(nil, value), bytes.ToUpper(hex.AppendEncode(nil, value))}
	for offset := range 3 {
		aligned := value[offset:][:(len(value)-offset)/3*3]
		encodings = append(encodings, base64.StdEncoding.AppendEncode(nil, aligned), base64.URLEncoding.AppendEncode(nil, aligned))
	}
	return encodings
}

// findSecrets returns the names of the secrets of which a node's files hold the first 16 bytes.
func findSecrets(t *testing.T, node devnet.Node, secrets []secret) []string {
	t.Helper()
	found, contentByPath := map[string]bool{}, readNodeFiles(t, node)
	settings, err := config.Load(node.ConfigFile)
	checkNoError(t, err)
	decrypted, err := outboxtest.DecryptFile(settings.OperatorKey.NetworkID(), filepath.Join(settings.DataDir, "outbox"))
	checkNoError(t, err)
	contentByPath["the decrypted outbox"] = decrypted
	for path, content := range contentByPath {
		for _, candidate := range secrets {
			isExempt := candidate.isPublic && (strings.HasPrefix(path, "data/inbox/") || path == "data/directory.db" || strings.HasPrefix(path, "data/directory.index/"))
			if !isExempt && slices.ContainsFunc(listEncodings(candidate.value[:16]), func(encoded []byte) bool { return bytes.Contains(content, encoded) }) {
				found[candidate.name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(found))
}

func listSecrets(t *testing.T, submission client.Submission, receipt client.Receipt) []secret {
	t.Helper()
	id, err := hex.DecodeString(receipt.ID)
	checkNoError(t, err)
	tag, err := hex.DecodeString(receipt.Tag)
	checkNoError(t, err)
	keyDigest, payloadDigest := sha256.Sum256([]byte(submission.IdempotencyKey)), sha256.Sum256(submission.Payload)
	return []secret{
		{"ID", id, true}, {"tag", tag, true}, {"payload", submission.Payload, true}, {"payload digest", payloadDigest[:], false},
		{"idempotency key", []byte(submission.IdempotencyKey), false}, {"idempotency key digest", keyDigest[:], false},
	}
}

// findChannelKey returns the 32 bytes of content from which tag is derived.
func findChannelKey(t *testing.T, content []byte, network keys.NetworkID, payload []byte, tag string) []byte {
	t.Helper()
	hour := message.GetHour(clock.Network(time.Now().UnixNano()))
	for ; len(content) >= ed25519.SeedSize; content = content[1:] {
		for _, hour := range []message.Hour{hour + 1, hour, hour - 1} {
			first, err := message.Draft{Hour: hour, Payload: payload, Form: message.FormOriginal}.Sign(network, message.ChannelKey(content))
			if checkNoError(t, err); first.Tag().String() == tag {
				return content[:ed25519.SeedSize]
			}
		}
	}
	t.Fatal("the outbox file does not hold the open channel's key")
	return nil
}

func TestFilesDoNotShowAcceptedTipsOrClosedChannels(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 6)
	sender, idle, expected := cluster.Nodes[1], cluster.Nodes[2], payloadSet{}
	checkFound := func(stage string, secrets []secret, expectedNames ...string) {
		t.Helper()
		if found := findSecrets(t, sender, secrets); !slices.Equal(found, expectedNames) {
			t.Fatalf("%s, the sender's files hold %q; expected %q", stage, found, expectedNames)
		}
	}
	checkEqualToIdleNode := func(stage string) {
		t.Helper()
		if actual, expected := len(readNodeFiles(t, sender)["data/outbox"]), len(readNodeFiles(t, idle)["data/outbox"]); actual != expected {
			t.Fatalf("%s, the sender's outbox has %d bytes and that of an idle node %d", stage, actual, expected)
		}
	}
	newSubmission := func(channel string) client.Submission {
		return client.Submission{Payload: generatePayload(100), IdempotencyKey: rand.Text(), Channel: channel}
	}

	oneShot, inChannel := newSubmission(""), newSubmission(rand.Text())
	receipts := expected.storeTips(ctx, t, sender, inChannel, oneShot)
	oneShotSecrets, channelSecrets := listSecrets(t, oneShot, receipts[1]), listSecrets(t, inChannel, receipts[0])
	checkFound("while the tip is pending", oneShotSecrets, "ID", "payload", "tag")
	channelKey := []secret{
		{"channel key", findChannelKey(t, readNodeFiles(t, sender)["data/outbox"], cluster.Roster.NetworkID(), inChannel.Payload, receipts[0].Tag), false},
		{"channel name", []byte(inChannel.Channel), false},
	}
	checkFound("while the channel is open", channelKey, "channel key", "channel name")
	_, err := sender.Client.CloseChannel(ctx, inChannel.Channel)
	checkNoError(t, err)
	checkFound("while the closed channel's tip may need a renewal", channelKey, "channel key")

	secrets := slices.Concat(oneShotSecrets, channelSecrets, channelKey)
	for _, receipt := range receipts {
		waitUntilAccepted(ctx, t, sender, receipt)
	}
	checkFound("once the closed channel's tip is accepted", channelKey)
	waitUntil(ctx, t, "the running sender's files hold no secret", func() bool { return len(findSecrets(t, sender, secrets)) == 0 })
	checkEqualToIdleNode("while the nodes run")

	last := newSubmission("")
	lastReceipt := expected.storeTips(ctx, t, sender, last)[0]
	secrets = append(secrets, listSecrets(t, last, lastReceipt)...)
	waitUntilAccepted(ctx, t, sender, lastReceipt)
	cluster.StopAll()
	checkFound("after a stop right at acceptance", secrets)
	checkEqualToIdleNode("after the stop")

	checkNoError(t, cluster.StartAll(ctx))
	if repeat, err := sender.Client.Submit(ctx, last, 0); err != nil || repeat.ID != lastReceipt.ID || repeat.State != client.StateAccepted {
		t.Fatalf("the repeat after the restart returned %+v, %v; expected %s, accepted", repeat, err, lastReceipt.ID)
	}
	expected.checkDeliveries(ctx, t, cluster.Nodes)
	cluster.StopAll()
	checkFound("after a restart and a repeat", secrets)
	checkEqualToIdleNode("after a restart and a repeat")
}
