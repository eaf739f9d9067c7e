// Package scenario reads scenario files and expands them into a Plan, which the
// simulator and the real-process runner both carry out.
//
// All times are relative to the end of the warm-up.
package scenario

import (
	"math"
	"time"

	"treecast/internal/format/roster"
)

// Scenario is a validated scenario file. docs/simulator.md describes each key.
type Scenario struct {
	// Name is the file's name without its directory and extension.
	Name        string `toml:"-"`
	Description string `toml:"description"`
	PeerCount   int    `toml:"peers"`
	Seed        uint64 `toml:"seed"`
	// CipherSuite is never CipherSuiteAuto after Parse.
	CipherSuite  CipherSuite `toml:"cipher_suite"`
	PeersPerHost int         `toml:"peers_per_host"`
	Scale        Scale       `toml:"scale"`
	WarmUp       Seconds     `toml:"warm_up_s"`
	MeasureAfter Seconds     `toml:"measure_after_s"`
	DrainLimit   Seconds     `toml:"drain_limit_s"`
	// AllowsPending: a broadcast still pending at the drain limit is no violation.
	AllowsPending bool `toml:"allow_pending"`
	// RequiresRecovery: every running honest node must become ready during the drain.
	RequiresRecovery bool `toml:"require_recovery"`
	// HasLargeNetworkRules: simulated nodes act as in a network of GetLargeNetworkSize members.
	HasLargeNetworkRules bool `toml:"large_network_rules"`
	LargeNetworkSize     *int `toml:"large_network_size"`
	// HasNoDirectory: no peer signs availability bitmaps. The directories still sign checkpoints.
	HasNoDirectory bool              `toml:"no_directory"`
	Parameters     roster.Parameters `toml:"parameters"`
	Network        Network           `toml:"network"`
	Clock          Clock             `toml:"clock"`
	Offline        Offline           `toml:"offline"`
	Retention      Retention         `toml:"retention"`
	Adversary      Adversary         `toml:"adversary"`
	Control        Control           `toml:"control"`
	Phases         []Phase           `toml:"phase"`
	Faults         []Fault           `toml:"fault"`
}

// CipherSuite selects the cryptography of a simulated run.
type CipherSuite string

// The cipher suites. Auto is real up to MaxRealCipherPeerCount peers and fast above.
const (
	CipherSuiteAuto CipherSuite = "auto"
	CipherSuiteReal CipherSuite = "real"
	CipherSuiteFast CipherSuite = "fast"
)

// MaxRealCipherPeerCount is the largest network for which CipherSuiteAuto is real.
const MaxRealCipherPeerCount = 300

// Scale selects what changes when Overrides.PeerCount is below the file's peers.
type Scale string

// The scaling rules. Both keep the busiest sender's broadcasts per tree constant.
const (
	ScaleNone          Scale = "none"
	ScaleRate          Scale = "rate"
	ScaleTreesPerRound Scale = "trees_per_round"
)

// Network holds the link conditions. The zero value is an unlimited network without delay.
type Network struct {
	RoundTripMs Range `toml:"round_trip_ms"`
	// Jitter is the upper bound of a uniform extra one-way delay.
	Jitter Milliseconds `toml:"jitter_ms"`
	// Loss and Duplication are probabilities per datagram.
	Loss        float64 `toml:"loss"`
	Duplication float64 `toml:"duplication"`
	// UplinkMbit is in Mbit/s; 0 is unlimited.
	UplinkMbit     Range   `toml:"uplink_mbit"`
	SlowShare      float64 `toml:"slow_share"`
	SlowUplinkMbit float64 `toml:"slow_uplink_mbit"`
	NATShare       float64 `toml:"nat_share"`
	// SlowDownloadMbit is the download budget of the slow peers; 0 is none.
	SlowDownloadMbit float64 `toml:"slow_download_mbit"`
	// TreeRates are the tree rates of the busiest senders, by their Zipf rank.
	TreeRates []int `toml:"tree_rates"`
}

// Clock holds the errors of the peers' wall clocks.
type Clock struct {
	// Spread bounds a uniform offset in either direction.
	Spread Milliseconds `toml:"spread_ms"`
	// FarOffShare of the peers are FarOff ahead or behind in addition.
	FarOffShare float64 `toml:"far_off_share"`
	FarOff      Seconds `toml:"far_off_s"`
}

// Offline is the constant share of peers that are honest but not running.
type Offline struct {
	Share float64 `toml:"share"`
	// MeanDuration is the mean time until an offline peer starts and another one
	// stops in exchange. 0 means no churn.
	MeanDuration Seconds `toml:"mean_duration_s"`
}

// Retention bounds every inbox log. A zero field leaves the node's default.
type Retention struct {
	MaxAge     Seconds `toml:"max_age_s"`
	MaxSizeMiB int     `toml:"max_size_mib"`
}

// Adversary describes the colluding peers.
type Adversary struct {
	Share float64 `toml:"share"`
	// AreAllRelays: the slow peers and those behind a NAT are all honest, so the colluders'
	// share of the relays exceeds Share.
	AreAllRelays bool `toml:"all_relays"`
	// Behavior is checked by the driver, which refuses a name that it does not know.
	Behavior string `toml:"behavior"`
	// Start is when Behavior begins. Earlier, the peers follow the protocol. 0
	// means from process start, so the warm-up is included.
	Start Seconds `toml:"start_s"`
	// Probability, Delay and Count are options whose meaning depends on Behavior.
	Probability float64      `toml:"probability"`
	Delay       Milliseconds `toml:"delay_ms"`
	Count       int          `toml:"count"`
	// A corrupt directory excludes no dropper, and reports DirectoryVictimShare of the
	// honest relays as offline.
	HasCorruptDirectory  bool    `toml:"corrupt_directory"`
	DirectoryVictimShare float64 `toml:"directory_victim_share"`
	// DirectoryDecoyShare of the colluders drop everything, whatever Behavior is. A corrupt directory leaves them out.
	DirectoryDecoyShare float64 `toml:"directory_decoy_share,omitempty"`
	// IsFloodingAudits: the colluders also overflow the batches that the audits of a corrupt directory's victims pass.
	IsFloodingAudits bool `toml:"flood_audits,omitempty"`
	// HasStolenDirectoryKey gives BehaviorSplit the key of a second directory, which is beyond the threat model.
	HasStolenDirectoryKey bool `toml:"stolen_directory_key,omitempty"`
	// DirectoryBehavior, if not empty, makes the last directory one more colluder, with this behavior.
	DirectoryBehavior string `toml:"directory_behavior"`
}

// Control changes the honest peers of a simulation, to measure the adversary.
type Control struct {
	// FailedBurstCount is the number of initial bursts of each broadcast that no leaf releases.
	FailedBurstCount int `toml:"failed_bursts"`
	// Weakness is a flaw of all honest peers. The driver refuses a name that it does not know.
	Weakness string `toml:"weakness"`
}

// The basic adversary behaviors.
const (
	// BehaviorRelay follows the protocol and logs.
	BehaviorRelay = "relay"
	// BehaviorDrop logs, and forwards neither cells nor messages.
	BehaviorDrop = "drop"
	// BehaviorSplit times the bitmaps of a corrupt directory. Only the simulator has it.
	BehaviorSplit = "split"
	// BehaviorLie falsifies the claims that a neighbor cannot verify.
	BehaviorLie = "lie"
)

// Phase is one interval of the workload. Phases run one after another.
type Phase struct {
	Duration Seconds `toml:"duration_s"`
	// Rate is the mean number of submissions per second, with Poisson arrivals.
	Rate float64 `toml:"rate"`
	// BurstShare of all peers submit once each in the phase's first BurstWindow.
	BurstShare  float64 `toml:"burst_share"`
	BurstWindow Seconds `toml:"burst_window_s"`
	PayloadSize Range   `toml:"payload_size"`
	// SenderZipf is the Zipf exponent over honest peers; 0 is uniform.
	SenderZipf float64 `toml:"sender_zipf"`
	// ChannelShare of the Poisson submissions belong to channels.
	ChannelShare  float64 `toml:"channel_share"`
	ChannelLength int     `toml:"channel_length"`
	// ChannelZipf, if not 0, draws each length from 1 to ChannelLength with this exponent.
	ChannelZipf float64 `toml:"channel_zipf"`
	IsUnlimited bool    `toml:"unlimited"`
	IsPublic    bool    `toml:"public"`
	// IsSingleTipSeries replaces each channel by one-shot broadcasts with a common payload size.
	IsSingleTipSeries bool `toml:"single_tip_series"`
	// HasConversations replaces each channel by the broadcasts of conversationSteps.
	HasConversations bool `toml:"conversations"`
	// ChannelSpacing separates a channel's submissions. With IsNextAfterAccept each
	// also waits for the outcome of the previous one.
	ChannelSpacing    Seconds `toml:"channel_spacing_s"`
	IsNextAfterAccept bool    `toml:"next_after_accept"`
}

// Fault is one entry of the timed fault list.
type Fault struct {
	Kind FaultKind `toml:"kind"`
	At   Seconds   `toml:"at_s"`
	// Duration is the time until the fault is undone. 0 means never.
	Duration Seconds `toml:"duration_s"`
	// Share is of all peers or, for FaultKillSender, of the submissions from At to Until.
	Share     float64   `toml:"share"`
	Until     Seconds   `toml:"until_s"`
	When      KillPoint `toml:"when"`
	HostCount int       `toml:"hosts"`
	Disk      Disk      `toml:"disk"`
	// Rollback is the age at At of the copy that DiskRolledBack restores.
	Rollback  Seconds   `toml:"rollback_s"`
	Step      Seconds   `toml:"step_s"`
	Direction Direction `toml:"direction"`
	// Count is the number of directories of FaultDirectoryLoss and FaultDirectoryReplacement.
	Count int `toml:"count"`
	// DirectoryCount directories are affected in addition to Share.
	DirectoryCount int `toml:"directories"`
}

// FaultKind is the kind of a Fault.
type FaultKind string

// The kinds of Fault.
const (
	FaultCrash         FaultKind = "crash"
	FaultKillSender    FaultKind = "kill_sender"
	FaultHostLoss      FaultKind = "host_loss"
	FaultRestartAll    FaultKind = "restart_all"
	FaultPause         FaultKind = "pause"
	FaultSuspend       FaultKind = "suspend"
	FaultClockStep     FaultKind = "clock_step"
	FaultFullDisk      FaultKind = "full_disk"
	FaultReadError     FaultKind = "read_error"
	FaultPartition     FaultKind = "partition"
	FaultDirectoryLoss FaultKind = "directory_loss"
	FaultStaleRoster   FaultKind = "stale_roster"

	FaultDirectoryReplacement FaultKind = "directory_replacement"
)

// Disk is the state in which a starting peer finds its disk.
type Disk string

// The disk states.
const (
	// DiskKept has everything that was synced.
	DiskKept Disk = "kept"
	// DiskTorn also has a partial write after the synced data.
	DiskTorn Disk = "torn"
	// DiskRolledBack is the copy made at the peer's last EventCopyDisk.
	DiskRolledBack Disk = "rolled_back"
	DiskEmpty      Disk = "empty"
)

// LosesData reports whether synced data is lost, so that the peer begins a new log.
func (disk Disk) LosesData() bool { return disk == DiskRolledBack || disk == DiskEmpty }

// KillPoint is the moment of a submission at which its sender is killed.
type KillPoint string

// The kill points: as soon as the node reports the state of that name, or
// Submission.GetKillDelay after the request, when it may or may not be stored.
const (
	KillWhenSubmitted KillPoint = "submitted"
	KillWhenPending   KillPoint = "pending"
	KillWhenAccepted  KillPoint = "accepted"
)

// Direction names the traffic that a partition drops, as the minority sees it.
type Direction string

// The directions of a partition.
const (
	DirectionBoth     Direction = "both"
	DirectionInbound  Direction = "inbound"
	DirectionOutbound Direction = "outbound"
)

// Seconds is a duration as a scenario file writes it.
type Seconds float64

// Duration converts seconds.
func (seconds Seconds) Duration() time.Duration {
	return time.Duration(math.Round(float64(seconds) * float64(time.Second)))
}

// Milliseconds is a duration as a scenario file writes it.
type Milliseconds float64

// Duration converts milliseconds.
func (milliseconds Milliseconds) Duration() time.Duration {
	return Seconds(milliseconds / 1000).Duration()
}

// Range is a closed interval, written as one number or as [min, max].
type Range struct{ Min, Max float64 }

// GetLargeNetworkSize returns large_network_size, or its default.
func (scenario *Scenario) GetLargeNetworkSize() int {
	if scenario.LargeNetworkSize == nil {
		return 50_000
	}
	return *scenario.LargeNetworkSize
}
