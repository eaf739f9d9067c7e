package store

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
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
	output = appendList(appendList(appendValue(output, stored.LogEnd), stored.Epoch.Bytes()), head)
	output = appendList(appendList(appendValue(output, stored.Unverified), stored.Done), stored.Gaps)
	output = appendValue(appendValue(output, stored.CompleteUntil), stored.BarHour)
	output = appendList(appendList(appendList(output, stored.OpenGaps), stored.EarlyKeys), stored.RetentionMarks)
	output = appendValue(appendValue(appendValue(output, migrated.LogEnd), migrated.CompleteUntil), migrated.MissedUntil)
	output = appendValue(appendValue(appendList(appendList(output, migrated.ChannelGaps), migrated.Offered), migrated.IsMatched), stored.MayHaveSkips)
	output = appendValue(output, stored.SkipEnd)
	void := storedVoid(stored.Void)
	output = appendValue(appendValue(appendBranch(appendList(output, void.Unlisted), void.Own), void.CompleteEnd), void.LogEnd)
	output = appendList(appendValue(appendBranch(output, void.Loss), void.RecordedUntil), stored.EvictedKeys)
	forks := storedForks(stored.Forks)
	output = appendList(appendList(output, forks.Skipped), forks.Resumptions)
	output = appendValue(appendValue(appendValue(output, forks.Own), forks.Loss), forks.RecordedUntil)
	return appendValue(appendList(output, stored.CatchUps), stored.RosterSerial)
}

func appendBranch(output []byte, branch chain.Branch) []byte {
	return appendValue(appendList(output, branch.Epoch.Bytes()), branch.Head)
}

func decodeBranch(input *decoder) chain.Branch {
	return chain.Branch{Epoch: decodeOptional(input, chain.ParseTrustedEpoch), Head: decodeValue[chain.SignedHeader](input)}
}

// decodeProgress takes the version of the manifest, which is at least 2.
func decodeProgress(input *decoder, version uint32) *inbox.Progress {
	progress := (*inbox.Progress)(&storedProgress{
		decodeValue[inbox.Position](input), decodeOptional(input, chain.ParseTrustedEpoch), decodeOptional(input, chain.ParseCheckpoint),
		decodeValue[chain.Range](input), decodeList[chain.Range](input), decodeList[chain.Range](input),
		decodeValue[clock.Network](input), decodeValue[message.Hour](input),
		decodeList[inbox.Gap](input), decodeList[inbox.EarlyKey](input), decodeList[inbox.RetentionMark](input),
		inbox.Migrated(storedMigrated{
			decodeValue[inbox.Position](input), decodeValue[clock.Network](input), decodeValue[clock.Network](input),
			decodeList[inbox.Gap](input), decodeList[chain.Range](input), decodeValue[bool](input),
		}),
		decodeValue[bool](input), decodeValue[chain.Position](input),
		inbox.Void(storedVoid{
			decodeList[chain.Range](input), decodeBranch(input), decodeValue[chain.Position](input), decodeValue[inbox.Position](input),
			decodeBranch(input), decodeValue[clock.Network](input),
		}),
		nil, inbox.Forks{}, nil, 0,
	})
	if version >= 3 {
		progress.EvictedKeys = decodeList[chain.Range](input)
	}
	if version >= 4 {
		progress.Forks = inbox.Forks(storedForks{
			decodeList[inbox.SkippedHead](input), decodeList[chain.SignedHeader](input),
			decodeValue[chain.Conflict](input), decodeValue[chain.Conflict](input), decodeValue[clock.Network](input),
		})
		progress.CatchUps, progress.RosterSerial = decodeList[inbox.CatchUp](input), decodeValue[uint64](input)
	}
	return progress
}

// decodeOptional parses a list of bytes, and returns nil for an empty one.
func decodeOptional[Value any](input *decoder, parse func([]byte) (*Value, error)) (value *Value) {
	if encoded := decodeList[byte](input); len(encoded) > 0 {
		value, input.err = parse(encoded)
	}
	return value
}
