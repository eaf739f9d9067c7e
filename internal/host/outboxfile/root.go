package outboxfile

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
	"treecast/internal/host/diskio"
)

var (
	byteOrder = binary.BigEndian
	// rootFormat is that of the file. Up to version 8, the whole file was one document of snapshotFormat.
	rootFormat     = diskformat.Format{Magic: "TCoutbx\n", Version: 9}
	snapshotFormat = diskformat.Format{Magic: rootFormat.Magic, Version: 8}
	// maxRootHeadSize holds about 22 records or channels. With more, every write is a full one.
	maxRootHeadSize = rootSize - pageSize - len(diskformat.EncodeDocument(rootFormat, keys.NetworkID{}, nil)) - binary.Size(storedRoot{}) - diskformat.ListCountSize
)

// storedRoot is followed by the head, unless Head locates that, and by zeros.
type storedRoot struct {
	Stamp                uint64
	BodyOffset, BodySize uint32
	BodySeed             uint32
	Table, Head          extent
}

// storedMessage locates the message of a record.
type storedMessage struct {
	RecordIndex uint32
	Extent      extent
}

// encodeHead returns snapshot with the extents of its messages in their place, and without Sealed.
func encodeHead(network keys.NetworkID, snapshot *outbox.Snapshot, nonces noncePair, extents map[*message.Message]extent) []byte {
	head := *snapshot
	head.Sealed, head.Records = nil, slices.Clone(snapshot.Records)
	var messages []storedMessage
	for index, record := range head.Records {
		if record.Message != nil {
			messages, head.Records[index].Message = append(messages, storedMessage{uint32(index), extents[record.Message]}), nil
		}
	}
	return append(diskformat.AppendList(nil, messages), encodeSnapshot(network, &head, nonces)...)
}

// encodeRoot returns rootSize bytes.
func (file *File) encodeRoot(stored *body, snapshot *outbox.Snapshot, nonces noncePair) []byte {
	var head []byte
	if stored.head.Size == 0 {
		head = encodeHead(file.options.Network, snapshot, nonces, stored.messages)
	}
	content := diskformat.AppendValue(make([]byte, 0, rootSize), storedRoot{file.stamp, uint32(stored.offset), uint32(stored.size), stored.seed, stored.table, stored.head})
	content = append(diskformat.AppendList(content, head), make([]byte, maxRootHeadSize-len(head))...)
	return appendParity(diskformat.EncodeDocument(rootFormat, file.options.Network, content))
}

// storedOutbox is the content of a file.
type storedOutbox struct {
	snapshot outbox.Snapshot
	nonces   noncePair
	// Files before version 9 have neither.
	stamp  uint64
	layout *layout
}

func readFile(options Options) (storedOutbox, error) {
	data, readErr := diskio.ReadFile(options.Files, options.Path)
	if readErr != nil && !diskio.IsBadPage(readErr) {
		return storedOutbox{}, readErr
	}
	stored, err := decodeFile(options.Network, data)
	if err == nil && stored.layout == nil {
		stored, err = decodeEarlierFile(options)
	}
	if err != nil {
		return storedOutbox{}, cmp.Or(readErr, err)
	}
	return stored, nil
}

// decodeFile returns the latest root that has its body, or nothing if data has no root. A write is confirmed
// only once both copies refer to its body, so an older root takes the place only of a write that has failed.
func decodeFile(network keys.NetworkID, data []byte) (latest storedOutbox, err error) {
	for index := range min(int64(len(data)/rootSize), 2) {
		root := data[index*rootSize:][:rootSize]
		document := repairDocument(root, 0)
		if document == nil || diskformat.ReadVersion(document) < rootFormat.Version {
			continue
		}
		stored, rootErr := decodeRoot(network, document, data)
		if err = cmp.Or(err, rootErr); rootErr == nil && (latest.layout == nil || stored.stamp > latest.stamp) {
			latest, stored.layout.rootIndex, stored.layout.unsyncedRoot = stored, index, slices.Clone(root)
		}
	}
	if latest.layout != nil {
		return latest, nil
	}
	return storedOutbox{}, err
}

// decodeRoot takes one root's document, and the whole file.
func decodeRoot(network keys.NetworkID, document, data []byte) (storedOutbox, error) {
	input := &diskformat.Decoder{}
	input.Remaining, input.Err = diskformat.DecodeDocument(rootFormat, network, document)
	if input.Err != nil {
		return storedOutbox{}, input.Err
	}
	root, head := diskformat.DecodeValue[storedRoot](input), diskformat.DecodeList[byte](input)
	located := &body{offset: int64(root.BodyOffset), size: int64(root.BodySize)}
	if input.Err != nil || located.offset < bodyAreaOffset || located.getEnd() > int64(len(data)) {
		return storedOutbox{}, fmt.Errorf("%w: a file of %d bytes lacks the body from %d to %d", diskformat.ErrCorrupt, len(data), located.offset, located.getEnd())
	}
	content := repairDocument(data[located.offset:located.getEnd()], root.BodySeed)
	if content == nil {
		return storedOutbox{}, fmt.Errorf("%w: checksum mismatch in the body", diskformat.ErrCorrupt)
	}
	stored, err := decodeBody(network, root, head, content)
	stored.stamp, stored.layout = root.Stamp, &layout{body: located, fileSize: int64(len(data))}
	return stored, err
}

func decodeBody(network keys.NetworkID, root storedRoot, head, content []byte) (stored storedOutbox, err error) {
	if root.Head.Size > 0 {
		if head, err = readExtent(content, root.Head); err != nil {
			return stored, err
		}
	}
	input := &diskformat.Decoder{Remaining: head}
	messages := diskformat.DecodeList[storedMessage](input)
	if stored.snapshot, stored.nonces, err = decodeSnapshot(network, input.Remaining); err != nil {
		return stored, err
	}
	records, isRecorded := stored.snapshot.Records, map[receiptLabel]bool{}
	for _, located := range messages {
		encoded, err := readExtent(content, located.Extent)
		if err == nil && uint64(located.RecordIndex) < uint64(len(records)) {
			records[located.RecordIndex].Message, err = message.ParseTrusted(network, encoded)
		}
		if err != nil {
			return stored, fmt.Errorf("%w: the message of record %d: %w", diskformat.ErrCorrupt, located.RecordIndex, err)
		}
	}
	for _, record := range records {
		isRecorded[record.Sealed.Label] = true
	}
	input.Remaining, input.Err = readExtent(content, root.Table)
	for _, sealed := range diskformat.DecodeList[storedSealedReceipt](input) {
		if isRecorded[sealed.Label] { // It becomes padding, because the record says what has become of its tip.
			sealed = diskformat.DecodeValue[storedSealedReceipt](&diskformat.Decoder{Remaining: appendRandomBytes(nil, binary.Size(sealed))})
		}
		stored.snapshot.Sealed = append(stored.snapshot.Sealed, outbox.SealedReceipt(sealed))
	}
	return stored, input.Finish()
}
