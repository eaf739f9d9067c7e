package store

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskio"
	"treecast/internal/host/query"
	"treecast/internal/testutil/disktest"
	"treecast/internal/testutil/texttest"
)

// indexedStore is a Store with a running MaintainSearchIndex. It needs a synctest bubble.
type indexedStore struct {
	*Store
	t       *testing.T
	random  *rand.Rand
	files   *disktest.FileSystem
	texts   [][]byte
	cancel  context.CancelFunc
	indexer sync.WaitGroup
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
	store.Store = openStore(store.t, testDirectory, Options{files: store.files, segmentSize: 200_000, tailSize: 1, RetentionSize: 16 * 200_000, minIndexedSize: 1})
	store.log.mutex.Lock()
	store.log.options.RetentionSize = 500_000 // Open would have reduced the segments to 1/16 of it.
	store.log.mutex.Unlock()
	var ctx context.Context
	ctx, store.cancel = context.WithCancel(store.t.Context())
	store.indexer.Go(func() { store.MaintainSearchIndex(ctx, func(payload []byte) [][]byte { return [][]byte{payload} }) })
}

func (store *indexedStore) stopStore() {
	store.cancel()
	store.indexer.Wait()
	requireNoError(store.t, store.Close())
	requireEqual(store.t, "open file count", store.files.OpenCount, 0)
}

func (store *indexedStore) appendTexts(count int) {
	for range count {
		text := testCorpus.DrawLanguage(store.random).GenerateText(store.random, 1+store.random.IntN(200))
		header := newMessage(len(store.texts), 1, 1).Bytes()
		appended, err := message.ParseTrusted(testNetwork, slices.Concat(header[:len(header)-1], text))
		requireNoError(store.t, err)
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
		if parsed, err := query.Parse(text); err == nil {
			return text, parsed
		}
	}
}

// searchInSteps returns the cursors of the gaps and the matches, and the number of messages that it has tested.
func (store *indexedStore) searchInSteps(parsed query.Query, tag []byte, plan *query.Plan) (cursors []string, testedCount int) {
	search := Search{
		Plan: plan, MaxEntryCount: 20 + store.random.Uint64N(3000),
		MayMatch: func(stored message.Tag, payload []byte) bool {
			testedCount++
			return bytes.HasPrefix(stored[:], tag) && parsed.MatchesPayload(payload)
		},
	}
	search.Visit = func(entry Entry) bool {
		if entry.Gap != nil || search.MayMatch(entry.Message.Tag(), entry.Message.Payload()) {
			cursors = append(cursors, entry.Cursor)
		}
		return store.random.IntN(500) > 0
	}
	for remainingCount := uint64(1); remainingCount > 0; {
		var err error
		search.Until, remainingCount, err = store.SearchEntries(store.t.Context(), search)
		requireNoError(store.t, err)
	}
	return cursors, testedCount
}

func (store *indexedStore) checkSearches(count int) {
	for range count {
		text, parsed := store.drawQuery()
		var tag []byte
		if store.random.IntN(8) == 0 {
			parsed, tag = query.Query{}, new(newMessage(store.random.IntN(len(store.texts)), 1, 1).Tag())[:16]
		}
		expected, _ := store.searchInSteps(parsed, tag, nil)
		if actual, _ := store.searchInSteps(parsed, tag, query.NewPlan(parsed, tag)); !slices.Equal(actual, expected) {
			store.t.Fatalf("query %q with tag %x finds %d entries; a plain scan finds %d", text, tag, len(actual), len(expected))
		}
	}
}

// countTestedMessages searches for an absent word.
func (store *indexedStore) countTestedMessages() int {
	absent, _ := query.Parse("harbourmaster")
	_, testedCount := store.searchInSteps(absent, nil, query.NewPlan(absent, nil))
	return testedCount
}

func (store *indexedStore) requireIndexAfterASearch() {
	store.countTestedMessages()
	advanceTime(3 * time.Second)
	if testedCount := store.countTestedMessages(); testedCount >= searchBatchCount {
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
		requireNoError(store.t, store.files.Remove(path))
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
			runWithIndexedStore(t, seed, func(_ *testing.T, store *indexedStore) {
				for range 10 {
					store.appendTexts(1 + store.random.IntN(1200))
					switch store.random.IntN(5) {
					case 0:
						store.stopStore()
						store.files.LosePower(seed)
						store.startStore()
					case 1:
						allowRetention(store.Log(), 1)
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
		requireEqual(t, "file count before a search", len(store.files.FindPaths(termsSuffix)), 0)
		store.requireIndexAfterASearch()
		for _, path := range store.files.FindPaths(termsSuffix) {
			store.files.ModifyFile(path, func(data []byte) []byte { return data[:termBlockHeaderSize] })
		}
		store.requireIndexAfterASearch()
		store.stopStore()
		store.startStore()
		store.appendTexts(2000)
		requireEqual(t, "the index has grown after a restart", store.countTestedMessages() < searchBatchCount, true)
		fileCount := len(store.files.FindPaths(termsSuffix))
		allowRetention(store.Log(), 1)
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
		requireEqual(t, "synced end", store.Log().SyncedEnd(), store.Log().End())
		requireEqual(t, "file count", len(store.files.FindPaths(termsSuffix)), 0)
	})
}
