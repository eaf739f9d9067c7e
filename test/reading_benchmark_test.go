package test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/devnet"
	"treecast/internal/testutil/messagetest"
)

var logMessageCount = flag.Int("messages", 100_000, "the number of messages in the log of BenchmarkReading")

// oldestPrefix starts the payload of the first generated message, and of no other.
const oldestPrefix = "Harbor ledger "

// newMessageGenerator returns a function that builds a distinct message of English
// words for each serial, and the same one each time.
func newMessageGenerator(t testing.TB, network keys.NetworkID, payloadSize int) func(serial int) *message.Message {
	words := strings.Fields("The council of the city voted on a contract for water and roads, but reports show that its only bidder " +
		"was registered nine days before the tender. Payments to a member's company began in May; officials give no explanation.")
	random := rand.New(rand.NewPCG(1, 1))
	var corpus []byte
	for len(corpus) < 1<<20 {
		corpus = append(append(corpus, words[random.IntN(len(words))]...), ' ')
	}
	template := messagetest.NewChannel(network, "template").Sign(message.GetHour(clock.Network(time.Now().UnixNano())), strings.Repeat("x", payloadSize))
	payloadOffset := bytes.LastIndex(template.Bytes(), template.Payload())
	keyOffset := payloadOffset - keys.Size
	return func(serial int) *message.Message {
		encoded := slices.Clone(template.Bytes())
		binary.LittleEndian.PutUint64(encoded[keyOffset:], uint64(serial))
		copy(encoded[payloadOffset:][:payloadSize], corpus[serial*7919%(len(corpus)-payloadSize):])
		if serial == 0 {
			copy(encoded[payloadOffset:], oldestPrefix)
		}
		generated, err := message.ParseTrusted(network, encoded)
		if err != nil {
			t.Error(err)
		}
		return generated
	}
}

// fillLargeLog appends messageCount messages to the log of a node that is not running.
func fillLargeLog(t testing.TB, cluster *devnet.Cluster, index, messageCount int, generateMessage func(int) *message.Message) {
	fillLog(t, cluster.Network, index, func(log inbox.Log, now clock.Network) {
		for serial := range messageCount {
			for log.AppendMessage(generateMessage(serial), now); log.End()-log.SyncedEnd() > 20_000; {
				time.Sleep(time.Millisecond)
			}
		}
		log.SetProgress(&inbox.Progress{LogEnd: log.End()}, true)
	})
}

// lineCounter is an io.Writer.
type lineCounter int

func (count *lineCounter) Write(data []byte) (int, error) {
	*count += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

// BenchmarkReading times each way to read the whole log of a real node process.
func BenchmarkReading(b *testing.B) {
	for _, payloadSize := range []int{100, client.MaxPayloadSize} {
		b.Run(fmt.Sprint(payloadSize), func(b *testing.B) { benchmarkReading(b, *logMessageCount, payloadSize) })
	}
}

func benchmarkReading(b *testing.B, messageCount, payloadSize int) {
	ctx, cluster := b.Context(), createCluster(b, 4)
	generateMessage := newMessageGenerator(b, cluster.Roster.NetworkID(), payloadSize)
	fillLargeLog(b, cluster, 0, messageCount, generateMessage)
	node := startWithoutPeers(ctx, b, cluster, 0)
	errComplete := errors.New("complete")
	countEntries := func(count *int) func(client.Entry) error {
		return func(entry client.Entry) error {
			if len(entry.Payload) != payloadSize || *count%1000 == 0 && entry.ID != generateMessage(*count).ID().String() {
				return fmt.Errorf("entry %d is %+v", *count, entry)
			}
			if *count++; *count == messageCount {
				return errComplete
			}
			return nil
		}
	}
	runCommand := func(name string, arguments ...string) (int, error) {
		var count lineCounter
		command := exec.Command("treecast", append([]string{name, "--config", node.ConfigFile}, arguments...)...)
		command.Stdout = &count
		err := command.Run()
		return int(count), err
	}
	countMatches := func(filter client.Filter, limit int) (count int, err error) {
		for _, err = range node.Client.Search(ctx, filter) {
			if count++; count == limit {
				break
			}
		}
		return count, err
	}
	lookupCount := 0
	lookUpMessage := func(firstSerial int) (int, error) {
		lookupCount++
		expected := generateMessage(firstSerial + lookupCount*104_729%messageCount)
		entry, err := node.Client.GetMessage(ctx, expected.ID().String())
		if client.GetErrorCode(err) == client.CodeNotFound || err == nil && entry.ID != expected.ID().String() {
			return 0, nil
		}
		return 1, err
	}
	for _, path := range []struct {
		name          string
		expectedCount int
		read          func() (count int, err error)
	}{
		{"StreamUndecoded", messageCount, func() (count int, err error) {
			err = node.Client.FollowEncoded(ctx, "", func([]byte) (string, error) {
				if count++; count == messageCount {
					return "", errComplete
				}
				return "", nil
			})
			return count, err
		}},
		{"Follow", messageCount, func() (count int, err error) {
			err = node.Client.Follow(ctx, "", countEntries(&count))
			return count, err
		}},
		{"ReadToEnd", messageCount, func() (count int, err error) {
			_, err = node.Client.ReadToEnd(ctx, "", countEntries(&count))
			return count, err
		}},
		{"Tail", messageCount, func() (int, error) { return runCommand("tail") }},
		{"TailJSON", messageCount, func() (int, error) { return runCommand("tail", "--json") }},
		{"SearchText", 1, func() (int, error) { return countMatches(client.Filter{Text: strings.ToUpper(oldestPrefix)}, 2) }},
		{"SearchBoolean", 1, func() (int, error) {
			return countMatches(client.Filter{Match: `("harbor ledger" OR dredging) NOT football`}, 2)
		}},
		{"SearchFirstPage", 100, func() (int, error) {
			return countMatches(client.Filter{Match: `"city council" water NOT football`}, 100)
		}},
		{"Lookup", 1, func() (int, error) { return lookUpMessage(0) }},
		{"LookupAbsent", 0, func() (int, error) { return lookUpMessage(messageCount) }},
		{"ShowCommand", 1, func() (int, error) { return runCommand("show", generateMessage(1).ID().String()) }},
		{"SearchTag", 1, func() (int, error) { return countMatches(client.Filter{Tag: generateMessage(0).Tag().String()}, 2) }},
		{"NewestPage", 100, func() (int, error) { return countMatches(client.Filter{}, 100) }},
	} {
		b.Run(path.name, func(b *testing.B) {
			for b.Loop() {
				if count, err := path.read(); count != path.expectedCount || err != nil && !errors.Is(err, errComplete) {
					b.Fatalf("read %d entries with error %v; expected %d", count, err, path.expectedCount)
				}
			}
		})
	}
}
