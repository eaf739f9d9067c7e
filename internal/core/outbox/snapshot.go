package outbox

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// Snapshot is the whole durable state of an outbox. The driver replaces the
// stored snapshot atomically, so that no erased record remains in any file.
type Snapshot struct {
	Channels []Channel
	// CurrentUntil is when the node was last ready. It is 0 in the first file version. Like
	// Epoch and ScannedEnd, it is also 0 if no channel is open and nothing is pending.
	CurrentUntil clock.Network
	// Epoch is the one to which all positions refer.
	Epoch chain.EpochID
	// ScannedEnd: no earlier position lists a broadcast of an open channel that the snapshot lacks.
	ScannedEnd chain.Position
	// Records are in submission order.
	Records []Record
	// Sealed are the receipts of accepted broadcasts that have no Record, newest
	// first and mixed with padding.
	Sealed []SealedReceipt
	// Outages and ShortOutages are those that an open anonymous channel may yet be charged for, oldest first.
	Outages, ShortOutages []Outage
	// HoldInterval is zero in a small network.
	HoldInterval HoldInterval
	// ExhaustedNames are those of exhausted channels for which Channels has no room.
	ExhaustedNames []NameDigest
	// IsRequested: a client or a stop has caused this write, so its size and duration may depend on its content. It is not stored.
	IsRequested bool
	// IsRestored is set by the driver if a later snapshot may have been stored.
	IsRestored bool
	// IsFromCleanStop is set by the driver if no client has seen the accepted Records.
	IsFromCleanStop bool
	// AmendedIDs is set by the driver, and has Submission.AmendedIDs of the pending Records.
	AmendedIDs map[message.ID][]message.ID
	// Runs is set by the driver. It covers the last AcceptedReceiptLifetime of uptime, oldest first.
	Runs []Run
}

// Run is one process of the node. In a Snapshot, Uptime is that at the process's last write.
type Run struct {
	ID     uint64
	Uptime time.Duration
}

// SearchResult is what the chain has shown of a pending broadcast.
type SearchResult uint8

// The values of SearchResult, which are stored.
const (
	// SearchOpen: no position before Search.Position lists it.
	SearchOpen SearchResult = iota
	// SearchListed: Search.Position lists it.
	SearchListed
	// SearchGapBeforeSending is SearchOpen, except for unreadable positions from while Renewal.IsUnsent held.
	SearchGapBeforeSending
	// SearchGapAfterSending is SearchOpen, except for unreadable positions that may well list it.
	SearchGapAfterSending
)

// Search is the progress of the search for a broadcast's listing.
type Search struct {
	Result   SearchResult
	Position chain.Position
	// Start is the first position that can list the broadcast. It is 0 before file version 8.
	Start chain.Position
}

// Record is the durable state of one broadcast.
type Record struct {
	// Receipt.State is neither storing nor refused.
	Receipt Receipt
	// Message is nil unless the broadcast is pending.
	Message *message.Message
	// SubmittedAt is 0 unless the broadcast is pending, and in the first file version.
	SubmittedAt clock.Network
	// Search is zero unless the broadcast is pending.
	Search Search
	// Sealed is zero if the submission had no idempotency key.
	Sealed SealedReceipt
	// IsPublic and IsUnlimited are those of the channel, which the broadcast can outlast.
	IsPublic, IsUnlimited bool
	// Renewal is zero unless the broadcast is pending and its Message is renewable.
	Renewal Renewal
	// IsWithheld: another burst would probably name the sender. It fails unless an earlier one has arrived.
	IsWithheld bool
	// ArrivalCount is the expected number of its tag's trees that have reached a leaf while it had its Message.
	// It includes the rest of the present burst, and the trees that it has shared.
	ArrivalCount float64
	// IsChannelClosed: the channel is closed, so a final broadcast keeps no ID or tag on disk.
	IsChannelClosed bool
	// IsLinked and IsSigned are those of the Submission, while the broadcast is pending.
	IsLinked, IsSigned bool
	// IsCancellable: the broadcast is pending, and no burst of it has ever started.
	IsCancellable bool
	// AwaitsWrite: no burst starts while the stored record has this flag, so IsCancellable holds after a crash too.
	AwaitsWrite bool
}

// Renewal is what the renewal of a message needs.
type Renewal struct {
	Key message.ChannelKey
	// FirstHour is the hour of the first version that may have left.
	FirstHour message.Hour
	// IsUnsent: no cell with the message has left, as far as this node knows.
	IsUnsent bool
}

// Outage is an interval in which the node could not take a submission.
type Outage struct {
	From, Until clock.Network
}

// GetDuration returns the length of the interval.
func (outage Outage) GetDuration() time.Duration { return outage.Until.Sub(outage.From) }

// HoldInterval is the interval within which holds end. Only time in which the node is ready consumes
// it. It depends on neither the outbox's content nor the drawn hold, so the stored value shows no sender.
type HoldInterval struct {
	From, Until clock.Network
	// IsSuspended: the node has not been ready since From.
	IsSuspended bool
}

// Conceal returns the snapshot to store in place of this one. Of each accepted
// broadcast for which isReported or IsChannelClosed holds, it keeps only the SealedReceipt.
func (snapshot Snapshot) Conceal(isReported func(message.ID) bool) *Snapshot {
	var sealed []SealedReceipt
	snapshot.Records = slices.DeleteFunc(slices.Clone(snapshot.Records), func(record Record) bool {
		isConcealed := record.Receipt.State == StateAccepted && (record.IsChannelClosed || isReported(record.Receipt.ID))
		if isConcealed && record.Sealed != (SealedReceipt{}) {
			sealed = append(sealed, record.Sealed)
		}
		return isConcealed
	})
	snapshot.eraseUnrecordedTags()
	snapshot.Sealed = append(sealed, snapshot.Sealed...)
	return &snapshot
}

// eraseUnrecordedTags drops the tag of each exhausted channel that no Record has.
func (snapshot *Snapshot) eraseUnrecordedTags() {
	recordedTags := make(map[message.Tag]bool, len(snapshot.Records))
	for _, record := range snapshot.Records {
		recordedTags[record.Receipt.Tag] = true
	}
	snapshot.Channels = slices.Clone(snapshot.Channels)
	for index, channel := range snapshot.Channels {
		if !channel.HasKey() && !recordedTags[channel.Tag] {
			snapshot.Channels[index].Tag = message.Tag{}
		}
	}
}
