package outbox

import (
	"errors"
	"fmt"
	"slices"

	"treecast/internal/format/message"
)

// Errors of closing a channel.
var (
	ErrUnknownChannel   = errors.New("unknown channel")
	ErrClosureNotStored = errors.New("the node could not write its outbox; the channel is still open, and its key is not erased")
)

// UnlistedEncryptedChannels is a name that no channel can have. For CloseChannel, it stands
// for all exhausted channels whose names were encrypted, and which ListChannels omits.
const UnlistedEncryptedChannels = "\xffunlisted"

// ChannelSummary describes a channel without its key.
type ChannelSummary struct {
	Name string
	// Tag is zero for an exhausted channel whose records have been erased.
	Tag       message.Tag
	Sequence  uint32
	Remaining int
}

// ClosureID identifies one call of CloseChannel.
type ClosureID uint64

// Closure is the result of CloseChannel.
type Closure struct {
	ID ClosureID
	// IsStored is false if the write failed. The channel is then as it was last stored.
	IsStored bool
	// PendingCount is the number of the channel's broadcasts that were not final.
	PendingCount int
}

// stagedClosure is a Closure whose write has not ended.
type stagedClosure struct {
	Closure
	name string
}

// ListChannels returns the stored channels in the order in which they were opened. It omits
// those that were exhausted before this process started, whose names are erased.
func (outbox *Outbox) ListChannels() []ChannelSummary {
	summaries := make([]ChannelSummary, 0, len(outbox.channels))
	for _, channel := range outbox.writer.stored.channels {
		if channel.Name != "" {
			summary := ChannelSummary{channel.Name, channel.Tag, channel.Last.Sequence, outbox.countRemaining(channel)}
			if summary.Remaining == 0 && !outbox.isExhausted(channel) {
				summary.Remaining = 1 // the roster may be outdated until the channel is checked
			}
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// CloseChannel removes a channel from the next write, whose result appears in
// TakeClosures. The name is free at once, and a reuse draws a new key. Pending
// broadcasts are already signed and may have been released, so they continue.
func (outbox *Outbox) CloseChannel(name string) (ClosureID, error) {
	w := &outbox.writer
	w.lastClosureID++
	closure := stagedClosure{Closure{ID: w.lastClosureID}, name}
	if !outbox.removeChannel(&closure) {
		return closure.ID, w.repeatClosure(closure)
	}
	w.closures = append(w.closures, closure)
	outbox.RequestWrite()
	return closure.ID, nil
}

// removeChannel sets the PendingCount of closure, and reports whether its name was in use.
func (outbox *Outbox) removeChannel(closure *stagedClosure) bool {
	if index := outbox.findChannel(closure.name); closure.name == UnlistedEncryptedChannels {
		outbox.closeUnlistedEncrypted(closure.ID)
	} else if index >= 0 {
		closure.PendingCount = outbox.closeRecords(outbox.channels[index].Tag, closure.ID)
		outbox.channels = slices.Delete(outbox.channels, index, index+1)
	} else if index = findName(outbox.exhaustedNames, closure.name); index >= 0 {
		outbox.exhaustedNames = slices.Concat(outbox.exhaustedNames[:index], outbox.exhaustedNames[index+1:])
	} else {
		return false
	}
	return true
}

// restageClosures applies closures to the channels that a failed write has restored, for the next write.
func (outbox *Outbox) restageClosures(closures []stagedClosure) {
	w := &outbox.writer
	for _, closure := range closures {
		// The name is unknown if an earlier closure has it, or if only a refused broadcast had opened its channel.
		if closure.PendingCount = 0; outbox.removeChannel(&closure) || w.repeatClosure(closure) != nil {
			w.closures = append(w.closures, closure)
		}
	}
}

func (outbox *Outbox) closeUnlistedEncrypted(id ClosureID) {
	outbox.exhaustedNames = slices.DeleteFunc(slices.Clone(outbox.exhaustedNames), NameDigest.isOfEncryptedName)
	outbox.channels = slices.DeleteFunc(outbox.channels, func(channel Channel) bool {
		isClosed := channel.Name == "" && channel.NameDigest.isOfEncryptedName()
		if isClosed {
			outbox.closeRecords(channel.Tag, id)
		}
		return isClosed
	})
}

// closeRecords marks the broadcasts with tag for erasure once they are final, and returns the number that are not yet.
func (outbox *Outbox) closeRecords(tag message.Tag, id ClosureID) (pendingCount int) {
	for _, candidate := range outbox.entries {
		if candidate.Receipt.Tag != tag {
			continue
		}
		if candidate.closureID = id; !candidate.isFinal() {
			pendingCount++
		}
	}
	return pendingCount
}

// repeatClosure gives repeated the result of the latest closure of its name that is not stored yet.
// Without one, it returns ErrUnknownChannel.
func (w *writer) repeatClosure(repeated stagedClosure) error {
	for _, closures := range []*[]stagedClosure{&w.closures, &w.outstanding.closures} {
		for _, earlier := range slices.Backward(*closures) {
			if earlier.name == repeated.name {
				repeated.PendingCount = earlier.PendingCount
				*closures = append(*closures, repeated)
				return nil
			}
		}
	}
	return fmt.Errorf("%w: this node has no channel named %.200q", ErrUnknownChannel, repeated.name)
}

func (outbox *Outbox) endClosure(closure stagedClosure, isStored bool) {
	for _, candidate := range outbox.entries {
		if candidate.closureID == closure.ID && !isStored {
			candidate.closureID = 0
		}
	}
	closure.IsStored = isStored
	outbox.closures = append(outbox.closures, closure.Closure)
}

// TakeClosures returns the closures whose write has ended since the last call.
func (outbox *Outbox) TakeClosures() []Closure {
	closures := outbox.closures
	outbox.closures = nil
	return closures
}
