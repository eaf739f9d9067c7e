package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

const outboxName = "outbox"

// storedChannel is the fixed-size part of an outbox.Channel. The name follows it.
type storedChannel struct {
	Key         message.ChannelKey
	Tag         message.Tag
	IsUnlimited bool
	Last        message.Reference
	Exposure    float32
}

// storedRecord is the fixed-size part of an outbox.Record. The message follows it.
type storedRecord struct {
	ID        message.ID
	Tag       message.Tag
	Sequence  uint32
	Remaining int64
	State     outbox.State
	Sealed    outbox.SealedReceipt
}

// ReadOutbox returns the stored snapshot, which is empty if none was ever
// written. A damaged file is an error that wraps ErrCorrupt.
func (store *Store) ReadOutbox() (outbox.Snapshot, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	path := filepath.Join(store.directory, outboxName)
	data, err := readFile(store.log.files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return outbox.Snapshot{}, nil
	}
	if err != nil {
		return outbox.Snapshot{}, err
	}
	snapshot, err := decodeOutbox(store.log.options.Network, data)
	if err != nil {
		return outbox.Snapshot{}, fmt.Errorf("%s: %w", path, err)
	}
	return snapshot, nil
}

// WriteOutbox durably replaces the stored snapshot. After an error the previous
// snapshot is still the stored one, unless the error wraps ErrOutcomeUnknown.
func (store *Store) WriteOutbox(snapshot *outbox.Snapshot) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.isClosed {
		return ErrClosed
	}
	data := encodeOutbox(store.log.options.Network, snapshot)
	if err := replaceFile(store.log.files, filepath.Join(store.directory, outboxName), data, fileMode); err != nil {
		return fmt.Errorf("write the outbox: %w", err)
	}
	return nil
}

func encodeOutbox(network keys.NetworkID, snapshot *outbox.Snapshot) []byte {
	body := byteOrder.AppendUint32(nil, uint32(len(snapshot.Channels)))
	for _, channel := range snapshot.Channels {
		body = appendList(appendValue(body, storedChannel{channel.Key, channel.Tag, channel.IsUnlimited, channel.Last, channel.Exposure}), []byte(channel.Name))
	}
	body = byteOrder.AppendUint32(body, uint32(len(snapshot.Records)))
	body = slices.Grow(body, getRecordsSize(snapshot.Records))
	for _, stored := range snapshot.Records {
		body = appendOutboxRecord(body, stored)
	}
	body = slices.Grow(byteOrder.AppendUint32(body, uint32(len(snapshot.Sealed))), len(snapshot.Sealed)*binary.Size(outbox.SealedReceipt{}))
	for _, sealed := range snapshot.Sealed {
		body = appendSealedReceipt(body, sealed)
	}
	return encodeDocument(outboxMagic, network, body)
}

func getRecordsSize(records []outbox.Record) int {
	size := len(records) * (binary.Size(storedRecord{}) + listCountSize)
	for _, stored := range records {
		size += len(getMessageBytes(stored))
	}
	return size
}

// appendOutboxRecord appends a storedRecord and its message. Every write encodes
// every record, so it avoids the reflection of appendValue.
func appendOutboxRecord(output []byte, stored outbox.Record) []byte {
	receipt, encoded := stored.Receipt, getMessageBytes(stored)
	output = append(append(output, receipt.ID[:]...), receipt.Tag[:]...)
	output = byteOrder.AppendUint64(byteOrder.AppendUint32(output, receipt.Sequence), uint64(receipt.Remaining))
	return appendList(appendSealedReceipt(append(output, byte(receipt.State)), stored.Sealed), encoded)
}

func appendSealedReceipt(output []byte, sealed outbox.SealedReceipt) []byte {
	return append(append(append(output, sealed.Label[:]...), sealed.Nonce[:]...), sealed.Ciphertext[:]...)
}

func getMessageBytes(stored outbox.Record) []byte {
	if stored.Message == nil {
		return nil
	}
	return stored.Message.Bytes()
}

func decodeOutbox(network keys.NetworkID, data []byte) (outbox.Snapshot, error) {
	body, err := decodeDocument(outboxMagic, network, data)
	if err != nil {
		return outbox.Snapshot{}, err
	}
	var snapshot outbox.Snapshot
	input := &decoder{remaining: body}
	for count := decodeValue[uint32](input); count > 0 && input.err == nil; count-- {
		stored, name := decodeValue[storedChannel](input), string(decodeList[byte](input))
		snapshot.Channels = append(snapshot.Channels, outbox.Channel{Name: name, Key: stored.Key, Tag: stored.Tag, IsUnlimited: stored.IsUnlimited, Last: stored.Last, Exposure: stored.Exposure})
	}
	for count := decodeValue[uint32](input); count > 0 && input.err == nil; count-- {
		stored := decodeValue[storedRecord](input)
		decoded := outbox.Record{
			Receipt: outbox.Receipt{ID: stored.ID, Tag: stored.Tag, Sequence: stored.Sequence, Remaining: int(stored.Remaining), State: stored.State},
			Sealed:  stored.Sealed,
		}
		if encoded := decodeList[byte](input); encoded != nil {
			decoded.Message, input.err = message.ParseTrusted(network, encoded)
		}
		if stored.State > outbox.StateRefused {
			input.err = fmt.Errorf("a record has the unknown state %d", uint8(stored.State))
		}
		snapshot.Records = append(snapshot.Records, decoded)
	}
	snapshot.Sealed = decodeList[outbox.SealedReceipt](input)
	if err := input.finish(); err != nil {
		return outbox.Snapshot{}, err
	}
	return snapshot, nil
}
