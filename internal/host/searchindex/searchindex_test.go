package searchindex

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/require"

	"go.uber.org/goleak"

	"treecast/internal/core/inbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/postings"
	"treecast/internal/host/query"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/texttest"
)

// indexedStore is a Store with a running MaintainSearchIndex. It needs a synctest bubble.
type indexedStore struct {
	*inboxlog.Store
	t       *testing.T
	random  *rand.Rand
	files   *disktest.FileSystem
	texts   [][]byte
	cancel  context.CancelFunc
	indexer sync.WaitGroup
}

const termsSuffix, segmentSuffix = ".terms", ".segment"

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func (store *indexedStore) allowRetention() {
	store.Log().SetProgress(&inbox.Progress{LogEnd: store.Log().End()}, false)
	store.Log().SetRetention(1, store.Log().End())
}

var testCorpus = texttest.NewCorpus(3000)

func runWithIndexedStore(t *testing.T, seed uint64, run func(*testing.T, *indexedStore)) {
	synctest.Test(t, func(t *testing.T) {
		store := &indexedStore{t: t, random: rand.New(rand.NewPCG(seed, 1)), files: disktest.NewFileSystem()}
		store.startStore()
		defer store.stopStore()
		run(t, store)
	})
}

func (store *indexedStore) startStore() {
	var err error
	store.Store, err = inboxlog.Open("data", inboxlog.Options{Files: store.files, SegmentSize: 200_000, TailSize: 1, RetentionSize: 500_000})
	require.NoError(store.t, err)
	index := New(store.Store, store.files, slog.New(slog.DiscardHandler))
	store.SearchIndex, index.minLogSize = index, 1
	var ctx context.Context
	ctx, store.cancel = context.WithCancel(store.t.Context())
	store.indexer.Go(func() { index.MaintainSearchIndex(ctx, func(payload []byte) [][]byte { return [][]byte{payload} }) })
}

func (store *indexedStore) stopStore() {
	store.cancel()
	store.indexer.Wait()
	require.NoError(store.t, store.Close())
	require.Equal(store.t, "open file count", store.files.OpenCount, 0)
}

func (store *indexedStore) appendTexts(count int) {
	for range count {
		text := testCorpus.DrawLanguage(store.random).GenerateText(store.random, 1+store.random.IntN(200))
		header := messagetest.NewUnsigned(keys.NetworkID{}, len(store.texts), 1, 1).Bytes()
		appended, err := message.ParseTrusted(keys.NetworkID{}, slices.Concat(header[:len(header)-1], text))
		require.NoError(store.t, err)
		store.Log().AppendMessage(appended, 1)
		if store.texts = append(store.texts, text); store.random.IntN(300) == 0 {
			store.Log().AppendGap(inbox.Gap{Until: 1}, 1)
			advanceTime(time.Second)
		}
	}
	advanceTime(3 * time.Second)
}

func (store *indexedStore) drawQuery() (string, query.Query) {
	for {
		text := []string{"T", `"T"`, "T T", "T OR T", `"T" -(T)`, "NOT (NOT T OR NOT T)", `(T OR "T") (T OR NOT T)`}[store.random.IntN(7)]
		parts := strings.Split(strings.ReplaceAll(text, "NOT", "!"), "T")
		for index := range parts[1:] {
			source := []rune(string(store.texts[store.random.IntN(len(store.texts))]))
			source = source[store.random.IntN(len(source)):]
			parts[index] += string(source[:min(len(source), 1+store.random.IntN(12))])
		}
		text = strings.ReplaceAll(strings.Join(parts, ""), "!", "NOT")
		if parsed, err := query.Parse(text, query.SyntaxSubstrings); err == nil {
			return text, parsed
		}
	}
}

// searchInSteps returns the cursors of the gaps and the matches, and the number of messages that it has tested.
func (store *indexedStore) searchInSteps(parsed query.Query, tag []byte, plan *query.Plan) (cursors []string, testedCount int) {
	search := inboxlog.Search{
		Plan: plan, MaxEntryCount: 20 + store.random.Uint64N(3000),
		MayMatch: func(stored message.Tag, payload []byte) bool {
			testedCount++
			return bytes.HasPrefix(stored[:], tag) && parsed.MatchesPayload(payload)
		},
	}
	search.Visit = func(entry inboxlog.Entry) bool {
		if entry.Gap != nil || search.MayMatch(entry.Message.Tag(), entry.Message.Payload()) {
			cursors = append(cursors, entry.Cursor)
		}
		return store.random.IntN(500) > 0
	}
	for remainingCount := uint64(1); remainingCount > 0; {
		var err error
		search.Until, remainingCount, err = store.SearchEntries(store.t.Context(), search)
		require.NoError(store.t, err)
	}
	return cursors, testedCount
}

func (store *indexedStore) checkSearches(count int) {
	for range count {
		text, parsed := store.drawQuery()
		var tag []byte
		if store.random.IntN(8) == 0 {
			parsed, tag = query.Query{}, new(messagetest.NewUnsigned(keys.NetworkID{}, store.random.IntN(len(store.texts)), 1, 1).Tag())[:16]
		}
		expected, _ := store.searchInSteps(parsed, tag, nil)
		if actual, _ := store.searchInSteps(parsed, tag, query.NewPlan(parsed, tag)); !slices.Equal(actual, expected) {
			store.t.Fatalf("query %q with tag %x finds %d entries; a plain scan finds %d", text, tag, len(actual), len(expected))
		}
	}
}

// countTestedMessages searches for an absent word.
func (store *indexedStore) countTestedMessages() int {
	absent, _ := query.Parse("harbourmaster", query.SyntaxSubstrings)
	_, testedCount := store.searchInSteps(absent, nil, query.NewPlan(absent, nil))
	return testedCount
}

func (store *indexedStore) requireIndexAfterASearch() {
	store.countTestedMessages()
	advanceTime(3 * time.Second)
	if testedCount := store.countTestedMessages(); testedCount >= postings.MaxDocumentCount {
		store.t.Fatalf("a search tests %d messages; expected less than a block", testedCount)
	}
}

func (store *indexedStore) damageIndex() {
	paths := store.files.FindPaths(termsSuffix)
	if slices.Sort(paths); len(paths) == 0 {
		return
	}
	path := paths[store.random.IntN(len(paths))]
	other, _ := diskio.ReadFile(store.files, paths[0])
	store.files.ModifyFile(path, func(data []byte) []byte {
		offset := store.random.IntN(len(data) + 1)
		zeroed := slices.Clone(data)
		clear(zeroed[offset:min(offset+4096, len(data))])
		return [][]byte{data[:offset], zeroed, other}[store.random.IntN(3)]
	})
	if store.random.IntN(4) == 0 {
		require.NoError(store.t, store.files.Remove(path))
	}
}

// restoreLog replaces all files but those of the search index by older copies.
func (store *indexedStore) restoreLog() {
	older := store.files.Clone()
	store.appendTexts(700)
	store.stopStore()
	for _, path := range store.files.FindPaths(termsSuffix) {
		older.Cached[path] = store.files.Cached[path]
	}
	store.files = older
	store.startStore()
}

func TestIndexedSearchEqualsPlainScan(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runWithIndexedStore(t, seed, func(_ *testing.T, store *indexedStore) {
				for range 10 {
					store.appendTexts(1 + store.random.IntN(1200))
					switch store.random.IntN(5) {
					case 0:
						store.stopStore()
						store.files.LosePower(seed)
						store.startStore()
					case 1:
						store.allowRetention()
						advanceTime(time.Minute)
					case 2:
						store.restoreLog()
					default:
						store.damageIndex()
					}
					store.checkSearches(6)
				}
			})
		})
	}
}

func TestSearchIndexIsBuiltOnDemandRepairedAndRemovedByRetention(t *testing.T) {
	runWithIndexedStore(t, 1, func(t *testing.T, store *indexedStore) {
		store.appendTexts(5000)
		require.Equal(t, "file count before a search", len(store.files.FindPaths(termsSuffix)), 0)
		store.requireIndexAfterASearch()
		for _, path := range store.files.FindPaths(termsSuffix) {
			store.files.ModifyFile(path, func(data []byte) []byte { return data[:termBlockHeaderSize] })
		}
		store.requireIndexAfterASearch()
		store.stopStore()
		store.startStore()
		store.appendTexts(2000)
		require.Equal(t, "the index has grown after a restart", store.countTestedMessages() < postings.MaxDocumentCount, true)
		fileCount := len(store.files.FindPaths(termsSuffix))
		store.allowRetention()
		advanceTime(time.Minute)
		if count := len(store.files.FindPaths(termsSuffix)); count >= fileCount || count > len(store.files.FindPaths(segmentSuffix)) {
			t.Errorf("retention leaves %d of %d files", count, fileCount)
		}
	})
}

func TestSearchIndexIsDeletedOnAFullDisk(t *testing.T) {
	runWithIndexedStore(t, 1, func(t *testing.T, store *indexedStore) {
		store.appendTexts(2000)
		store.requireIndexAfterASearch()
		indexPath := store.files.FindPaths(termsSuffix)[0]
		store.files.SetFault(func(called disktest.Operation, _ string) error {
			if called == disktest.OperationWrite && store.files.Cached[indexPath] != nil {
				return syscall.ENOSPC
			}
			return nil
		})
		store.appendTexts(1)
		store.checkSearches(3)
		advanceTime(time.Minute)
		require.Equal(t, "synced end", store.Log().SyncedEnd(), store.Log().End())
		require.Equal(t, "file count", len(store.files.FindPaths(termsSuffix)), 0)
	})
}
