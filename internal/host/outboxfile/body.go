package outboxfile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"treecast/internal/core/outbox"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

const (
	// bodySizeUnit holds a table of sealedBlockCount receipts, and 8 pending tips of the largest size.
	bodySizeUnit = 64 << 10
	// bodyMargin covers what a snapshot can gain without a new record.
	bodyMargin = 2 << 10
	// sealedBlockCount is the multiple to which each process pads its sealed
	// receipts. With one tree per second, fewer are accepted within their lifetime.
	sealedBlockCount = 128
)

type receiptLabel = [16]byte

// extent locates a ciphertext within a body. Its key encrypts nothing else.
type extent struct {
	Key          [16]byte
	Offset, Size uint32
}

// applyCipher encrypts or decrypts data in place, with AES-128 in counter mode.
func (located extent) applyCipher(data []byte) {
	block, _ := aes.NewCipher(located.Key[:]) // The key's size is valid.
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(data, data)
}

// appendExtent encrypts plaintext under a new key. A reused one would show which parts of two bodies are not padding.
func appendExtent(output, plaintext []byte) ([]byte, extent) {
	located := extent{Offset: uint32(len(output)), Size: uint32(len(plaintext))}
	_, _ = rand.Read(located.Key[:]) // It never fails.
	output = append(output, plaintext...)
	located.applyCipher(output[located.Offset:])
	return output, located
}

// readExtent is the inverse of appendExtent.
func readExtent(content []byte, located extent) ([]byte, error) {
	if uint64(located.Offset)+uint64(located.Size) > uint64(len(content)) {
		return nil, fmt.Errorf("%w: %d bytes at offset %d exceed a body of %d", diskformat.ErrCorrupt, located.Size, located.Offset, len(content))
	}
	plaintext := slices.Clone(content[located.Offset:][:located.Size])
	located.applyCipher(plaintext)
	return plaintext, nil
}

// body describes a stored body.
type body struct {
	// offset and size are those in the file, with the parity.
	offset, size int64
	// seed is that of the checksum, so that no other body passes for this one.
	seed uint32
	// head is empty unless the root has no room for that.
	table, head extent
	messages    map[*message.Message]extent
	// isAccepted has the labels in table, apart from the padding. It is false for a tip that was pending.
	isAccepted map[receiptLabel]bool
	// tableCount includes the padding.
	tableCount int
}

func (stored *body) getEnd() int64 { return stored.offset + stored.size }

// getMinFileSize has room for a successor of the same size.
func (stored *body) getMinFileSize() int64 {
	return max(stored.getEnd(), bodyAreaOffset+2*stored.size)
}

// bodyPlan is the body that a full write of snapshot would store.
type bodyPlan struct {
	network  keys.NetworkID
	snapshot *outbox.Snapshot
	// table has the sealed receipts of the pending and the accepted tips too, so that concealing one changes only the root.
	table []outbox.SealedReceipt
	// tableCount includes the padding, which hides whether table has any receipt.
	tableCount int
	headSize   int
	size       int64
	// isCompact: the disk is full, so the body has no more than it needs.
	isCompact bool
}

// planBody pads the table to whole blocks beyond those of earlier processes, whose receipts have earlierLabels.
func planBody(network keys.NetworkID, snapshot *outbox.Snapshot, earlierLabels map[receiptLabel]bool) bodyPlan {
	planned := bodyPlan{network: network, snapshot: snapshot, table: slices.Clone(snapshot.Sealed)}
	for _, record := range snapshot.Records {
		if state := record.Receipt.State; (state == outbox.StatePending || state == outbox.StateAccepted) && record.Sealed != (outbox.SealedReceipt{}) {
			planned.table = append(planned.table, record.Sealed)
		}
	}
	earlierCount := 0
	for _, sealed := range snapshot.Sealed {
		if earlierLabels[sealed.Label] {
			earlierCount++
		}
	}
	planned.tableCount = roundUp(max(len(planned.table), earlierCount+1), sealedBlockCount)
	planned.headSize = len(encodeHead(network, snapshot, noncePair{}, nil))
	planned.size = int64(roundUp(planned.getMinSize()+bodyMargin, bodySizeUnit))
	return planned
}

func roundUp(value, unit int) int { return (value + unit - 1) / unit * unit }

// getMinSize counts the head even if the root has room for it, since it may outgrow that on a full disk.
func (planned bodyPlan) getMinSize() int {
	size := diskformat.ListCountSize + planned.tableCount*binary.Size(storedSealedReceipt{}) + planned.headSize + diskformat.ChecksumSize + pageSize
	for _, record := range planned.snapshot.Records {
		size += len(getMessageBytes(record))
	}
	return size
}

func (planned bodyPlan) compact() bodyPlan {
	planned.table, planned.tableCount, planned.isCompact = planned.snapshot.Sealed, len(planned.snapshot.Sealed), true
	planned.size = int64(roundUp(planned.getMinSize(), pageSize))
	return planned
}

func (planned bodyPlan) hasMessages() bool {
	return slices.ContainsFunc(planned.snapshot.Records, func(record outbox.Record) bool { return record.Message != nil })
}

// canServe reports whether a root with this body can store planned.snapshot. The table may keep receipts that have expired.
func (stored *body) canServe(planned bodyPlan) bool {
	if planned.size != stored.size || planned.tableCount != stored.tableCount || planned.headSize > maxRootHeadSize || stored.head.Size > 0 {
		return false
	}
	// A sealed receipt without a record means that its tip was accepted, so no other may remain.
	unexplained := maps.Clone(stored.isAccepted)
	for _, record := range planned.snapshot.Records {
		if _, isStored := stored.messages[record.Message]; record.Message != nil && !isStored {
			return false
		}
		delete(unexplained, record.Sealed.Label)
	}
	for _, sealed := range planned.snapshot.Sealed {
		if _, isStored := stored.isAccepted[sealed.Label]; !isStored {
			return false
		}
		delete(unexplained, sealed.Label)
	}
	return !slices.Contains(slices.Collect(maps.Values(unexplained)), false)
}

// encodeBody returns a new body without its offset, and its planned.size bytes.
func (planned bodyPlan) encodeBody(nonces noncePair) (*body, []byte) {
	next := &body{
		size: planned.size, seed: uint32(diskformat.GenerateRandomID()), tableCount: planned.tableCount,
		messages: map[*message.Message]extent{}, isAccepted: map[receiptLabel]bool{},
	}
	table := byteOrder.AppendUint32(nil, uint32(planned.tableCount))
	for index, sealed := range planned.table {
		table, next.isAccepted[sealed.Label] = appendSealedReceipt(table, sealed), index < len(planned.snapshot.Sealed)
	}
	var data []byte
	data, next.table = appendExtent(make([]byte, 0, planned.size), appendRandomBytes(table, (planned.tableCount-len(planned.table))*binary.Size(storedSealedReceipt{})))
	for _, record := range planned.snapshot.Records {
		if record.Message != nil {
			data, next.messages[record.Message] = appendExtent(data, record.Message.Bytes())
		}
		if record.Receipt.State == outbox.StateAccepted && !planned.isCompact {
			next.isAccepted[record.Sealed.Label] = true
		}
	}
	if planned.headSize > maxRootHeadSize {
		data, next.head = appendExtent(data, encodeHead(planned.network, planned.snapshot, nonces, next.messages))
	}
	data = appendRandomBytes(data, int(planned.size)-pageSize-diskformat.ChecksumSize-len(data))
	return next, appendParity(diskformat.AppendChecksum(data, 0, next.seed))
}

func appendRandomBytes(output []byte, count int) []byte {
	output = append(output, make([]byte, count)...)
	_, _ = rand.Read(output[len(output)-count:]) // It never fails.
	return output
}
