package inboxlog

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

const (
	renewedName = "renewed"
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
	if diskio.ReplaceFile(log.files, log.getPath(renewedName), diskformat.EncodeDocument(renewedFormat, log.options.Network, diskformat.AppendList(nil, table.List())), diskio.FileMode) == nil {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.renewed.savedCount = table.addedCount
	}
}

// loadRenewed ignores a file that is unreadable or damaged.
func (log *diskLog) loadRenewed() {
	data, _ := diskio.ReadFile(log.files.FileSystem, log.getPath(renewedName)) // Incomplete data fails its checksum.
	input := &diskformat.Decoder{}
	input.Remaining, input.Err = diskformat.DecodeDocument(renewedFormat, log.options.Network, data)
	for _, short := range diskformat.DecodeList[message.ShortID](input) {
		log.renewed.Add(short)
	}
}
