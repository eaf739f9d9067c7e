package test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/api"
	"treecast/internal/host/config"
	"treecast/internal/host/conversation"
	"treecast/internal/host/devnet"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/query"
	"treecast/internal/host/store"
	"treecast/internal/host/watchkeeper"
	"treecast/internal/testutil/apitest"
	"treecast/internal/testutil/texttest"
)

const (
	beatCount   = 20
	peakTipRate = 200
)

func loadCorpus(b *testing.B) texttest.Corpus {
	if *wordListDirectory == "" {
		return texttest.NewCorpus(50_000)
	}
	corpus, err := texttest.ReadCorpus(*wordListDirectory)
	checkNoError(b, err)
	return corpus
}

// generateTip returns a message with a distinct key and size bytes of text. Every tenth is a copy of one of five texts.
func generateTip(b *testing.B, corpus texttest.Corpus, template *message.Message, network keys.NetworkID, serial, size int) *message.Message {
	random := rand.New(rand.NewPCG(uint64(serial), 59))
	if serial%10 == 0 {
		random = rand.New(rand.NewPCG(uint64(serial/10%5), 60))
	}
	header, trailer, _ := bytes.Cut(template.Bytes(), template.Payload())
	encoded := slices.Concat(header, corpus.DrawLanguage(random).GenerateText(random, size), trailer)
	binary.LittleEndian.PutUint64(encoded[len(header)-keys.Size:], uint64(serial))
	generated, err := message.ParseTrusted(network, encoded)
	checkNoError(b, err)
	return generated
}

// saveBeats saves beatCount watches of four terms, which may each have a language, and three exclusions. It returns the watches' selections.
func saveBeats(b *testing.B, node *client.Client, corpus texttest.Corpus, hasLanguages bool) (selections []query.Query) {
	random := rand.New(rand.NewPCG(59, 1))
	var stored []store.Watch
	for index := range beatCount + 3 {
		language := corpus.DrawLanguage(random)
		drawWord := func() string { return language.DrawWord(random, len(language)/4, len(language)) }
		saved := store.Watch{Name: fmt.Sprintf("beat %02d", index), Syntax: query.SyntaxWholeWords, IsExclusion: index >= beatCount}
		saved.Query = fmt.Sprintf(`(%s OR %s* OR "%s %s") -%s`, drawWord(), drawWord(), language.DrawWord(random, 0, 300), drawWord(), drawWord())
		if stored = append(stored, saved); saved.IsExclusion {
			checkNoError(b, node.PutExclusion(b.Context(), client.Exclusion{Name: saved.Name, Query: saved.Query, HasWholeWords: true}))
			continue
		} else if hasLanguages {
			stored[index].Query += " -lang:eo"
		}
		checkNoError(b, node.SaveWatch(b.Context(), client.Watch{Name: saved.Name, Query: stored[index].Query, HasWholeWords: true}))
	}
	rules, err := watchkeeper.ParseRules(stored)
	checkNoError(b, err)
	for _, rule := range rules.Rules {
		selections = append(selections, rule.Selection)
	}
	return selections
}

// startBeatLog returns a log with a keeper behind the real handler.
func startBeatLog(b *testing.B, retentionSize int64) (inbox.Log, devnet.Node) {
	const token = "0123456789abcdef"
	opened, err := store.Open(b.TempDir(), inboxlog.Options{RetentionSize: retentionSize, SegmentSize: 4 << 20})
	checkNoError(b, err)
	b.Cleanup(func() { checkNoError(b, opened.Close()) })
	log := conversation.NewLog(opened, conversation.Desk{})
	watchkeeper.New(log, func(inboxlog.Entry) bool { return false }, slog.Default())
	server := apitest.StartServer(b, token, api.NewHandler(token, b.TempDir(), idleBackend{}, log))
	address := netip.MustParseAddrPort(server.Listener.Addr().String())
	return opened.Log(), devnet.Node{Config: config.Node{APIAddress: address, APIToken: token}, Client: client.New(server.URL, token)}
}

// appendAtPeakRate appends tips at peakTipRate with retention, and calls poll every 2 s.
func appendAtPeakRate(log inbox.Log, tips []*message.Message, poll func()) {
	startTime := time.Now()
	for index, tip := range tips {
		if index%10 == 0 {
			time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / peakTipRate)))
		}
		now := clock.Network(time.Now().UnixNano())
		if log.AppendMessage(tip, now); index%(2*peakTipRate) == 0 {
			log.SetProgress(&inbox.Progress{LogEnd: log.SyncedEnd()}, true)
			log.SetRetention(now, log.End())
			poll()
		}
	}
	for log.SyncedEnd() < log.End() {
		time.Sleep(time.Millisecond)
	}
}

func generateLargeTips(b *testing.B, corpus texttest.Corpus, count int) (tips []*message.Message) {
	template := newMessageGenerator(b, keys.NetworkID{}, 64)(1)
	for serial := range count {
		tips = append(tips, generateTip(b, corpus, template, keys.NetworkID{}, serial, client.MaxPayloadSize))
	}
	return tips
}

func readProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	checkNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBeatCost reports this process's CPU share while a log gets 200 tips/s of 4,096 bytes, retention removes as many, and an
// inbox polls the counts. The cost of the beats is the difference from the case None. Run it with -cpu 1, as a node does.
func BenchmarkBeatCost(b *testing.B) {
	const duration = 30 * time.Second
	corpus := loadCorpus(b)
	tips := generateLargeTips(b, corpus, int(duration.Seconds())*peakTipRate)
	for _, name := range []string{"None", "Words", "WordsAndLanguages", "LanguageOnly"} {
		b.Run(name, func(b *testing.B) {
			log, node := startBeatLog(b, 1<<20)
			var selections []query.Query
			if strings.HasPrefix(name, "Words") {
				selections = saveBeats(b, node.Client, corpus, name == "WordsAndLanguages")
			} else if name == "LanguageOnly" {
				checkNoError(b, node.Client.PutWatch(b.Context(), "language", "lang:ko"))
			}
			var watches []client.Watch
			poll := func() { watches, _ = node.Client.ListWatches(b.Context()) } // After an error, the last counts are not the expected ones.
			startTime := readProcessorTime(b)
			appendAtPeakRate(log, tips, poll)
			poll()
			b.ReportMetric(100*float64(readProcessorTime(b)-startTime)/float64(duration), "%-of-core")
			var totalCount uint64
			for index, selection := range selections {
				expected := uint64(len(slices.DeleteFunc(slices.Clone(tips), func(tip *message.Message) bool { return !selection.MatchesPayload(tip.Payload()) })))
				if totalCount += expected; watches[index].NewCount != expected || watches[index].HasGap {
					b.Errorf("the watch is %+v; expected %d new matches and no gap", watches[index], expected)
				}
			}
			b.ReportMetric(100*float64(totalCount)/float64(len(tips)), "matches/100-tips")
			b.ReportMetric(100*float64(log.Start())/float64(len(tips)), "%-removed")
		})
	}
}

// BenchmarkBeatViews reports the time from a click in the web inbox to the frame with the first tips, at a node with tips of 64 to 2,048 bytes.
func BenchmarkBeatViews(b *testing.B) {
	ctx, cluster, corpus := b.Context(), createCluster(b, 4), loadCorpus(b)
	network := cluster.Roster.NetworkID()
	template := newMessageGenerator(b, network, 64)(1)
	fillLargeLog(b, cluster, 0, *logMessageCount, func(serial int) *message.Message {
		return generateTip(b, corpus, template, network, serial, 64+serial*7919%1985)
	})
	node, tab := startWithoutPeers(ctx, b, cluster, 0), startBrowser(ctx, b)
	saveBeats(b, node.Client, corpus, true)
	tab.openInbox(node)
	waitForSearchIndex(node)
	tab.waitForTexts("#watches button", "all beats", func(texts []string) bool { return len(texts) == beatCount })
	for name, selector := range map[string]string{"all-tips": "#show-all", "beat": "#watches > :nth-child(INDEX)"} {
		var durations []float64
		for index := range beatCount {
			durations = append(durations, evaluateScript[float64](tab, `new Promise((resolve) => {
				const startTime = performance.now();
				document.querySelector(%s).click();
				const check = () => requestAnimationFrame(() => (document.querySelector('.tip') || /No stored/.test(document.getElementById('feed-progress').textContent)
					? setTimeout(() => resolve(performance.now() - startTime)) : check()));
				check();
			})`, strings.ReplaceAll(selector, "INDEX", fmt.Sprint(index+1))))
			time.Sleep(time.Second)
		}
		slices.Sort(durations)
		b.Logf("%s: %.0f ms", name, durations)
		b.ReportMetric(durations[beatCount/2], name+"-median-ms")
		b.ReportMetric(durations[beatCount-1], name+"-max-ms")
	}
}

// BenchmarkForward reports the rate at which the command posts a backlog of tips of 4,096 bytes to a webhook that takes 50 ms.
func BenchmarkForward(b *testing.B) {
	log, node := startBeatLog(b, 0)
	tips := generateLargeTips(b, loadCorpus(b), 3000)
	appendAtPeakRate(log, tips, func() {})
	b.Setenv("TREECAST_TOKEN", node.Config.APIToken)
	b.Setenv("TREECAST_API_ADDRESS", node.Config.APIAddress.String())
	ctx, cancel := context.WithTimeout(b.Context(), 10*time.Minute)
	defer cancel()
	var receivedKeys sync.Map
	var keyCount atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		time.Sleep(50 * time.Millisecond)
		if _, isRepeat := receivedKeys.LoadOrStore(request.Header.Get("Idempotency-Key"), true); !isRepeat {
			keyCount.Add(1)
		}
	}))
	defer receiver.Close()
	startTime := time.Now()
	startCommand(b, "forward", "--url", receiver.URL, "--cursor-file", filepath.Join(b.TempDir(), "cursor"))
	waitUntil(ctx, b, "the webhook has all tips", func() bool { return int(keyCount.Load()) == len(tips) })
	b.ReportMetric(float64(len(tips))/time.Since(startTime).Seconds(), "tips/s")
}
