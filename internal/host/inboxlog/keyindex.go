package inboxlog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

// keyFileRatio is the least size ratio between successive key files of one hour.
// It keeps a few late keys from causing a rewrite of their whole hour.
const keyFileRatio = 8

// keyTable has no hour without a key.
type keyTable map[message.Hour]map[message.ShortID]inbox.Position

func (table keyTable) add(key message.Key, position inbox.Position) {
	if table[key.Hour] == nil {
		table[key.Hour] = map[message.ShortID]inbox.Position{}
	}
	table[key.Hour][key.Short] = position
}

// findRecentKey returns the key's position if it is in memory, and otherwise the files that may have it.
func (log *diskLog) findRecentKey(key message.Key) (lookup, []*keyFile) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if position, isFound := log.recentKeys[key.Hour][key.Short]; isFound {
		return lookup{position, true}, nil
	}
	return lookup{}, log.keyFiles[key.Hour]
}

// searchKeyFiles is Find for a goroutine that may wait for the disk.
func (log *diskLog) searchKeyFiles(key message.Key) (lookup, error) {
	log.lookupMutex.Lock()
	defer log.lookupMutex.Unlock()
	found, candidates := log.findRecentKey(key)
	var firstErr error
	for _, candidate := range slices.Backward(candidates) {
		if found.isLogged && candidate.End <= found.position {
			continue // Only a replica has an earlier entry's key.
		}
		result, err := log.searchKeyFile(candidate, key.Short)
		if firstErr = cmp.Or(firstErr, err); result.isLogged && result.position >= found.position {
			found = result
		}
	}
	if found.isLogged {
		return found, nil
	}
	return found, firstErr
}

// searchKeyFile falls back on the indexes if the file is not intact. lookupMutex must be held.
func (log *diskLog) searchKeyFile(opened *keyFile, short message.ShortID) (lookup, error) {
	found, readErr := opened.find(short, &log.lookupBuffer)
	if found.isLogged || opened.isIntact() {
		return found, readErr
	}
	log.urgentMaintenanceSignal.send()
	entries, err := log.rebuildKeys(opened)
	if i, isFound := slices.BinarySearchFunc(entries, keyEntry{short: short}, compareKeyEntries); isFound {
		return lookup{entries[i].position, true}, nil
	}
	// Only its key shows that an unmatched entry was delivered.
	if err != nil || opened.First >= min(log.Start(), getUnmatchedEnd(log.StoredProgress())) {
		return lookup{}, err
	}
	return lookup{}, readErr
}

// rebuildKeys returns, in order, those keys of a damaged file that the segments'
// indexes still have.
func (log *diskLog) rebuildKeys(damaged *keyFile) ([]keyEntry, error) {
	if cached := damaged.rebuilt.Load(); cached != nil {
		return *cached, nil
	}
	var entries []keyEntry
	hasLostEntry := false
	err := log.visitSummaries(max(log.Start(), damaged.First), damaged.End, func(position inbox.Position, entry indexEntry) {
		hasLostEntry = hasLostEntry || isLost(entry)
		if entry.hasKey() && entry.fingerprint.Hour == damaged.Hour {
			entries = append(entries, keyEntry{entry.fingerprint.Key(log.salt).Short, position})
		}
	})
	if err != nil {
		return nil, err
	}
	slices.Reverse(entries) // A replica precedes the entry whose key it has.
	slices.SortStableFunc(entries, compareKeyEntries)
	if hasLostEntry || damaged.First < log.Start() {
		log.markKeysLost(damaged.Hour)
		log.options.Logger.Warn("a key file is damaged or unreadable; messages up to its hour are delivered only once a checkpoint lists them", "file", damaged.getName())
	} else {
		log.options.Logger.Warn("a key file is damaged; rebuilding it", "file", damaged.getName())
	}
	damaged.rebuilt.Store(&entries)
	return entries, nil
}

// markKeysLost raises FirstIndexedHour past hour. No manifest replaces a damaged file without the new value.
func (log *diskLog) markKeysLost(hour message.Hour) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.root.FirstIndexedHour = max(log.root.FirstIndexedHour, hour+1)
}

// flushKeys moves the keys of all synced entries into key files.
func (log *diskLog) flushKeys() error {
	log.mutex.Lock()
	first, end := log.root.IndexedEnd, log.root.getSyncedEnd()
	entriesByHour := map[message.Hour][]keyEntry{}
	for hour, positions := range log.recentKeys {
		for short, position := range positions {
			if first <= position && position < end && hour >= log.root.FirstKeptHour {
				entriesByHour[hour] = append(entriesByHour[hour], keyEntry{short, position})
			}
		}
	}
	log.mutex.Unlock()

	for _, hour := range slices.Sorted(maps.Keys(entriesByHour)) {
		slices.SortFunc(entriesByHour[hour], compareKeyEntries)
		if err := log.mergeKeys(keyFileInfo{Hour: hour, First: first, End: end}, entriesByHour[hour]); err != nil {
			return err
		}
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.root.IndexedEnd = end
	// The latest keys stay in memory as well, since most lookups are for them. A
	// new map returns the memory of one that grew during a failure.
	kept := keyTable{}
	for hour, positions := range log.recentKeys {
		for short, position := range positions {
			if position+inbox.Position(log.options.keyFlushCount/8) >= end {
				kept.add(message.Key{Hour: hour, Short: short}, position)
			}
		}
	}
	log.recentKeys = kept
	return nil
}

// mergeKeys replaces the small and the damaged key files of info.Hour with one
// file that also has entries, whose positions info delimits.
func (log *diskLog) mergeKeys(info keyFileInfo, entries []keyEntry) error {
	log.mutex.Lock()
	existing, start := log.keyFiles[info.Hour], log.root.Start
	log.mutex.Unlock()

	sources, keyCount := []keySource{newSliceSource(entries)}, len(entries)
	var replaced, intact []*keyFile
	for _, candidate := range slices.Backward(existing) {
		if candidate.needsRebuild(start) {
			rebuilt, err := log.rebuildKeys(candidate)
			if err != nil {
				return err
			}
			sources = append(sources, newSliceSource(rebuilt))
		} else if candidate.isIntact() && !log.isUsingReserve && int(candidate.KeyCount) <= max(keyFileRatio*keyCount, log.options.keyFlushCount) {
			intact = append(intact, candidate)
		} else {
			continue
		}
		sources, replaced = append(sources, candidate.newSource()), append(replaced, candidate)
		keyCount += int(candidate.KeyCount)
		info.First, info.End = min(info.First, candidate.First), max(info.End, candidate.End)
	}
	created, err := log.writeKeyFile(info, sources)
	if err != nil {
		return fmt.Errorf("write a key file: %w", err)
	}
	log.hasGarbage = true
	hasUnexpectedSkip := func(merged *keyFile) bool {
		return !merged.isIntact() && (slices.Contains(intact, merged) || !merged.needsRebuild(start))
	}
	if slices.ContainsFunc(replaced, hasUnexpectedSkip) {
		// The merge skipped a block, so it has to be repeated with the rebuilt keys or without that file.
		created.close()
		return log.mergeKeys(info, entries)
	}

	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.retireKeyFilesLocked(replaced)
	log.root.keyFiles = append(log.root.keyFiles, created.keyFileInfo)
	log.keyFiles[info.Hour] = append(slices.Clip(log.keyFiles[info.Hour]), created)
	return nil
}

// verifyKeyFiles reads the key files that have keys of the positions from Start to end, so
// that their damage is found while the indexes can still repair it.
func (log *diskLog) verifyKeyFiles(end inbox.Position) error {
	log.mutex.Lock()
	start, files := log.root.Start, slices.Concat(slices.Collect(maps.Values(log.keyFiles))...)
	log.mutex.Unlock()
	for _, opened := range files {
		if max(start, opened.First) < min(end, opened.End) {
			if err := opened.verifyBlocks(); err != nil {
				return fmt.Errorf("verify a key file: %w", err)
			}
		}
	}
	return nil
}

// repairKeyFiles rewrites the files in which a read has found damage.
func (log *diskLog) repairKeyFiles() error {
	var damaged []keyFileInfo
	log.mutex.Lock()
	for _, files := range log.keyFiles {
		if i := slices.IndexFunc(files, func(opened *keyFile) bool { return opened.needsRebuild(log.root.Start) }); i >= 0 {
			damaged = append(damaged, files[i].keyFileInfo)
		}
	}
	log.mutex.Unlock()
	for _, info := range damaged {
		if err := log.mergeKeys(info, nil); err != nil {
			return err
		}
	}
	return nil
}

// dropForgottenHours unlists what ForgetHoursBefore allows to be dropped. The
// manifest that omits it also has the new FirstKeptHour.
func (log *diskLog) dropForgottenHours() {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for hour, files := range log.keyFiles {
		if hour < log.root.FirstKeptHour {
			log.retireKeyFilesLocked(files)
			delete(log.keyFiles, hour)
		}
	}
}

func (log *diskLog) retireKeyFilesLocked(retired []*keyFile) {
	for _, opened := range retired {
		log.root.keyFiles = slices.DeleteFunc(log.root.keyFiles, func(info keyFileInfo) bool { return info == opened.keyFileInfo })
		log.keyFiles[opened.Hour] = slices.DeleteFunc(slices.Clone(log.keyFiles[opened.Hour]), func(other *keyFile) bool { return other == opened })
		log.retiredKeyFiles, log.hasGarbage = append(log.retiredKeyFiles, opened), true
	}
}

func (log *diskLog) closeRetiredKeyFiles() {
	if len(log.retiredKeyFiles) == 0 {
		return
	}
	// Wait for a lookup that began before the files were retired.
	log.lookupMutex.Lock()
	retired := log.retiredKeyFiles
	log.retiredKeyFiles = nil
	log.lookupMutex.Unlock()
	for _, opened := range retired {
		opened.close()
	}
}
