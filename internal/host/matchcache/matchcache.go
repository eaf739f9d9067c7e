// Package matchcache remembers which watches each position of the log matches, so that counting and keeping test a tip only once.
package matchcache

import (
	"maps"
	"math"
	"slices"
	"sync"

	"treecast/internal/core/inbox"
)

const (
	pageSize = 4096
	// maxPageCount bounds the memory to 2 MiB, at one byte for each position.
	maxPageCount = 512
)

// Set has a bit for each index of a watch.
type Set [4]uint64

// Add adds the watch with index.
func (set *Set) Add(index int) { set[index/64] |= 1 << (index % 64) }

// Contains reports whether set has the watch with index.
func (set Set) Contains(index int) bool { return set[index/64]&(1<<(index%64)) != 0 }

// Version identifies a list of watches and exclusions.
type Version [32]byte

// Cache has the results of one Version. It is safe for concurrent use, and its zero value is ready for that.
type Cache struct {
	mutex   sync.Mutex
	version Version
	// pages has, for each position, 1 more than the index of its result in sets, or 0.
	pages map[inbox.Position]*[pageSize]uint8
	sets  []Set
}

// GetMatches returns the result that PutMatches has stored, if the cache still has it.
func (cache *Cache) GetMatches(version Version, position inbox.Position) (matches Set, exists bool) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if page := cache.pages[position/pageSize]; page != nil && version == cache.version && page[position%pageSize] > 0 {
		return cache.sets[page[position%pageSize]-1], true
	}
	return Set{}, false
}

// PutMatches stores a result unless the cache is full. Another version empties it first.
func (cache *Cache) PutMatches(version Version, position inbox.Position, matches Set) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if version != cache.version || cache.pages == nil {
		cache.version, cache.pages, cache.sets = version, map[inbox.Position]*[pageSize]uint8{}, []Set{{}}
	}
	index, page := slices.Index(cache.sets, matches), cache.pages[position/pageSize]
	if index < 0 && len(cache.sets) < math.MaxUint8 {
		index, cache.sets = len(cache.sets), append(cache.sets, matches)
	}
	if page == nil && len(cache.pages) < maxPageCount {
		page = new([pageSize]uint8)
		cache.pages[position/pageSize] = page
	}
	if page != nil {
		page[position%pageSize] = uint8(index + 1)
	}
}

// RemoveBefore frees the memory of the positions before start.
func (cache *Cache) RemoveBefore(start inbox.Position) {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	maps.DeleteFunc(cache.pages, func(number inbox.Position, _ *[pageSize]uint8) bool { return number < start/pageSize })
}
