package inbox

import (
	"cmp"
	"maps"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// An orphan whose predecessor may lie in a time gap can be an accepted broadcast. Delivering it by its
// expiry would rule out a predecessor that its sender can still renew. So the inbox keeps the body,
// and delivers it once that rules out nothing more (journal/bug-blocked-tip-never-arrives.md).

// expiredOrphanSet loses a message as soon as a delivery or a gap reaches its sequence.
type expiredOrphanSet struct {
	// byTag has each channel's messages in ascending order of sequence.
	byTag map[message.Tag][]*message.Message
	// bodySize is at most maxOrphanBodySize.
	bodySize int
}

func (set *expiredOrphanSet) add(added *message.Message) {
	kept := set.byTag[added.Tag()]
	index, exists := slices.BinarySearchFunc(kept, added.Sequence(), func(other *message.Message, sequence uint32) int {
		return cmp.Compare(other.Sequence(), sequence)
	})
	if size := set.bodySize + len(added.Bytes()); !exists && size <= maxOrphanBodySize {
		set.byTag[added.Tag()], set.bodySize = slices.Insert(kept, index, added), size
	}
}

// removeThrough removes the messages of the channel tag up to and including sequence.
func (set *expiredOrphanSet) removeThrough(tag message.Tag, sequence uint32) {
	for kept := set.byTag[tag]; len(kept) > 0 && kept[0].Sequence() <= sequence; kept = kept[1:] {
		set.bodySize -= len(kept[0].Bytes())
		if kept[0], set.byTag[tag] = nil, kept[1:]; len(kept) == 1 {
			delete(set.byTag, tag)
		}
	}
}

// keepExpiredOrphans copies the expired orphans whose predecessor may lie in a time gap.
func (inbox *Inbox) keepExpiredOrphans(now clock.Network) {
	for _, held := range inbox.orphans.byAge {
		if held.HasBody() && !held.isSuperseded && inbox.IsExpired(now, held.Fingerprint.Hour) && inbox.mayHaveMissedHour(held.Predecessor.Hour) {
			inbox.expiredOrphans.add(held.body)
		}
	}
}

// supersedeOrphans keeps the orphans at or before gap from being delivered after their expiry.
func (inbox *Inbox) supersedeOrphans(gap Gap) {
	inbox.expiredOrphans.removeThrough(gap.Tag, gap.Sequence)
	for _, held := range inbox.orphans.byAge {
		held.isSuperseded = held.isSuperseded || held.sequence <= gap.Sequence && held.Tag == gap.Tag
	}
}

// releaseExpiredOrphans delivers the expired orphans of which every possible version has expired.
func (inbox *Inbox) releaseExpiredOrphans(now clock.Network) {
	if inbox.isTimeDoubtful {
		return
	}
	tags := slices.SortedFunc(maps.Keys(inbox.expiredOrphans.byTag), func(a, b message.Tag) int { return slices.Compare(a[:], b[:]) })
	for _, tag := range tags {
		inbox.deliverExpiredOrphans(now, tag, func(kept *message.Message) bool {
			return inbox.IsExpired(now, kept.Hour()+inbox.GetRenewalSpan())
		})
	}
}

// deliverExpiredOrphans delivers the leading expired orphans of the channel tag that satisfy isDue,
// each after a gap if the log lacks its predecessor. It returns the last one, or nil.
func (inbox *Inbox) deliverExpiredOrphans(now clock.Network, tag message.Tag, isDue func(*message.Message) bool) (last *message.Message) {
	for byTag := inbox.expiredOrphans.byTag; len(byTag[tag]) > 0 && isDue(byTag[tag][0]); {
		next := byTag[tag][0]
		if !isPredecessor(last, next) {
			// An error costs at most a needless gap.
			if found, _ := inbox.findPredecessor(next); !found.IsLogged && !inbox.IsSkipped(tag, next.Sequence()-1) {
				inbox.recordChannelGap(now, Gap{Tag: tag, Sequence: next.Sequence() - 1, Hour: next.PredecessorFingerprint().Hour})
			}
		}
		key := inbox.appendMessage(now, next)
		inbox.dropOtherVersions([]*message.Message{next}, key.Short)
		last = next
	}
	return last
}

// isPredecessor reports whether candidate, which may be nil, is a version of the predecessor of successor.
func isPredecessor(candidate, successor *message.Message) bool {
	predecessor := successor.PredecessorFingerprint()
	return candidate != nil && message.NewFingerprint(predecessor.Hour, candidate.ID()) == predecessor
}
