package inbox

import "treecast/internal/format/message"

// MaxRenewedCount covers 16 million honest messages, of which one in 256 looks renewed.
const MaxRenewedCount = 1 << 16

// RenewedSet holds the last MaxRenewedCount IDs of Log.MarkRenewed. The zero value is empty.
type RenewedSet struct {
	ordered []message.ShortID
	members map[message.ShortID]struct{}
}

// Contains reports whether the set has short.
func (set *RenewedSet) Contains(short message.ShortID) bool {
	_, exists := set.members[short]
	return exists
}

// Add reports whether short is new.
func (set *RenewedSet) Add(short message.ShortID) bool {
	switch {
	case set.Contains(short):
		return false
	case set.members == nil:
		set.members = map[message.ShortID]struct{}{}
	case len(set.ordered) == MaxRenewedCount:
		delete(set.members, set.ordered[0])
		set.ordered = set.ordered[1:]
	}
	set.members[short], set.ordered = struct{}{}, append(set.ordered, short)
	return true
}

// List returns the IDs, oldest first. Later calls of Add do not change the result, and the caller must not.
func (set *RenewedSet) List() []message.ShortID { return set.ordered }
