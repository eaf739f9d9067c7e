package outboxfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

// The stored types fix the file's layout, whatever becomes of the types of package outbox.

// storedChannel is the fixed-size part of an outbox.Channel. The name follows it, and from
// version 2 on a storedNameDigest and a storedChannelUse, from version 3 on a storedChannelListing,
// and from version 4 on the form of its last message.
type storedChannel struct {
	Key, Tag     [32]byte
	IsUnlimited  bool
	LastSequence uint32
	LastHour     uint32
	LastDigest   [32]byte
	Origin       [16]byte
	// Up to version 5, these 4 bytes are a float32 to which each broadcast added up to legacyBroadcastExposure.
	UnmeteredCount, Flags uint16
}

const (
	legacyBroadcastExposure = 30
	replyReserveFlag        = 1
)

// storedChannelUse has only the bits of outages up to version 5.
type storedChannelUse struct {
	IsPublic                 bool
	SpentBits                float32
	SubmittedAt, MinInterval int64
}

// storedChannelListing replaces 12 bytes that versions 3 to 5 used otherwise.
type storedChannelListing struct {
	Sequence uint32
	Position chain.Position
}

type storedRecordFlags struct{ IsPublic, IsUnlimited bool }

type storedExposure struct {
	IsChannelClosed, IsWithheld bool
	ArrivalCount                float64
}

type storedRenewal struct {
	Key       message.ChannelKey
	FirstHour message.Hour
	Flags     uint8
}

// listPendingFlags returns the fields that storedRenewal.Flags holds, lowest bit first.
func listPendingFlags(record *outbox.Record) [5]*bool {
	return [...]*bool{&record.Renewal.IsUnsent, &record.IsLinked, &record.IsCancellable, &record.IsSigned, &record.AwaitsWrite}
}

// storedTrailer ends the file in versions 3 and 4. From version 5 on, a list of storedRun follows it.
// Version 5 ends with a storedLogLosses, and later ones with a storedScan, the list of short outages and a storedHoldInterval.
type storedTrailer struct {
	IsRestored, IsFromCleanStop bool
	Nonces                      noncePair
}

type storedRun struct {
	ID     uint64
	Uptime time.Duration
}

// storedLogLosses is ignored.
type storedLogLosses [16]byte

type storedScan struct {
	Epoch      chain.EpochID
	ScannedEnd chain.Position
}

type storedSearch struct {
	Result   outbox.SearchResult
	Position chain.Position
}

type storedOutage struct {
	From, Until clock.Network
}

type storedHoldInterval struct {
	From, Until clock.Network
	IsSuspended bool
}

type storedNameDigest struct {
	Salt, Hash [16]byte
}

// storedRecordTail may lack trailing zeros from version 5 on, so that the records of an
// upgraded file still fit the reserve. Earlier versions have some of its fields, in another order.
type storedRecordTail struct {
	Flags       storedRecordFlags
	SubmittedAt clock.Network
	Exposure    storedExposure
	Renewal     storedRenewal
	// Version 5 has a storedLogLosses instead of Search.
	Search storedSearch
	// Versions before 7 lack Owner.
	Owner outbox.Owner
	// Versions before 8 lack SearchStart.
	SearchStart chain.Position
}

// storedRecord is the fixed-size part of an outbox.Record. The message and a storedRecordTail follow it.
type storedRecord struct {
	ID, Tag   [32]byte
	Sequence  uint32
	Remaining int64
	State     uint8
	Sealed    storedSealedReceipt
}

type storedSealedReceipt struct {
	Label      [16]byte
	Nonce      [12]byte
	Ciphertext [88]byte
}

func encodeSnapshot(network keys.NetworkID, snapshot *outbox.Snapshot, nonces noncePair) []byte {
	body := byteOrder.AppendUint32(nil, uint32(len(snapshot.Channels)))
	for _, channel := range snapshot.Channels {
		body = appendChannel(body, channel)
	}
	body = byteOrder.AppendUint32(body, uint32(len(snapshot.Records)))
	body = slices.Grow(body, getRecordsSize(snapshot.Records))
	for _, stored := range snapshot.Records {
		body = appendRecord(body, stored)
	}
	body = slices.Grow(byteOrder.AppendUint32(body, uint32(len(snapshot.Sealed))), len(snapshot.Sealed)*binary.Size(storedSealedReceipt{}))
	for _, sealed := range snapshot.Sealed {
		body = appendSealedReceipt(body, sealed)
	}
	body = byteOrder.AppendUint64(body, uint64(snapshot.CurrentUntil))
	body = appendOutages(body, snapshot.Outages)
	body = byteOrder.AppendUint32(body, uint32(len(snapshot.ExhaustedNames)))
	for _, digest := range snapshot.ExhaustedNames {
		body = append(append(body, digest.Salt[:]...), digest.Hash[:]...)
	}
	body = diskformat.AppendValue(body, storedTrailer{snapshot.IsRestored, snapshot.IsFromCleanStop, nonces})
	body = byteOrder.AppendUint32(body, uint32(len(snapshot.Runs)))
	for _, run := range snapshot.Runs {
		body = diskformat.AppendValue(body, storedRun(run))
	}
	body = appendOutages(diskformat.AppendValue(body, storedScan{snapshot.Epoch, snapshot.ScannedEnd}), snapshot.ShortOutages)
	return diskformat.EncodeDocument(snapshotFormat, network, diskformat.AppendValue(body, storedHoldInterval(snapshot.HoldInterval)))
}

func appendOutages(output []byte, outages []outbox.Outage) []byte {
	output = byteOrder.AppendUint32(output, uint32(len(outages)))
	for _, outage := range outages {
		output = diskformat.AppendValue(output, storedOutage(outage))
	}
	return output
}

func decodeOutages(input *diskformat.Decoder) (outages []outbox.Outage) {
	for _, outage := range diskformat.DecodeList[storedOutage](input) {
		outages = append(outages, outbox.Outage(outage))
	}
	return outages
}

func appendChannel(output []byte, channel outbox.Channel) []byte {
	last, flags := channel.Last, uint16(0)
	if channel.HasReplyReserve {
		flags = replyReserveFlag
	}
	output = diskformat.AppendValue(output, storedChannel{
		channel.Key, channel.Tag, channel.IsUnlimited,
		last.Sequence, uint32(last.Hour), last.Digest, last.Origin, channel.UnmeteredCount, flags,
	})
	output = diskformat.AppendValue(diskformat.AppendList(output, []byte(channel.Name)), storedNameDigest(channel.NameDigest))
	output = diskformat.AppendValue(output, storedChannelUse{
		channel.IsPublic, channel.SpentBits, int64(channel.SubmittedAt), int64(channel.MinInterval),
	})
	return append(diskformat.AppendValue(output, storedChannelListing(channel.Listed)), byte(last.Form))
}

// getRecordsSize counts whole tails, so that only a record or a message raises the result.
func getRecordsSize(records []outbox.Record) int {
	size := len(records) * (binary.Size(storedRecord{}) + diskformat.ListCountSize + 1 + binary.Size(storedRecordTail{}))
	for _, stored := range records {
		size += len(getMessageBytes(stored))
	}
	return size
}

// appendRecord appends a storedRecord and its message. Every write encodes
// every record, so it avoids the reflection of diskformat.AppendValue.
func appendRecord(output []byte, stored outbox.Record) []byte {
	receipt, encoded := stored.Receipt, getMessageBytes(stored)
	output = append(append(output, receipt.ID[:]...), receipt.Tag[:]...)
	output = byteOrder.AppendUint64(byteOrder.AppendUint32(output, receipt.Sequence), uint64(receipt.Remaining))
	output = diskformat.AppendList(appendSealedReceipt(append(output, byte(receipt.State)), stored.Sealed), encoded)
	tail := make([]byte, 0, binary.Size(storedRecordTail{}))
	tail = byteOrder.AppendUint64(diskformat.AppendValue(diskformat.AppendValue(tail, stored.IsPublic), stored.IsUnlimited), uint64(stored.SubmittedAt))
	tail = diskformat.AppendValue(diskformat.AppendValue(diskformat.AppendValue(tail, stored.IsChannelClosed), stored.IsWithheld), stored.ArrivalCount)
	tail = byteOrder.AppendUint32(append(tail, stored.Renewal.Key[:]...), uint32(stored.Renewal.FirstHour))
	var flags uint8
	for bit, isSet := range listPendingFlags(&stored) {
		if *isSet {
			flags |= 1 << bit
		}
	}
	tail = byteOrder.AppendUint64(append(tail, flags, byte(stored.Search.Result)), uint64(stored.Search.Position))
	if stored.Search.Start != 0 { // It only falls.
		tail = byteOrder.AppendUint64(append(tail, receipt.Owner[:]...), uint64(stored.Search.Start))
	} else if receipt.Owner != (outbox.Owner{}) {
		tail = append(tail, receipt.Owner[:]...)
	}
	// The fields of a pending record can change, and a full disk has no room for it to grow.
	if stored.Receipt.State != outbox.StatePending {
		tail = bytes.TrimRight(tail, "\x00")
	}
	return append(append(output, byte(len(tail))), tail...)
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

// decodeSnapshot leaves the fields that earlier versions lack at zero, which package outbox expects.
func decodeSnapshot(network keys.NetworkID, data []byte) (outbox.Snapshot, noncePair, error) {
	body, err := diskformat.DecodeDocument(rootFormat, network, data)
	if err != nil {
		return outbox.Snapshot{}, noncePair{}, err
	}
	input, version := &diskformat.Decoder{Remaining: body}, diskformat.ReadVersion(data)
	snapshot := decodeChannelsAndRecords(network, input, version)
	for _, sealed := range diskformat.DecodeList[storedSealedReceipt](input) {
		snapshot.Sealed = append(snapshot.Sealed, outbox.SealedReceipt(sealed))
	}
	if version >= 2 {
		snapshot.CurrentUntil = diskformat.DecodeValue[clock.Network](input)
		snapshot.Outages = decodeOutages(input)
	}
	var trailer storedTrailer
	if version >= 3 {
		for _, digest := range diskformat.DecodeList[storedNameDigest](input) {
			snapshot.ExhaustedNames = append(snapshot.ExhaustedNames, outbox.NameDigest(digest))
		}
		trailer = diskformat.DecodeValue[storedTrailer](input)
		snapshot.IsRestored, snapshot.IsFromCleanStop = trailer.IsRestored, trailer.IsFromCleanStop
	}
	if version >= 5 {
		for _, run := range diskformat.DecodeList[storedRun](input) {
			snapshot.Runs = append(snapshot.Runs, outbox.Run(run))
		}
	}
	if version == 5 {
		diskformat.DecodeValue[storedLogLosses](input)
	} else if version >= 6 {
		scan := diskformat.DecodeValue[storedScan](input)
		snapshot.Epoch, snapshot.ScannedEnd, snapshot.ShortOutages = scan.Epoch, scan.ScannedEnd, decodeOutages(input)
		snapshot.HoldInterval = outbox.HoldInterval(diskformat.DecodeValue[storedHoldInterval](input))
	}
	if err := input.Finish(); err != nil {
		return outbox.Snapshot{}, noncePair{}, err
	}
	return snapshot, trailer.Nonces, nil
}

func decodeChannelsAndRecords(network keys.NetworkID, input *diskformat.Decoder, version uint32) (snapshot outbox.Snapshot) {
	for count := diskformat.DecodeValue[uint32](input); count > 0 && input.Err == nil; count-- {
		snapshot.Channels = append(snapshot.Channels, decodeChannel(input, version))
	}
	for count := diskformat.DecodeValue[uint32](input); count > 0 && input.Err == nil; count-- {
		snapshot.Records = append(snapshot.Records, decodeRecord(network, input, version))
	}
	return snapshot
}

func decodeChannel(input *diskformat.Decoder, version uint32) outbox.Channel {
	stored := diskformat.DecodeValue[storedChannel](input)
	channel := outbox.Channel{
		Name: string(diskformat.DecodeList[byte](input)), Key: stored.Key, Tag: stored.Tag,
		IsUnlimited: stored.IsUnlimited, UnmeteredCount: stored.UnmeteredCount, HasReplyReserve: stored.Flags&replyReserveFlag != 0,
		Last: message.Reference{
			Sequence: stored.LastSequence, Hour: message.Hour(stored.LastHour),
			Digest: stored.LastDigest, Origin: stored.Origin,
		},
	}
	if version < 6 {
		exposure := math.Float32frombits(uint32(stored.UnmeteredCount)<<16 | uint32(stored.Flags))
		count := max(math.Ceil(float64(exposure)/legacyBroadcastExposure), float64(stored.LastSequence))
		channel.UnmeteredCount, channel.HasReplyReserve = uint16(min(count, math.MaxUint16)), false
	}
	if version >= 2 {
		channel.NameDigest = outbox.NameDigest(diskformat.DecodeValue[storedNameDigest](input))
		use := diskformat.DecodeValue[storedChannelUse](input)
		channel.IsPublic = use.IsPublic
		channel.SpentBits = use.SpentBits
		channel.SubmittedAt = clock.Network(use.SubmittedAt)
		channel.MinInterval = time.Duration(use.MinInterval)
	}
	if version >= 3 {
		if listed := diskformat.DecodeValue[storedChannelListing](input); version >= 6 {
			channel.Listed = outbox.ChannelListing(listed)
		}
	}
	if version >= 4 {
		channel.Last.Form = diskformat.DecodeValue[message.Form](input)
	}
	return channel
}

func decodeRecord(network keys.NetworkID, input *diskformat.Decoder, version uint32) outbox.Record {
	stored := diskformat.DecodeValue[storedRecord](input)
	decoded := outbox.Record{Sealed: outbox.SealedReceipt(stored.Sealed), Receipt: outbox.Receipt{
		ID: stored.ID, Tag: stored.Tag, Sequence: stored.Sequence,
		Remaining: int(stored.Remaining), State: outbox.State(stored.State),
	}}
	if encoded := diskformat.DecodeList[byte](input); encoded != nil {
		decoded.Message, input.Err = message.ParseTrusted(network, encoded)
	}
	decodeRecordFields(input, version, &decoded)
	if decoded.Receipt.State > outbox.StateListed {
		input.Err = fmt.Errorf("a record has the unknown state %d", stored.State)
	}
	if decoded.Search.Result > outbox.SearchGapAfterSending {
		input.Err = fmt.Errorf("a record has the unknown search result %d", decoded.Search.Result)
	}
	return decoded
}

// decodeRecordTail reads the size and the bytes of a storedRecordTail, and restores its trailing zeros.
func decodeRecordTail(input *diskformat.Decoder, version uint32, decoded *outbox.Record) {
	padded := make([]byte, binary.Size(storedRecordTail{}))
	ownerOffset, maxSize := len(padded)-binary.Size(chain.Position(0))-len(outbox.Owner{}), len(padded)
	searchOffset := ownerOffset - binary.Size(storedSearch{})
	switch version {
	case 5:
		maxSize = searchOffset + len(storedLogLosses{})
	case 6:
		maxSize = ownerOffset
	case 7:
		maxSize = ownerOffset + len(outbox.Owner{})
	}
	size := int(diskformat.DecodeValue[uint8](input))
	if size > maxSize {
		input.Err = fmt.Errorf("a record's tail has %d bytes; expected at most %d", size, maxSize)
		return
	}
	for index := range size {
		padded[index] = diskformat.DecodeValue[byte](input)
	}
	if version == 5 {
		clear(padded[searchOffset:])
	}
	diskformat.DecodeValue[storedRecordTail](&diskformat.Decoder{Remaining: padded}).copyTo(decoded)
}

// decodeRecordFields reads what follows a record's message.
func decodeRecordFields(input *diskformat.Decoder, version uint32, decoded *outbox.Record) {
	if version >= 5 {
		decodeRecordTail(input, version, decoded)
		return
	}
	var tail storedRecordTail
	if version >= 2 {
		tail.SubmittedAt = diskformat.DecodeValue[clock.Network](input)
	}
	if version >= 3 {
		tail.Flags = diskformat.DecodeValue[storedRecordFlags](input)
	}
	if version >= 4 {
		tail.Renewal, tail.Exposure = diskformat.DecodeValue[storedRenewal](input), diskformat.DecodeValue[storedExposure](input)
	}
	tail.copyTo(decoded)
}

func (tail storedRecordTail) copyTo(record *outbox.Record) {
	record.IsPublic, record.IsUnlimited, record.SubmittedAt = tail.Flags.IsPublic, tail.Flags.IsUnlimited, tail.SubmittedAt
	record.IsChannelClosed, record.IsWithheld, record.ArrivalCount = tail.Exposure.IsChannelClosed, tail.Exposure.IsWithheld, tail.Exposure.ArrivalCount
	record.Renewal = outbox.Renewal{Key: tail.Renewal.Key, FirstHour: tail.Renewal.FirstHour}
	record.Search = outbox.Search{Result: tail.Search.Result, Position: tail.Search.Position, Start: tail.SearchStart}
	record.Receipt.Owner = tail.Owner
	for bit, isSet := range listPendingFlags(record) {
		*isSet = tail.Renewal.Flags&(1<<bit) != 0
	}
}
