package sender

import (
	"cmp"

	"treecast/internal/core/availability"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// Conditions is the state of the network, derived from public evidence alone.
type Conditions struct {
	// NotReadyReason is empty if the node is ready to send.
	NotReadyReason string
	// NoTreeReason is not empty if the node's trees cannot reach their first hops.
	NoTreeReason string
	// IsUDPBlocked is one cause of NoTreeReason.
	IsUDPBlocked bool
	// IsRevoked: the node will not become ready.
	IsRevoked bool
	// IsDiskFailing: the log cannot sync, which other members see in the node's answers to their probes.
	IsDiskFailing bool
	// AreCellsLost: the node's probes arrive, but its first hops miss its cells. It still stores submissions.
	AreCellsLost bool
	// IsTimeUnconfirmed is the negation of clock.Estimator.IsConfirmed.
	IsTimeUnconfirmed bool
	// IsCutOff: the node lacks a majority.
	IsCutOff bool
	// IsBacklogged: the neighbors have a newer head, or more new messages than the node can download.
	IsBacklogged bool
	// IsBeyondFaultBound: more cells are lost than fault_bound allows.
	IsBeyondFaultBound bool
	// IsLoaded: the network has more broadcasts than a few nodes can send.
	IsLoaded bool
	// FloorProbability is the share of all trees that the network can carry.
	FloorProbability float64
	BurstSize        int
	// ArrivalProbability is that of one tree reaching a leaf, at the measured hop success.
	ArrivalProbability float64
	// AdmissionProbability applies to submissions, and a later fall of it to the start of bursts.
	AdmissionProbability float64
	// IsHostBusy: this node has been waiting for a core in the last seconds.
	IsHostBusy bool
	// HostRefusalShare of the submissions is refused because the relays' hosts are saturated.
	HostRefusalShare float64
	// RetrySpread, if it exceeds 1, divides that probability for the bursts after the first.
	RetrySpread float64
	// TokenMode is the one in effect. Spending a token is safe only if AreTokensCommon.
	TokenMode       chain.TokenMode
	AreTokensCommon bool
	// ThresholdLoad is the network's broadcast rate divided by the rate at which tokens become required.
	ThresholdLoad float64
	// LateShare is the long-run share of this node's trees that fail because their root cells are late.
	LateShare float64
	// Bitmap is the one by which the node samples relays, or nil.
	Bitmap *availability.Bitmap
	// LastReplyAt is when a relay last answered a probe with this node's time. Relays with another time drop its cells.
	LastReplyAt clock.Local
}

func (conditions Conditions) isReady() bool { return conditions.NotReadyReason == "" }

func (conditions Conditions) areTokensRequired() bool { return conditions.TokenMode != chain.TokensOff }

// isAvailable is false whenever other members could see that the node is not working. A cut shows in
// the missing replies long before the node lacks a majority.
func (conditions Conditions) isAvailable(now clock.Local) bool {
	return conditions.isReady() && conditions.NoTreeReason == "" && !conditions.IsDiskFailing && !conditions.AreCellsLost &&
		now.Sub(cmp.Or(conditions.LastReplyAt, now)) <= MinVisibleOutage
}
