package store

import (
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// These types fix the layout on disk of the core's types. The store converts between the
// two directly, so a new field in the core does not compile until the format has a
// version that holds it (docs/disk-format.md).

// storedProgress is an inbox.Progress in the manifest.
type storedProgress struct {
	CompleteUntil, MissedUntil clock.Network
	SpreadEnd, FloodEnd        inbox.Position
	RefusedFrom                clock.Network
}

// storedGap is an inbox.Gap in the manifest or in a record.
type storedGap struct {
	Tag         message.Tag
	Sequence    uint32
	Hour        message.Hour
	From, Until clock.Network
}

func appendGapList(output []byte, gaps []inbox.Gap) []byte {
	stored := make([]storedGap, len(gaps))
	for i, gap := range gaps {
		stored[i] = storedGap(gap)
	}
	return appendList(output, stored)
}

func decodeGapList(input *decoder) (gaps []inbox.Gap) {
	for _, stored := range decodeList[storedGap](input) {
		gaps = append(gaps, inbox.Gap(stored))
	}
	return gaps
}
