package kept

import (
	"maps"
	"path/filepath"
	"slices"

	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
	"treecast/internal/host/inboxlog"
)

const coverageName = "coverage"

var coverageFormat = diskformat.Format{Magic: "TCcover\n", Version: 1}

// Coverage states that a collection has every entry of the log between the cursors From and Until that its rule has selected.
// The zero value states nothing.
type Coverage struct {
	// RuleDigest identifies the rule.
	RuleDigest  [16]byte
	From, Until string
}

// GetCoverage returns the latest coverage of collection, less what eviction has removed.
func (store *Store) GetCoverage(collection Collection) Coverage {
	current, _ := store.getState() // ListRecords has the error.
	return current.coverages[collection]
}

// ExtendCoverages durably records additions, whose entries the caller has added. One that does not continue its collection's
// coverage replaces it. An entry that eviction has removed meanwhile is not covered.
func (store *Store) ExtendCoverages(additions map[Collection]Coverage) error {
	return store.changeState(func(next *state) error {
		for collection, added := range additions {
			if previous := next.coverages[collection]; previous.RuleDigest == added.RuleDigest && previous.Until == added.From {
				added.From = previous.From
			}
			next.coverages[collection] = added.excludeUntil(store.evictedCursors[collection])
		}
		clear(store.evictedCursors)
		return store.writeCoverages(next)
	})
}

func (coverage Coverage) excludeUntil(cursor string) Coverage {
	coverage.From = slices.MaxFunc([]string{coverage.From, cursor}, inboxlog.CompareCursors)
	return coverage
}

// writeCoverages stores each coverage with the numbers of its chunks, so that the loss of one invalidates it.
func (store *Store) writeCoverages(next *state) error {
	path := filepath.Join(store.directory, coverageName)
	if len(next.coverages) == 0 {
		return diskio.RemoveIfExists(store.files, path)
	}
	var body []byte
	for _, collection := range slices.Sorted(maps.Keys(next.coverages)) {
		var numbers []uint64
		for _, listed := range next.chunks {
			if listed.collection == collection {
				numbers = append(numbers, listed.number)
			}
		}
		coverage := next.coverages[collection]
		body = diskformat.AppendValue(diskformat.AppendList(body, []byte(collection)), coverage.RuleDigest)
		body = diskformat.AppendList(diskformat.AppendList(diskformat.AppendList(body, []byte(coverage.From)), []byte(coverage.Until)), numbers)
	}
	return store.writeFile(path, diskformat.EncodeDocument(coverageFormat, store.network, body))
}

// decodeCoverages returns the coverages whose chunks all exist, or none if data is damaged. chunks ascend.
func decodeCoverages(network keys.NetworkID, data []byte, chunks []*chunk) map[Collection]Coverage {
	coverages, input := map[Collection]Coverage{}, &diskformat.Decoder{}
	input.Remaining, input.Err = diskformat.DecodeDocument(coverageFormat, network, data)
	for len(input.Remaining) > 0 && input.Err == nil {
		collection := Collection(diskformat.DecodeList[byte](input))
		coverages[collection] = Coverage{diskformat.DecodeValue[[16]byte](input), string(diskformat.DecodeList[byte](input)), string(diskformat.DecodeList[byte](input))}
		if slices.ContainsFunc(diskformat.DecodeList[uint64](input), func(number uint64) bool { return !containsChunk(chunks, number) }) {
			coverages[collection] = Coverage{} // The key stays, so that RemoveCollections erases the name.
		}
	}
	if input.Err != nil {
		clear(coverages)
	}
	return coverages
}
