// Package record stores what the clients on one host sent and read, and merges
// the records of all hosts into one checker.
//
// A record is one file per process start. A file is a sequence of gzip members,
// each holding whole lines of JSON, one Event per line.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// Kind is the kind of an Event.
type Kind string

// The kinds of Event, each with the fields that it uses besides At.
const (
	// KindHeader is the first event of a file: Header.
	KindHeader Kind = "header"
	// KindHeartbeat shows that the host still ran at At.
	KindHeartbeat Kind = "heartbeat"
	// KindEnd is the last event of a host that ran to the end: Usage, OriginUnixMs.
	KindEnd Kind = "end"
	// KindFailure is a problem that invalidates the run: Peer, Text.
	KindFailure Kind = "failure"
	// KindSample is the state of the host's honest nodes: Sample.
	KindSample Kind = "sample"

	// KindBeginAbsence and KindEndAbsence use Peer and Absence.
	KindBeginAbsence Kind = "begin_absence"
	KindEndAbsence   Kind = "end_absence"
	// KindBeginLog is a restart with an empty or rolled-back disk: Peer.
	KindBeginLog Kind = "begin_log"

	// KindSubmit and KindSkip use Peer and Number. KindSkip has the time of the first request, and its error as Text.
	KindSubmit Kind = "submit"
	KindSkip   Kind = "skip"
	// KindRestore says that a rolled-back disk still has a pending broadcast: Peer, Number.
	KindRestore Kind = "restore"
	// KindRefusal uses Peer, Number, Refusal and Text.
	KindRefusal Kind = "refusal"
	// KindReceipt uses Peer, Number, Identity and State.
	KindReceipt Kind = "receipt"

	// KindMessage defines the file's next message index: Identity, and Number for the
	// submission whose payload the message has byte for byte, or scenario.None.
	KindMessage Kind = "message"
	// KindDeliveries is a run of log entries: Peer, Cursor, IndexDeltas, TimeDeltasMs.
	KindDeliveries Kind = "deliveries"
	// KindChannelGap uses Peer, Cursor and Identity.
	KindChannelGap Kind = "channel_gap"
	// KindTimeGap uses Peer, Cursor, From and Until.
	KindTimeGap Kind = "time_gap"
	// KindBlockedGap uses Peer and Cursor.
	KindBlockedGap Kind = "blocked_gap"
	// KindRetentionGap uses Peer and Cursor.
	KindRetentionGap Kind = "retention_gap"
)

// Event is one observation. All times count from the end of the warm-up.
type Event struct {
	Kind    Kind            `json:"kind"`
	At      time.Duration   `json:"at,omitzero"`
	Peer    roster.Index    `json:"peer,omitzero"`
	Number  int             `json:"number,omitzero"`
	Absence checker.Absence `json:"absence,omitzero"`
	Refusal checker.Refusal `json:"refusal,omitzero"`
	State   outbox.State    `json:"state,omitzero"`
	// HasNoRemaining: the receipt says that its channel allows no more broadcasts.
	HasNoRemaining bool     `json:"has_no_remaining,omitzero"`
	Identity       Identity `json:"identity,omitzero"`
	Text           string   `json:"text,omitzero"`
	// Cursor resumes the peer's log after this event.
	Cursor string `json:"cursor,omitzero"`
	// IndexDeltas and TimeDeltasMs have one value per delivery: the differences to the
	// previous one's message index and time, starting from 0 and At.
	IndexDeltas  []int         `json:"indexes,omitzero"`
	TimeDeltasMs []int64       `json:"times,omitzero"`
	From         time.Duration `json:"from,omitzero"`
	Until        time.Duration `json:"until,omitzero"`
	Header       *Header       `json:"header,omitzero"`
	Sample       *Sample       `json:"sample,omitzero"`
	Usage        *Usage        `json:"usage,omitzero"`
	// OriginUnixMs is as in Header, which a single host writes before it knows that time.
	OriginUnixMs int64 `json:"origin_unix_ms,omitzero"`
}

// Identity names a broadcast as the API does.
type Identity struct {
	ID       string `json:"id,omitzero"`
	Tag      string `json:"tag,omitzero"`
	Sequence uint32 `json:"sequence,omitzero"`
}

// Parse returns the ID and the tag. A tag has the size and the text form of an ID.
func (identity Identity) Parse() (message.ID, message.Tag, error) {
	id, idErr := message.ParseID(identity.ID)
	tag, tagErr := message.ParseID(identity.Tag)
	return id, message.Tag(tag), errors.Join(idErr, tagErr)
}

// Host is one of the Count hosts of a run.
type Host struct {
	Index int `json:"index"`
	Count int `json:"count"`
	// HasDirectoryHost: host 0 runs the monitoring directory and no other peer.
	HasDirectoryHost bool `json:"has_directory_host,omitzero"`
}

// FindIndex returns the host on which peer runs. Only a directory on its own host
// is apart from its failure domain.
func (host Host) FindIndex(peer scenario.Peer) int {
	switch {
	case !host.HasDirectoryHost || host.Count == 1:
		return int(peer.Host) % host.Count
	case peer.IsMonitor:
		return 0
	}
	return 1 + int(peer.Host)%(host.Count-1)
}

// Runs reports whether peer runs on host.
func (host Host) Runs(peer scenario.Peer) bool { return host.FindIndex(peer) == host.Index }

// Header identifies the run and the host of a file.
type Header struct {
	Host Host `json:"host"`
	// PlanDigest is the result of ComputePlanDigest.
	PlanDigest uint64 `json:"plan_digest"`
	// OriginUnixMs is the wall time of the end of the warm-up.
	OriginUnixMs int64    `json:"origin_unix_ms"`
	NotApplied   []string `json:"not_applied,omitempty"`
}

// ComputePlanDigest covers everything that plan was expanded from, except its name.
func ComputePlanDigest(plan *scenario.Plan) uint64 {
	settings := *plan.Scenario
	settings.Name = ""
	digest := sha256.Sum256(fmt.Appendf(nil, "%+v", settings))
	return binary.BigEndian.Uint64(digest[:])
}

// Sample sums up the honest nodes that run on a host at one time.
type Sample struct {
	NodeCount     int    `json:"node_count"`
	TotalPSSBytes uint64 `json:"total_pss_bytes"`
	MaxPSSBytes   uint64 `json:"max_pss_bytes"`
	MaxDiskBytes  uint64 `json:"max_disk_bytes"`
	// WarningCounts has the number of nodes whose status shows each warning code.
	WarningCounts map[string]int `json:"warning_counts"`
	// Counters has the sums of the nodes' counters.
	Counters map[string]uint64 `json:"counters"`
	// MaxSenderCopies is the most root cells per tree that a node has sent since its start.
	MaxSenderCopies int `json:"max_sender_copies,omitzero"`
	// Pool counts the colluders too.
	Pool PoolCounts `json:"pool"`
	// SlotExtensionSeconds is the longest that a node's status shows.
	SlotExtensionSeconds float64 `json:"slot_extension_s,omitzero"`
	// BusyShare is the highest that an honest node's status shows.
	BusyShare float64 `json:"busy_share,omitzero"`
	// CoreTime covers the whole host since the previous sample. It is zero without /proc.
	CoreTime CoreTime `json:"core_time,omitzero"`
}

// CoreTime divides the time of all of a host's cores by what they did.
type CoreTime struct {
	UserSeconds   float64 `json:"user_s"`
	KernelSeconds float64 `json:"kernel_s"`
	// DiskWaitSeconds is idle time during which a disk operation was pending.
	DiskWaitSeconds float64 `json:"disk_wait_s"`
	// StealSeconds is the time that a hypervisor gave to others.
	StealSeconds float64 `json:"steal_s"`
	IdleSeconds  float64 `json:"idle_s"`
}

// Subtract returns the time since earlier.
func (total CoreTime) Subtract(earlier CoreTime) CoreTime {
	return CoreTime{
		total.UserSeconds - earlier.UserSeconds, total.KernelSeconds - earlier.KernelSeconds,
		total.DiskWaitSeconds - earlier.DiskWaitSeconds, total.StealSeconds - earlier.StealSeconds, total.IdleSeconds - earlier.IdleSeconds,
	}
}

// Usage is what a host's honest nodes used in the plan's measurement interval.
type Usage struct {
	CPU time.Duration `json:"cpu"`
	// HasCounters: every node reported the values below.
	HasCounters  bool     `json:"has_counters"`
	IngressBytes uint64   `json:"ingress_bytes"`
	UploadBytes  uint64   `json:"upload_bytes"`
	RelayLoads   []uint64 `json:"relay_loads"`
}
