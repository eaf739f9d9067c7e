package inbox

import (
	"slices"

	"treecast/internal/format/message"
)

// The versions of a renewable message have one ID and different hours, so their keys differ in the
// hour alone. The first that arrives is delivered, and stands for all the others.

// graceDivisor divides the lifetime into the hours by which a renewal can follow the expiry of the first version.
const graceDivisor = 3

// renewedHourCapacity covers 23 hours at 200 messages a second, of which one in 256 has FormRenewed.
const renewedHourCapacity = 1 << 16

// LoggedVersion is the result of Log.FindVersion. Its other fields are 0 unless IsLogged.
type LoggedVersion struct {
	IsLogged bool
	Hour     message.Hour
	Position Position
}

// GetRenewalSpan returns the most by which the hours of two versions may differ.
func (inbox *Inbox) GetRenewalSpan() message.Hour {
	return inbox.lifetimeHours + inbox.lifetimeHours/graceDivisor
}

// findVersion searches the hour of fingerprint first, and then all from firstHour on if isRenewable.
func (inbox *Inbox) findVersion(fingerprint message.Fingerprint, isRenewable bool, firstHour message.Hour) (LoggedVersion, error) {
	key := inbox.GetKey(fingerprint)
	switch position, isLogged, err := inbox.log.Find(key); {
	case isLogged:
		return LoggedVersion{true, key.Hour, position}, nil
	case err != nil || !isRenewable:
		return LoggedVersion{}, err
	}
	return inbox.log.FindVersion(key.Short, firstHour)
}

// FindMessage is Log.Find for any version of sought. Only the few in FormRenewed need the keys of earlier hours.
func (inbox *Inbox) FindMessage(sought *message.Message) (LoggedVersion, error) {
	if sought.Form() == message.FormOriginal {
		firstHour, short := sought.Hour()+1, inbox.GetKey(sought.Fingerprint()).Short
		if hour, exists := inbox.renewedHours.Get(short); exists {
			firstHour = min(firstHour, hour) // a dishonest sender can renew a message for an earlier hour
		}
		if hour, exists := inbox.successorHours.Get(short); exists {
			firstHour = min(firstHour, hour)
		}
		return inbox.findVersion(sought.Fingerprint(), true, firstHour)
	}
	return inbox.findVersion(sought.Fingerprint(), sought.IsRenewable(), 0)
}

// FindFingerprint is FindMessage for a message whose form is unknown.
func (inbox *Inbox) FindFingerprint(sought message.Fingerprint) (LoggedVersion, error) {
	return inbox.findVersion(sought, true, 0)
}

// findPredecessor takes any version, whichever successor refers to. Otherwise a sender could
// sign a successor that only the nodes with one of the versions deliver.
func (inbox *Inbox) findPredecessor(successor *message.Message) (LoggedVersion, error) {
	return inbox.findVersion(successor.PredecessorFingerprint(), successor.PredecessorReference().Form != message.FormFixed, 0)
}

// GetOrphanVersion is GetOrphan for any version of the message with key.
func (inbox *Inbox) GetOrphanVersion(key message.Key) *Orphan {
	if versions := inbox.orphans.versions[key.Short]; len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return inbox.GetOrphan(key)
}

// dropOtherVersions removes the other versions of queue[0], whose ShortID is short, from queue and from the orphans.
func (inbox *Inbox) dropOtherVersions(queue []*message.Message, short message.ShortID) []*message.Message {
	for _, held := range slices.Clone(inbox.orphans.versions[short]) {
		inbox.orphans.remove(held)
	}
	others := slices.DeleteFunc(queue[1:], func(queued *message.Message) bool { return queued.ID() == queue[0].ID() })
	return queue[:1+len(others)]
}
