package store

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
)

const (
	renewedName  = "renewed"
	renewedMagic = "TCrenew\n"
)

// renewedTable matters only against a dishonest sender, so its failures do not stop the log. diskLog.mutex guards it.
type renewedTable struct {
	inbox.RenewedSet
	addedCount, savedCount uint64
}

func (log *diskLog) MarkRenewed(short message.ShortID) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.renewed.Add(short) {
		log.renewed.addedCount++
	}
}

func (log *diskLog) IsMarkedRenewed(short message.ShortID) bool {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.renewed.Contains(short)
}

// saveRenewed writes the table if it has changed. The next call repeats a failed write.
func (log *diskLog) saveRenewed() {
	log.mutex.Lock()
	table := log.renewed
	log.mutex.Unlock()
	if table.addedCount == table.savedCount || log.isUsingReserve {
		return
	}
	if replaceFile(log.files, log.getPath(renewedName), encodeDocument(renewedMagic, log.options.Network, appendList(nil, table.List())), fileMode) == nil {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.renewed.savedCount = table.addedCount
	}
}

// loadRenewed ignores a file that is unreadable or damaged.
func (log *diskLog) loadRenewed() {
	data, _ := readFile(log.files.fileSystem, log.getPath(renewedName)) // Incomplete data fails its checksum.
	input := &decoder{}
	input.remaining, input.err = decodeDocument(renewedMagic, log.options.Network, data)
	for _, short := range decodeList[message.ShortID](input) {
		log.renewed.Add(short)
	}
}
