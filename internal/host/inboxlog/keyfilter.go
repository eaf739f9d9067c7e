package inboxlog

import (
	"cmp"
	"math/bits"
	"slices"

	"treecast/internal/format/message"
)

// liveHourCount is the number of latest hours whose key files get a filter at once. Live traffic belongs
// to them, and each of its keys is looked up several times before it is in the log. FindVersion needs the others.
const liveHourCount = 2

// Each false positive costs a read. These densities, in keys per word, give about 0.5% and 3% of them.
const liveFilterDensity, earlierFilterDensity = 4, 8

// A file beyond Options.filterBudgetSize still gets a filter while it has one lookup an hour per keysPerLookup keys, so that
// neither a catch-up nor a flood of renewed messages waits for the disk. Honest traffic has one renewed message in 256.
const keysPerLookup = 16

// keyFilter is a Bloom filter. A key sets four bits of one word. Short IDs are uniform, so they are not hashed.
type keyFilter []uint64

func (filter keyFilter) locateBits(short message.ShortID) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(uint64(short), uint64(len(filter)))
	return &filter[index], 1<<(short&63) | 1<<(short>>6&63) | 1<<(short>>12&63) | 1<<(short>>18&63)
}

func (filter keyFilter) add(short message.ShortID) {
	word, mask := filter.locateBits(short)
	*word |= mask
}

func (filter keyFilter) mayContain(short message.ShortID) bool {
	word, mask := filter.locateBits(short)
	return *word&mask == mask
}

func (opened *keyFile) countFilterWords(density int) int { return int(opened.KeyCount)/density + 1 }

func (opened *keyFile) needsFilter(density int) bool {
	filter := opened.filter.Load()
	return opened.isIntact() && (filter == nil || len(*filter) != opened.countFilterWords(density))
}

// buildFilter sets no filter unless it has read every key.
func (opened *keyFile) buildFilter(density int) {
	filter := make(keyFilter, opened.countFilterWords(density))
	if err := opened.visitKeys(func(entry keyEntry) { filter.add(entry.short) }); err == nil && opened.isIntact() {
		opened.filter.Store(&filter)
	}
}

func (opened *keyFile) hasManyLookups() bool {
	return opened.lookupCount.Load() > uint64(opened.KeyCount)/keysPerLookup
}

// updateKeyFilters builds the filters of the latest hours, and one other per call, so that
// the rest of the maintenance does not wait for all key files after a start.
func (log *diskLog) updateKeyFilters() {
	var files []*keyFile
	var latestHour message.Hour
	log.mutex.Lock()
	for _, filesOfHour := range log.keyFiles {
		for _, opened := range filesOfHour {
			files, latestHour = append(files, opened), max(latestHour, opened.Hour)
		}
	}
	log.mutex.Unlock()
	// Each filter saves one read, so the smallest come first.
	slices.SortFunc(files, func(a, b *keyFile) int { return cmp.Or(cmp.Compare(a.KeyCount, b.KeyCount), cmp.Compare(a.ID, b.ID)) })
	var earlier *keyFile
	freeSize := log.options.filterBudgetSize
	for _, opened := range files {
		if opened.countedHour != latestHour {
			opened.countedHour, opened.hadManyLookups = latestHour, opened.hasManyLookups()
			opened.lookupCount.Store(0)
		}
		if latestHour-opened.Hour < liveHourCount {
			if opened.needsFilter(liveFilterDensity) {
				opened.buildFilter(liveFilterDensity)
			}
			continue
		}
		if freeSize -= 8 * opened.countFilterWords(earlierFilterDensity); freeSize < 0 && !opened.hadManyLookups && !opened.hasManyLookups() {
			opened.filter.Store(nil)
		} else if opened.needsFilter(earlierFilterDensity) && (earlier == nil || opened.Hour > earlier.Hour) {
			earlier = opened
		}
	}
	if earlier != nil {
		if earlier.buildFilter(earlierFilterDensity); !earlier.needsFilter(earlierFilterDensity) {
			log.urgentMaintenanceSignal.send()
		}
	}
}
