package matchcache

import (
	"testing"

	"treecast/internal/core/inbox"
	"treecast/internal/testutil/require"
)

func TestCacheReturnsOnlyWhatWasStoredForItsVersion(t *testing.T) {
	var cache Cache
	getSet := func(position inbox.Position) (set Set) {
		set.Add(int(position % 256))
		return set
	}
	foundCount := 0
	for position := inbox.Position(0); position < 2*maxPageCount*pageSize; position += 1001 {
		cache.PutMatches(Version{1}, position, getSet(position))
		if matches, exists := cache.GetMatches(Version{1}, position); exists {
			foundCount++
			require.Equal(t, "matches", matches, getSet(position))
		}
	}
	require.Equal(t, "the cache is full and has most of its positions", len(cache.pages) == maxPageCount && foundCount > 2000, true)
	_, isInOtherVersion := cache.GetMatches(Version{2}, 0)
	cache.PutMatches(Version{2}, 1, Set{})
	_, isStillStored := cache.GetMatches(Version{2}, 0)
	require.Equal(t, "a result of another version is found", isInOtherVersion || isStillStored, false)
}
