package inboxlog

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/host/diskformat"
)

// These types fix the layout on disk of the core's types. The store converts between the
// two directly, so a new field in the core does not compile until the format has a
// version that holds it (docs/disk-format.md).

// storedProgress is an inbox.Progress in the manifest; see appendProgress.
type storedProgress struct {
	LogEnd         inbox.Position
	Epoch          *chain.Epoch
	Head           *chain.Checkpoint
	Unverified     chain.Range
	Done, Gaps     chain.RangeSet
	CompleteUntil  clock.Network
	BarHour        message.Hour
	OpenGaps       []inbox.Gap
	EarlyKeys      []inbox.EarlyKey
	RetentionMarks []inbox.RetentionMark
	Migrated       inbox.Migrated
	MayHaveSkips   bool
	SkipEnd        chain.Position
	Void           inbox.Void
	EvictedKeys    chain.RangeSet
	Forks          inbox.Forks
	CatchUps       []inbox.CatchUp
	RosterSerial   uint64
}

type storedForks struct {
	Skipped       []inbox.SkippedHead
	Resumptions   []chain.SignedHeader
	Own, Loss     chain.Conflict
	RecordedUntil clock.Network
}

type storedMigrated struct {
	LogEnd                     inbox.Position
	CompleteUntil, MissedUntil clock.Network
	ChannelGaps                []inbox.Gap
	Offered                    chain.RangeSet
	IsMatched                  bool
}

type storedVoid struct {
	Unlisted      chain.RangeSet
	Own           chain.Branch
	CompleteEnd   chain.Position
	LogEnd        inbox.Position
	Loss          chain.Branch
	RecordedUntil clock.Network
}

// These are encoded as they are.
var (
	_ = struct {
		Fingerprint message.Fingerprint
		Position    inbox.Position
		IsPooled    bool
	}(inbox.EarlyKey{})
	_ = struct {
		End      chain.Position
		Position inbox.Position
	}(inbox.RetentionMark{})
	_ = struct {
		Head       chain.SignedHeader
		LogEnd     inbox.Position
		IsComplete bool
	}(inbox.SkippedHead{})
	_ = struct {
		End      chain.Position
		LogStart inbox.Position
	}(inbox.CatchUp{})
)

// storedGap is an inbox.Gap in the manifest or in a record.
type storedGap struct {
	Tag         message.Tag
	Sequence    uint32
	Hour        message.Hour
	From, Until clock.Network
}

func appendProgress(output []byte, progress *inbox.Progress) []byte {
	stored, migrated := storedProgress(*progress), storedMigrated(progress.Migrated)
	var head []byte
	if stored.Head != nil {
		head = stored.Head.Bytes()
	}
	output = diskformat.AppendList(diskformat.AppendList(diskformat.AppendValue(output, stored.LogEnd), stored.Epoch.Bytes()), head)
	output = diskformat.AppendList(diskformat.AppendList(diskformat.AppendValue(output, stored.Unverified), stored.Done), stored.Gaps)
	output = diskformat.AppendValue(diskformat.AppendValue(output, stored.CompleteUntil), stored.BarHour)
	output = diskformat.AppendList(diskformat.AppendList(diskformat.AppendList(output, stored.OpenGaps), stored.EarlyKeys), stored.RetentionMarks)
	output = diskformat.AppendValue(diskformat.AppendValue(diskformat.AppendValue(output, migrated.LogEnd), migrated.CompleteUntil), migrated.MissedUntil)
	output = diskformat.AppendValue(diskformat.AppendValue(diskformat.AppendList(diskformat.AppendList(output, migrated.ChannelGaps), migrated.Offered), migrated.IsMatched), stored.MayHaveSkips)
	output = diskformat.AppendValue(output, stored.SkipEnd)
	void := storedVoid(stored.Void)
	output = diskformat.AppendValue(diskformat.AppendValue(appendBranch(diskformat.AppendList(output, void.Unlisted), void.Own), void.CompleteEnd), void.LogEnd)
	output = diskformat.AppendList(diskformat.AppendValue(appendBranch(output, void.Loss), void.RecordedUntil), stored.EvictedKeys)
	forks := storedForks(stored.Forks)
	output = diskformat.AppendList(diskformat.AppendList(output, forks.Skipped), forks.Resumptions)
	output = diskformat.AppendValue(diskformat.AppendValue(diskformat.AppendValue(output, forks.Own), forks.Loss), forks.RecordedUntil)
	return diskformat.AppendValue(diskformat.AppendList(output, stored.CatchUps), stored.RosterSerial)
}

func appendBranch(output []byte, branch chain.Branch) []byte {
	return diskformat.AppendValue(diskformat.AppendList(output, branch.Epoch.Bytes()), branch.Head)
}

func decodeBranch(input *diskformat.Decoder) chain.Branch {
	return chain.Branch{Epoch: decodeOptional(input, chain.ParseTrustedEpoch), Head: diskformat.DecodeValue[chain.SignedHeader](input)}
}

// decodeProgress takes the version of the manifest, which is at least 2.
func decodeProgress(input *diskformat.Decoder, version uint32) *inbox.Progress {
	progress := (*inbox.Progress)(&storedProgress{
		diskformat.DecodeValue[inbox.Position](input), decodeOptional(input, chain.ParseTrustedEpoch), decodeOptional(input, chain.ParseCheckpoint),
		diskformat.DecodeValue[chain.Range](input), diskformat.DecodeList[chain.Range](input), diskformat.DecodeList[chain.Range](input),
		diskformat.DecodeValue[clock.Network](input), diskformat.DecodeValue[message.Hour](input),
		diskformat.DecodeList[inbox.Gap](input), diskformat.DecodeList[inbox.EarlyKey](input), diskformat.DecodeList[inbox.RetentionMark](input),
		inbox.Migrated(storedMigrated{
			diskformat.DecodeValue[inbox.Position](input), diskformat.DecodeValue[clock.Network](input), diskformat.DecodeValue[clock.Network](input),
			diskformat.DecodeList[inbox.Gap](input), diskformat.DecodeList[chain.Range](input), diskformat.DecodeValue[bool](input),
		}),
		diskformat.DecodeValue[bool](input), diskformat.DecodeValue[chain.Position](input),
		inbox.Void(storedVoid{
			diskformat.DecodeList[chain.Range](input), decodeBranch(input), diskformat.DecodeValue[chain.Position](input), diskformat.DecodeValue[inbox.Position](input),
			decodeBranch(input), diskformat.DecodeValue[clock.Network](input),
		}),
		nil, inbox.Forks{}, nil, 0,
	})
	if version >= 3 {
		progress.EvictedKeys = diskformat.DecodeList[chain.Range](input)
	}
	if version >= 4 {
		progress.Forks = inbox.Forks(storedForks{
			diskformat.DecodeList[inbox.SkippedHead](input), diskformat.DecodeList[chain.SignedHeader](input),
			diskformat.DecodeValue[chain.Conflict](input), diskformat.DecodeValue[chain.Conflict](input), diskformat.DecodeValue[clock.Network](input),
		})
		progress.CatchUps, progress.RosterSerial = diskformat.DecodeList[inbox.CatchUp](input), diskformat.DecodeValue[uint64](input)
	}
	return progress
}

// decodeOptional parses a list of bytes, and returns nil for an empty one.
func decodeOptional[Value any](input *diskformat.Decoder, parse func([]byte) (*Value, error)) (value *Value) {
	if encoded := diskformat.DecodeList[byte](input); len(encoded) > 0 {
		value, input.Err = parse(encoded)
	}
	return value
}
