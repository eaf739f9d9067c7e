package inbox

import (
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// A relay marks a position from the floor on as done only once it can serve it: its log has a version that every node takes
// for that listing, and keeps the entry and its key until the floor has passed (retention.go). A key shows only that the message was
// delivered. If retention has removed that entry since, or its hour is too early, the relay fetches the message and appends a replica.

// getFirstVersionHour returns the earliest hour of a version that fills a position listed for listedHour.
func (inbox *Inbox) getFirstVersionHour(listedHour message.Hour) message.Hour {
	return listedHour - min(listedHour, inbox.GetRenewalSpan())
}

// isVersionOf reports whether body fills the position of listing. The ID omits the hour, and the log has files for each hour.
func (inbox *Inbox) isVersionOf(listing *chain.Listing, body *message.Message) bool {
	hour := body.Hour()
	return body.ID() == listing.ID && hour >= inbox.getFirstVersionHour(listing.Hour) && hour <= max(listing.Hour, inbox.getLastOpenHour())
}

func (inbox *Inbox) mustServe(position chain.Position) bool {
	return position >= inbox.Chain.Head().Floor && inbox.isRelay()
}

// matchDelivered marks position as done, and reports that, unless its message at logged needs a read or a download.
// entry is the message's pooled one, or nil.
func (inbox *Inbox) matchDelivered(position chain.Position, listing *chain.Listing, logged Position, entry *Entry) (isDone bool) {
	// Such an entry is the logged version, and the pool has kept it from retention.
	isRetained := entry != nil && entry.body == nil && !entry.isRestored &&
		entry.Fingerprint.Hour >= max(inbox.getFirstVersionHour(listing.Hour), inbox.Log.FirstIndexedHour())
	found := LoggedVersion{IsLogged: true, Position: logged}
	if !isRetained && inbox.mustServe(position) {
		found, _ = inbox.retainVersion(listing) // After an error, a replica is safe, and a slot repeats the read.
	}
	if !found.IsLogged && entry != nil && entry.body != nil && inbox.isVersionOf(listing, entry.body) {
		inbox.appendReplica(entry)
		found = LoggedVersion{IsLogged: true, Position: entry.position}
	}
	if entry != nil {
		entry.body = nil
	}
	if found.IsLogged {
		if found.Position != logged {
			inbox.markListed(position, logged)
		}
		inbox.advanceChannel(inbox.markDone(position, found.Position))
	}
	return found.IsLogged
}

// retainVersion is findRetainedVersion, and keeps retention from the entry.
func (inbox *Inbox) retainVersion(listing *chain.Listing) (LoggedVersion, error) {
	found, err := inbox.findRetainedVersion(listing.Fingerprint())
	if found.IsLogged && found.Position < inbox.keptFrom {
		inbox.keptFrom, inbox.persistence.isSaveUrgent = found.Position, true
		inbox.Log.SetRetention(inbox.Chain.Head().Time, found.Position)
		found.IsLogged = found.Position >= inbox.Log.Start() // Retention runs concurrently.
	}
	return found, err
}

// findRetainedVersion looks for an entry that fills a position with the fingerprint listed.
func (inbox *Inbox) findRetainedVersion(listed message.Fingerprint) (LoggedVersion, error) {
	key := inbox.GetKey(listed)
	position, isLogged, err := inbox.Log.Find(key)
	found := LoggedVersion{IsLogged: isLogged, Hour: key.Hour, Position: position}
	if err == nil && (!isLogged || position < inbox.Log.Start()) {
		found, err = inbox.Log.FindVersion(key.Short, inbox.getFirstVersionHour(key.Hour))
	}
	if found.IsLogged && found.Position >= inbox.Log.Start() {
		return found, nil
	}
	return LoggedVersion{}, err
}

// appendReplica moves the body of a delivered entry to the log.
func (inbox *Inbox) appendReplica(entry *Entry) {
	entry.position, entry.isDelivered = inbox.Log.End(), true
	inbox.Log.AppendReplica(entry.body, inbox.getAppendTime())
	entry.body = nil
}

// GetRetainedFirst returns the position from which the log has, or will have, every message.
func (inbox *Inbox) GetRetainedFirst() chain.Position {
	return max(inbox.Chain.Head().Floor, inbox.getFirstRetained(), inbox.skips.end)
}

// getFirstRetained returns the position from which the log has all messages that are done.
func (inbox *Inbox) getFirstRetained() (first chain.Position) {
	start := inbox.Log.Start()
	for _, mark := range inbox.retention {
		if mark.Position >= start {
			break
		}
		first = mark.End
	}
	if count := len(inbox.gaps); count > 0 { // A new epoch can lower the floor below a gap.
		first = max(first, inbox.gaps[count-1].End)
	}
	return first
}
