// Package counter counts protocol events. No counter depends on whether the
// node itself sends, so a node's metrics never mark it as a sender.
package counter

// Event is a kind of counted occurrence.
type Event uint8

// The counted events. Describe explains each.
const (
	TreeEmitted Event = iota
	PathProbeEmitted
	CellAccepted
	CellForwarded
	CellMerged
	CellDroppedLate
	CellDroppedEarly
	CellDroppedMisrouted
	CellDroppedInvalid
	CellDroppedReplay
	CellDroppedOverLimit
	CellDroppedUnsent
	BatchFlooded
	ReleaseShed
	MessageDelivered
	MessageSkipped
	MessageDuplicate
	MessagePushed
	PushUnneeded
	PushMissed
	ParentChanged
	MessageRejected
	OfferRefused
	ReleaseRefused
	TokenInvalid
	TokenBatchIssued
	OrphanBodyDropped
	GapRecorded
	PoolEntryDropped
	CheckpointReceived
	CheckpointInvalid
	RequestTimedOut
	LinkOpened
	LinkRefused
	LinkReplaced
	LinkClosedUnresponsive
	LinkClosedProtocolError
	ProbeSent
	ProbeAnswered
	KeepaliveSent
	BitmapRejected
	RosterInstalled
	RosterRefused
	RosterDownloadFailed
	EventCount
)

var descriptions = [EventCount][2]string{
	TreeEmitted:             {"trees_emitted", "Relay trees emitted, cover included."},
	PathProbeEmitted:        {"path_probes_emitted", "Root copies of cover emitted on the order of the monitor, or for this directory's audit."},
	CellAccepted:            {"cells_accepted", "Cells accepted into a batch."},
	CellForwarded:           {"cells_forwarded", "Cells sent to the next layer as a relay."},
	CellMerged:              {"cells_merged", "Further root copies of a tree that merges at this relay."},
	CellDroppedLate:         {"cells_dropped_late", "Cells that arrived after their slot."},
	CellDroppedEarly:        {"cells_dropped_early", "Cells that arrived long before their slot."},
	CellDroppedMisrouted:    {"cells_dropped_misrouted", "Cells whose parent, relay or child is not in the scheduled pool."},
	CellDroppedInvalid:      {"cells_dropped_invalid", "Cells that were malformed or failed authentication."},
	CellDroppedReplay:       {"cells_dropped_replay", "Cells that were already in the batch."},
	CellDroppedOverLimit:    {"cells_dropped_over_limit", "Cells beyond the limit of one parent."},
	CellDroppedUnsent:       {"cells_dropped_unsent", "Cells that this node could not send within their slot."},
	BatchFlooded:            {"batches_flooded", "Batches that overflowed, and of which a random part was dropped."},
	ReleaseShed:             {"releases_shed", "Messages that this leaf withheld from gossip under overload."},
	MessageDelivered:        {"messages_delivered", "Messages appended to the inbox log."},
	MessageSkipped:          {"messages_skipped", "Listed messages that exceeded the download budget."},
	MessageDuplicate:        {"messages_duplicate", "Requested bodies that this node already had when they arrived."},
	MessagePushed:           {"messages_pushed", "Message bodies sent to neighbors without a request."},
	PushUnneeded:            {"pushes_unneeded", "Bodies that a neighbor pushed and this node already had or would not take."},
	PushMissed:              {"pushes_missed", "Rounds in which offers supplied more of a stripe than its parent."},
	ParentChanged:           {"parents_changed", "Changes of the neighbor that pushes a stripe to this node."},
	MessageRejected:         {"messages_rejected", "Messages that the pool refused for their hour or token, or because it was full."},
	OfferRefused:            {"offers_refused", "Offers declined for a missing token, their hour or a recent verdict."},
	ReleaseRefused:          {"releases_refused", "Messages without a valid token that this leaf dropped in token mode."},
	TokenInvalid:            {"tokens_invalid", "Bodies pulled in token mode whose token was invalid or already spent."},
	TokenBatchIssued:        {"token_batches_issued", "Replies with signed tokens that this directory has sent."},
	OrphanBodyDropped:       {"orphan_bodies_dropped", "Messages awaiting their predecessor that must be downloaded again once it has arrived."},
	PoolEntryDropped:        {"pool_entries_dropped", "Messages that left the pool without being listed."},
	CheckpointReceived:      {"checkpoints_received", "Checkpoints that became this node's newest."},
	CheckpointInvalid:       {"checkpoints_invalid", "Checkpoints that no quorum of this node's epoch has signed."},
	GapRecorded:             {"gaps_recorded", "Gaps appended to the inbox log."},
	RequestTimedOut:         {"requests_timed_out", "Body requests repeated to another neighbor after a timeout."},
	LinkOpened:              {"links_opened", "Gossip links established."},
	LinkRefused:             {"links_refused", "Links refused at the link limit or before the clock was synchronized."},
	LinkReplaced:            {"links_replaced", "Links closed to make way for a fresh one."},
	LinkClosedUnresponsive:  {"links_closed_unresponsive", "Links closed because the neighbor was silent or stalled."},
	LinkClosedProtocolError: {"links_closed_protocol_error", "Links closed because the neighbor broke the protocol."},
	ProbeSent:               {"probes_sent", "Reachability probes sent."},
	ProbeAnswered:           {"probes_answered", "Reachability probes answered in time."},
	KeepaliveSent:           {"keepalives_sent", "Datagrams with which this outbound relay has kept its NAT open."},
	BitmapRejected:          {"bitmaps_rejected", "Availability bitmaps that the directory did not sign."},
	RosterInstalled:         {"rosters_installed", "Roster updates that this node has accepted."},
	RosterRefused:           {"rosters_refused", "Roster updates that were invalid, not newer, or unsafe for a running node."},
	RosterDownloadFailed:    {"roster_downloads_failed", "Roster downloads that stalled, were invalid or could not be stored."},
}

// Describe returns the event's metric name and a sentence that explains it.
func (event Event) Describe() (name, help string) {
	return descriptions[event][0], descriptions[event][1]
}

// Set holds one count per Event.
type Set [EventCount]uint64

// Increment adds one to the count of event.
func (set *Set) Increment(event Event) { set[event]++ }
