package outboxfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/keys"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

// If not even the rescue document fits, no entry of the head moves. An erased one first gets a tombstone, which
// is one byte and so cannot be torn. Then it is zeroed, apart from the lengths that lead to the next entry.

const tombstone = 0xff

// A tombstone replaces storedChannel.IsUnlimited or storedRecord.State.
const (
	channelTombstoneOffset = 64
	recordTombstoneOffset  = 76
)

// headEntry locates a channel or record in the file.
type headEntry struct {
	start, end, tombstoneOffset int
	// countOffset is that of the name's or message's length, and tailOffset that of a tail's length, or 0.
	countOffset, tailOffset int
	// Both are nil if the entry has a tombstone.
	channel *outbox.Channel
	record  *outbox.Record
}

// listHeadEntries also returns the offset of the head's end. It verifies no checksum.
func listHeadEntries(network keys.NetworkID, data []byte) (entries []headEntry, end int, err error) {
	bodyOffset := diskformat.HeaderSize + len(network)
	if len(data) < bodyOffset || keys.NetworkID(data[diskformat.HeaderSize:]) != network {
		return nil, 0, fmt.Errorf("%w: invalid header", diskformat.ErrCorrupt)
	}
	input, version := &diskformat.Decoder{Remaining: data[bodyOffset:]}, diskformat.ReadVersion(data)
	getOffset := func() int { return len(data) - len(input.Remaining) }
	decodeEntries := func(fixedSize, tombstoneOffset int, decode func(entry *headEntry, isErased bool)) {
		for count := diskformat.DecodeValue[uint32](input); count > 0 && input.Err == nil; count-- {
			entry := headEntry{start: getOffset(), tombstoneOffset: getOffset() + tombstoneOffset, countOffset: getOffset() + fixedSize}
			decode(&entry, entry.tombstoneOffset < len(data) && data[entry.tombstoneOffset] == tombstone)
			entry.end = getOffset()
			entries = append(entries, entry)
		}
	}
	decodeEntries(binary.Size(storedChannel{}), channelTombstoneOffset, func(entry *headEntry, isErased bool) {
		if channel := decodeChannel(input, version); !isErased {
			entry.channel = &channel
		}
	})
	decodeEntries(binary.Size(storedRecord{}), recordTombstoneOffset, func(entry *headEntry, isErased bool) {
		afterMessage := *input
		diskformat.DecodeValue[storedRecord](&afterMessage)
		if diskformat.DecodeList[byte](&afterMessage); version >= 5 {
			entry.tailOffset = len(data) - len(afterMessage.Remaining)
		}
		if isErased {
			*input = afterMessage
			decodeRecordFields(input, version, &outbox.Record{})
		} else {
			entry.record = new(decodeRecord(network, input, version))
		}
	})
	if input.Err != nil {
		return nil, 0, fmt.Errorf("%w: %w", diskformat.ErrCorrupt, input.Err)
	}
	return entries, getOffset(), nil
}

// isKeptBy reports whether snapshot has the entry's keys, ID and message.
func (entry headEntry) isKeptBy(snapshot *outbox.Snapshot) bool {
	return entry.channel != nil && slices.ContainsFunc(snapshot.Channels, func(kept outbox.Channel) bool {
		return kept.Key == entry.channel.Key && kept.Tag == entry.channel.Tag && kept.Name == entry.channel.Name
	}) || entry.record != nil && slices.ContainsFunc(snapshot.Records, entry.hasRecord)
}

func (entry headEntry) hasRecord(record outbox.Record) bool {
	return entry.record != nil && entry.record.Receipt.ID == record.Receipt.ID && (entry.record.Message == nil) == (record.Message == nil)
}

// eraseWithTombstones erases the entries that snapshot lacks, and stores no other change. The
// rest is thus an earlier state, so the outbox counts as restored until it is written as a whole.
func eraseWithTombstones(files diskio.FileSystem, path string, network keys.NetworkID, snapshot *outbox.Snapshot) error {
	stored, document, err := readEarlierFile(files, path)
	if err != nil {
		return err
	}
	entries, headSize, err := listHeadEntries(network, stored)
	if err != nil {
		return err
	}
	if findRescueDocument(network, stored) != nil || slices.ContainsFunc(snapshot.Records, func(record outbox.Record) bool {
		return record.Message != nil && !slices.ContainsFunc(entries, func(entry headEntry) bool { return entry.hasRecord(record) })
	}) {
		return errors.New("the file's head may lack a pending tip")
	}
	marked, zeroed := slices.Clone(stored), slices.Clone(stored)
	for _, entry := range slices.DeleteFunc(entries, func(entry headEntry) bool { return entry.isKeptBy(snapshot) }) {
		clear(zeroed[entry.start:entry.countOffset])
		clear(zeroed[entry.countOffset+diskformat.ListCountSize : entry.end])
		marked[entry.tombstoneOffset], zeroed[entry.tombstoneOffset], zeroed[entry.tailOffset] = tombstone, tombstone, stored[entry.tailOffset]
	}
	if _, err := diskformat.DecodeDocument(snapshotFormat, network, document); err == nil && bytes.Equal(zeroed, stored) {
		return errors.New("the change erases no entry")
	}
	clear(zeroed[headSize:])
	opened, err := files.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer diskio.CloseQuietly(opened)
	if err := createEmptyFile(files, path+markerSuffix); err != nil {
		return err
	}
	for _, content := range [][]byte{marked, zeroed} {
		if err := diskio.WriteAndSync(opened, content, 0); err != nil {
			return fmt.Errorf("%w: %w", diskio.ErrOutcomeUnknown, err)
		}
	}
	return nil
}
