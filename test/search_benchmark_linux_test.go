package test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"treecast/client"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/devnet"
	"treecast/internal/host/query"
	"treecast/internal/testutil/texttest"
)

var wordListDirectory = flag.String("word-lists", "", "a directory of word lists for BenchmarkSearch, in place of invented languages")

const searchPageSize = 100

// searchCase is a query, and the IDs that a plain scan finds for its first page.
type searchCase struct {
	class, text string
	query       query.Query
	expected    []string
}

func generateSearchCases(t testing.TB, corpus texttest.Corpus, countPerClass int) (cases []*searchCase) {
	random := rand.New(rand.NewPCG(uint64(*logMessageCount), 2))
	for _, class := range [][2]string{
		{"Frequent", "F"}, {"Rare", "R"}, {"Misspelled", "X"}, {"Short", "S"}, {"WholeWord", `"P"`}, {"Number", "D"}, {"TwoWords", "M M"},
		{"Phrase", `"F F"`}, {"LongPhrase", `"F F F"`}, {"Boolean", `(R | R | "M M" | X) -F`},
	} {
		for range countPerClass {
			language, text := corpus.DrawLanguage(random), ""
			for _, symbol := range class[1] {
				rare := []rune(language.DrawWord(random, 20_000, 200_000))
				shuffled := append(slices.Clone(rare), rare...)
				random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
				text += strings.NewReplacer(
					"F", language.DrawWord(random, 0, 300), "M", language.DrawWord(random, 300, 20_000), "R", string(rare), "|", "OR",
					"X", string(slices.Insert(slices.Clone(rare), len(rare)/2, shuffled[0])), "S", string(shuffled[:min(len(shuffled), 2+random.IntN(2))]),
					"P", string(rare[:min(len(rare), 4)]), "D", fmt.Sprint(random.IntN(1_000_000)),
				).Replace(string(symbol))
			}
			parsed, err := query.Parse(text, query.SyntaxSubstrings)
			checkNoError(t, err)
			cases = append(cases, &searchCase{class: class[0], text: text, query: parsed})
		}
	}
	return cases
}

// fillSearchedLog gives node 0 messageCount tips of 64 to 4,096 bytes, and sets the expected IDs of cases.
func fillSearchedLog(t testing.TB, cluster *devnet.Cluster, corpus texttest.Corpus, messageCount int, cases []*searchCase) {
	network := cluster.Roster.NetworkID()
	template := newMessageGenerator(t, network, 64)(1)
	header, trailer, _ := bytes.Cut(template.Bytes(), template.Payload())
	fillLargeLog(t, cluster, 0, messageCount, func(serial int) *message.Message {
		random := rand.New(rand.NewPCG(uint64(serial), 3))
		encoded := slices.Concat(header, corpus.DrawLanguage(random).GenerateText(random, 64+random.IntN(client.MaxPayloadSize-63)), trailer)
		binary.LittleEndian.PutUint64(encoded[len(header)-keys.Size:], uint64(serial))
		generated, err := message.ParseTrusted(network, encoded)
		checkNoError(t, err)
		document := query.NewDocument(generated.Payload())
		for _, test := range cases {
			if test.query.MatchesDocument(document) {
				test.expected = append(test.expected[max(len(test.expected)+1-searchPageSize, 0):], generated.ID().String())
			}
		}
		return generated
	})
}

// checkFirstPage returns the time until the page is full or the search is complete.
func (test *searchCase) checkFirstPage(t testing.TB, node devnet.Node) time.Duration {
	var ids []string
	startTime := time.Now()
	for entry, err := range node.Client.Search(t.Context(), client.Filter{Match: test.text}) {
		checkNoError(t, err)
		if ids = append(ids, entry.ID); len(ids) == searchPageSize {
			break
		}
	}
	duration := time.Since(startTime)
	if slices.Reverse(ids); !slices.Equal(ids, test.expected) {
		t.Errorf("%s finds %d tips, which differ from the %d of a plain scan", test.text, len(ids), len(test.expected))
	}
	return duration.Round(100 * time.Microsecond)
}

func sumLogFileSizes(node devnet.Node, pattern string) (size int64) {
	paths, _ := filepath.Glob(filepath.Join(node.Config.DataDir, "inbox", pattern))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			size += info.Size()
		}
	}
	return size
}

// waitForSearchIndex returns the time at which the index last grew.
func waitForSearchIndex(node devnet.Node) (growthTime time.Time) {
	for size := int64(-1); size < 0 || time.Since(growthTime) < 2*time.Second; time.Sleep(100 * time.Millisecond) {
		if present := sumLogFileSizes(node, "*.terms"); present != size {
			size, growthTime = present, time.Now()
		}
	}
	return growthTime
}

func TestOnlyASearchedNodeBuildsTheSearchIndex(t *testing.T) {
	ctx := startParallelTest(t)
	cluster, corpus := createCluster(t, 4), texttest.NewCorpus(20_000)
	cases := generateSearchCases(t, corpus, 2)
	fillSearchedLog(t, cluster, corpus, 9000, cases)
	node := startWithoutPeers(ctx, t, cluster, 0)
	for _, err := range node.Client.Search(ctx, client.Filter{}) {
		checkNoError(t, err)
	}
	if waitForSearchIndex(node); sumLogFileSizes(node, "*.terms") > 0 {
		t.Error("listing all tips has built an index")
	}
	cases[0].checkFirstPage(t, node)
	waitUntil(ctx, t, "the index exists", func() bool { return sumLogFileSizes(node, "*.terms") > 1<<20 })
	cluster.KillNode(0)
	node = startWithoutPeers(ctx, t, cluster, 0)
	for _, test := range cases {
		test.checkFirstPage(t, node)
	}
}

func TestLoginBuildsTheSearchIndex(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := createCluster(t, 4)
	fillSearchedLog(t, cluster, texttest.NewCorpus(20_000), 9000, nil)
	node := startWithoutPeers(ctx, t, cluster, 0)
	_, err := node.Client.CreateInboxSession(ctx)
	checkNoError(t, err)
	waitUntil(ctx, t, "the index exists", func() bool { return sumLogFileSizes(node, "*.terms") > 1<<20 })
}

// BenchmarkSearch prints the times of first pages from a real node process, before and after it has built its search index.
func BenchmarkSearch(b *testing.B) {
	const countPerClass = 20
	cluster, corpus := createCluster(b, 4), texttest.NewCorpus(200_000)
	if *wordListDirectory != "" {
		var err error
		corpus, err = texttest.ReadCorpus(*wordListDirectory)
		checkNoError(b, err)
	}
	cases, absent := generateSearchCases(b, corpus, countPerClass), searchCase{text: "harbourmasterly"}
	fillSearchedLog(b, cluster, corpus, *logMessageCount, cases)
	node := startWithoutPeers(b.Context(), b, cluster, 0)
	printResources := func(event string) {
		process, err := procfs.NewProc(cluster.GetPID(0))
		checkNoError(b, err)
		status, err := process.NewStatus()
		checkNoError(b, err)
		fmt.Printf("%s: %.1f s of CPU, %d MiB resident, at most %d MiB\n", event, readCPUSeconds(b, cluster, 0), status.VmRSS>>20, status.VmHWM>>20)
	}
	waitForStart := func() { // This request waits for the scan of the frames.
		_, err := node.Client.ListReplies(b.Context(), client.NewSecret(), "")
		checkNoError(b, err)
		printResources("started")
	}
	waitForStart()
	fmt.Println("first search, of a frequent word:", cases[0].checkFirstPage(b, node), "second, without a match:", absent.checkFirstPage(b, node))
	cluster.KillNode(0)
	paths, _ := filepath.Glob(filepath.Join(node.Config.DataDir, "inbox", "*.terms"))
	for _, path := range paths {
		checkNoError(b, os.Remove(path))
	}
	node = startWithoutPeers(b.Context(), b, cluster, 0)
	startTime := time.Now()
	waitForStart()
	fmt.Println("scan of the frames:", time.Since(startTime))
	startTime = time.Now()
	_, err := node.Client.CreateInboxSession(b.Context())
	checkNoError(b, err)
	fmt.Println("index after a login:", waitForSearchIndex(node).Sub(startTime), sumLogFileSizes(node, "*.terms")>>20, "MiB for", sumLogFileSizes(node, "*.segment")>>20)
	printResources("indexed")
	fmt.Println("first search after that, without a match:", absent.checkFirstPage(b, node))
	cluster.KillNode(0)
	node = startWithoutPeers(b.Context(), b, cluster, 0)
	fmt.Println("no match, right after a restart:", absent.checkFirstPage(b, node))
	waitForStart()
	fmt.Println("no match:", absent.checkFirstPage(b, node))
	for class := range slices.Chunk(cases, countPerClass) {
		durations := map[*searchCase]time.Duration{}
		for _, test := range class {
			durations[test] = test.checkFirstPage(b, node)
		}
		slices.SortFunc(class, func(a, b *searchCase) int { return int(durations[b] - durations[a]) })
		fmt.Printf("%s: median %v, slowest %v for %s, then %v for %s\n",
			class[0].class, durations[class[countPerClass/2]], durations[class[0]], class[0].text, durations[class[1]], class[1].text)
	}
	for _, id := range []string{cases[countPerClass].expected[0], strings.Repeat("1", 64), strings.Repeat("2", 64)} {
		startTime = time.Now()
		_, err := node.Client.GetMessage(b.Context(), id)
		fmt.Println("lookup:", time.Since(startTime), client.GetErrorCode(err))
	}
	printResources("searched")
}
