package client

import (
	"context"
	"slices"
	"time"
)

// Status is a node's health.
type Status struct {
	// IsReady is false while the node stores no submission. In its first 20 s those wait, and later they get CodeBusy.
	IsReady      bool      `json:"ready"`
	IsCatchingUp bool      `json:"catching_up"`
	Warnings     []Warning `json:"warnings"`
	// NeedsConsent: one of Warnings IsExposure, and the operator has not declared the network not anonymous.
	NeedsConsent bool `json:"needs_consent"`

	// Notices are those of ListNotices.
	Notices []Notice `json:"notices,omitempty"`

	// Index is the node's position in the roster.
	Index   uint32 `json:"index"`
	IsRelay bool   `json:"relay"`
	// IsOutboundRelay: the relay has no published address.
	IsOutboundRelay bool `json:"outbound_relay"`
	// IsStandby: the operator has demoted this relay, and promotes it again once it has been present for long enough.
	IsStandby    bool   `json:"standby"`
	MemberCount  int    `json:"member_count"`
	RosterSerial uint64 `json:"roster_serial"`

	// NetworkTime is the time that members agree on, and ClockOffsetSeconds is
	// that time minus the node's own.
	NetworkTime        time.Time `json:"network_time"`
	ClockOffsetSeconds float64   `json:"clock_offset_s"`
	OutboundLinkCount  int       `json:"outbound_link_count"`
	InboundLinkCount   int       `json:"inbound_link_count"`
	// ReachableShare is the share of recent probes that were answered.
	ReachableShare float64 `json:"reachable_share"`
	// HasBitmap: the node has a fresh list of offline relays from the directory.
	HasBitmap bool `json:"has_availability_bitmap"`
	// ExcludedShare is the share of relays that senders avoid because they dropped the
	// directory's path probes. IsLeftOut: senders avoid this relay, for that reason or
	// because it was offline. It still sends and receives.
	ExcludedShare float64 `json:"excluded_share"`
	IsLeftOut     bool    `json:"is_left_out"`
	// SlotExtensionSeconds is the time that the monitor adds to each hop of a tree because of delays.
	SlotExtensionSeconds float64 `json:"slot_extension_s"`
	// SchedulingDelaySeconds is the longest delay of the node's timers in about the last second, or 0 below 0.01.
	SchedulingDelaySeconds float64 `json:"scheduling_delay_s"`
	// BusyShare is the share of the time in which the node works or waits for a core, or 0 below 0.125.
	BusyShare float64 `json:"busy_share"`
	// TreeRate is the factor by which the operator has multiplied this desk's trees per round.
	TreeRate int `json:"tree_rate"`
	// HopSuccess is the estimated share of cells that survive one hop, and
	// BurstSize the number of attempts per burst that follows from it.
	HopSuccess float64 `json:"hop_success"`
	BurstSize  int     `json:"burst_size"`
	// BroadcastRate is the network's recent broadcasts per second, and
	// AdmissionProbability the share of submissions admitted at that load.
	BroadcastRate        float64 `json:"broadcast_rate"`
	AdmissionProbability float64 `json:"admission_probability"`
	// PendingCount is always 0 for a named token, and Scopes is nil for the api_token.
	PendingCount int     `json:"pending_count"`
	Scopes       []Scope `json:"scopes,omitempty"`

	// Chain is zero while the desk is joining.
	Chain ChainStatus `json:"chain,omitzero"`
	// Download is zero unless the desk has a download budget.
	Download DownloadStatus `json:"download,omitzero"`

	// Backfill is zero while the desk is joining.
	Backfill BackfillStatus `json:"backfill,omitzero"`

	// EndCursor is the cursor after which only future deliveries follow.
	EndCursor string `json:"end_cursor"`
	// HistoryCursor is that of the last entry that a catch-up has delivered after a newer one, or empty.
	HistoryCursor string `json:"history_cursor,omitempty"`
	// IdempotencyStamp is the Submission.IdempotencyStamp for a submission that starts now.
	IdempotencyStamp string `json:"idempotency_stamp"`
	// Counters holds the event counts since the process started, by metric name
	// without the "treecast_" prefix and the "_total" suffix.
	Counters map[string]uint64 `json:"counters"`
}

// Codes of warnings.
const (
	// WarningJoining is the first warning of a node that is not a member yet.
	WarningJoining = "joining"
	// WarningRevoked: the operator has shut the node out.
	WarningRevoked = "revoked"
	// WarningNetworkTooSmall: the network has too few members to hide a sender.
	WarningNetworkTooSmall = "network_too_small"
	// WarningTooFewRelays: too few of the members relay to hide a sender.
	WarningTooFewRelays = "too_few_relays"
	// WarningUptimeTooLow: this desk is new or usually off, so the times at which it runs can identify it as a sender.
	WarningUptimeTooLow = "uptime_too_low"
)

// Codes of the warnings that name why a node cannot work. They precede the warnings of the symptoms.
const (
	WarningTCPBlocked         = "tcp_blocked"
	WarningUDPBlocked         = "udp_blocked"
	WarningNetworkUnreachable = "network_unreachable"
	WarningMTUTooSmall        = "mtu_too_small"
	WarningRoundTripTooLong   = "round_trip_too_long"
	// WarningRelayStorageFailed: most relays cannot write to their disks.
	WarningRelayStorageFailed = "relay_storage_failed"
	// WarningAddressChanged: a relay's host no longer has its roster address.
	WarningAddressChanged = "address_changed"
	// WarningPortClosed: a relay works, but new peers cannot reach its roster address.
	WarningPortClosed = "port_closed"
	// WarningNotListed: relays say that their roster lacks the node's key.
	WarningNotListed = "not_listed"
	// WarningDuplicateDesk: another process runs with the same key.
	WarningDuplicateDesk = "duplicate_desk"
	// WarningUpgradeRequired and WarningPeersOutdated: the network runs a later or an earlier release.
	WarningUpgradeRequired = "upgrade_required"
	WarningPeersOutdated   = "peers_outdated"
)

// Warning is a health problem, with a stable code and an explanation.
type Warning struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// IsExposure reports whether warning says that the desk cannot hide a sender.
func (warning Warning) IsExposure() bool {
	return warning.Code == WarningNetworkTooSmall || warning.Code == WarningTooFewRelays || warning.Code == WarningUptimeTooLow
}

// FindWarning returns the warning that has code.
func (status Status) FindWarning(code string) (warning Warning, exists bool) {
	index := slices.IndexFunc(status.Warnings, func(warning Warning) bool { return warning.Code == code })
	if index < 0 {
		return Warning{}, false
	}
	return status.Warnings[index], true
}

// GetStatus returns the node's health.
func (client *Client) GetStatus(ctx context.Context) (Status, error) {
	return getJSON[Status](ctx, client, "/v1/status", nil)
}

// DownloadStatus describes a desk's download budget.
type DownloadStatus struct {
	// Traffic other than tips takes up to FixedMbitPerSecond of MbitPerSecond.
	MbitPerSecond      float64 `json:"mbit_s"`
	FixedMbitPerSecond float64 `json:"fixed_mbit_s"`
	// SkippedCount messages have exceeded the budget since the process started.
	SkippedCount uint64 `json:"skipped_count"`
}

// ChainStatus is a node's view of the checkpoints that the directories sign.
type ChainStatus struct {
	// Epoch numbers the appointments of Directories, which are member indexes. It is 0 before the first.
	Epoch       uint32   `json:"epoch"`
	Directories []uint32 `json:"directories"`
	// IsLeader: this node is the directory that leads the others.
	IsLeader bool `json:"is_leader"`
	// IsFresh: new checkpoints arrive. Otherwise broadcasts stay pending, and a channel's later ones are not delivered.
	IsFresh bool `json:"is_fresh"`
	// Height and Time are those of the newest checkpoint. Most relays have synced every message up to ReplicatedHeight.
	Height           uint64    `json:"height"`
	Time             time.Time `json:"time,omitzero"`
	ReplicatedHeight uint64    `json:"replicated_height"`
	// The checkpoints have listed ListedCount messages, of which the node has yet to fetch MissingCount.
	ListedCount  uint64 `json:"listed_count"`
	MissingCount uint64 `json:"missing_count"`
	// PooledCount messages of any sender await a checkpoint at this node, the oldest for OldestPooledSeconds.
	PooledCount         int     `json:"pooled_count"`
	OldestPooledSeconds float64 `json:"oldest_pooled_seconds"`
}
