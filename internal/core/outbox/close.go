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

// CloseChannel removes a channel from the next write, whose result appears in
// TakeClosures. The name is free at once, and a reuse draws a new key. Pending
// broadcasts are already signed and may have been released, so they continue.
func (store *Store[E]) CloseChannel(name string) (ClosureID, error) {
	w := &store.writer
	w.lastClosureID++
	closure := stagedClosure{Closure{ID: w.lastClosureID}, name}
	if !store.removeChannel(&closure) {
		return closure.ID, w.repeatClosure(closure)
	}
	w.closures = append(w.closures, closure)
	store.RequestWrite()
	return closure.ID, nil
}

// removeChannel sets the PendingCount of closure, and reports whether its name was in use.
func (store *Store[E]) removeChannel(closure *stagedClosure) bool {
	if index := store.Channels.findChannel(closure.name); closure.name == UnlistedEncryptedChannels {
		store.closeUnlistedEncrypted(closure.ID)
	} else if index >= 0 {
		closure.PendingCount = store.closeRecords(store.Channels.channels[index].Tag, closure.ID)
		store.Channels.channels = slices.Delete(store.Channels.channels, index, index+1)
	} else if index = findName(store.Channels.exhaustedNames, closure.name); index >= 0 {
		store.Channels.exhaustedNames = slices.Concat(store.Channels.exhaustedNames[:index], store.Channels.exhaustedNames[index+1:])
	} else {
		return false
	}
	return true
}

// restageClosures applies closures to the channels that a failed write has restored, for the next write.
func (store *Store[E]) restageClosures(closures []stagedClosure) {
	w := &store.writer
	for _, closure := range closures {
		// The name is unknown if an earlier closure has it, or if only a refused broadcast had opened its channel.
		if closure.PendingCount = 0; store.removeChannel(&closure) || w.repeatClosure(closure) != nil {
			w.closures = append(w.closures, closure)
		}
	}
}

func (store *Store[E]) closeUnlistedEncrypted(id ClosureID) {
	store.Channels.exhaustedNames = slices.DeleteFunc(slices.Clone(store.Channels.exhaustedNames), NameDigest.isOfEncryptedName)
	store.Channels.channels = slices.DeleteFunc(store.Channels.channels, func(channel Channel) bool {
		isClosed := channel.Name == "" && channel.NameDigest.isOfEncryptedName()
		if isClosed {
			store.closeRecords(channel.Tag, id)
		}
		return isClosed
	})
}

// closeRecords marks the broadcasts with tag for erasure once they are final, and returns the number that are not yet.
func (store *Store[E]) closeRecords(tag message.Tag, id ClosureID) (pendingCount int) {
	for candidate := range store.iterateEntries {
		if candidate.Receipt.Tag != tag {
			continue
		}
		if candidate.closureID = id; !candidate.IsFinal() {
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

func (store *Store[E]) endClosure(closure stagedClosure, isStored bool) {
	for candidate := range store.iterateEntries {
		if candidate.closureID == closure.ID && !isStored {
			candidate.closureID = 0
		}
	}
	closure.IsStored = isStored
	store.endedClosures = append(store.endedClosures, closure.Closure)
}

// TakeClosures returns the closures whose write has ended since the last call.
func (store *Store[E]) TakeClosures() []Closure {
	closures := store.endedClosures
	store.endedClosures = nil
	return closures
}
