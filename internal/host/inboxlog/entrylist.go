package inboxlog

import (
	"bytes"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

// EntryListFormat is that of the pins and of the archive's chunks. The body is a sequence of AppendEntry's results.
var EntryListFormat = diskformat.Format{Magic: "TCpinsf\n", Version: 1}

// AppendEntry encodes an entry that has a Message.
func AppendEntry(output []byte, entry Entry) []byte {
	return diskformat.AppendList(diskformat.AppendValue(diskformat.AppendList(output, []byte(entry.Cursor)), entry.AppendTime), entry.Message.Bytes())
}

// DecodeEntry is the inverse of AppendEntry. It omits a message that lacks substring, which saves hashing it.
func DecodeEntry(input *diskformat.Decoder, network keys.NetworkID, substring []byte) Entry {
	entry := Entry{Cursor: string(diskformat.DecodeList[byte](input)), AppendTime: diskformat.DecodeValue[clock.Network](input)}
	if encoded := diskformat.DecodeList[byte](input); input.Err == nil && bytes.Contains(encoded, substring) {
		entry.Message, input.Err = message.ParseTrusted(network, encoded)
	}
	return entry
}

// FindMessageIndex returns the index of the entry whose message has id, or -1.
func FindMessageIndex(entries []Entry, id message.ID) int {
	return slices.IndexFunc(entries, func(entry Entry) bool { return entry.Message != nil && entry.Message.ID() == id })
}
