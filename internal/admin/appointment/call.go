// Package appointment changes the set of directories: the operator's call to a relay (call.go), what
// the answers show (survey.go), and the signing and publication of an epoch (appoint.go).
// The same call carries the changes of the registry (registry.go).
//
// It needs neither the operator's service nor a running chain.
package appointment

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
)

// These allow for base64, which a request applies twice.
const (
	maxRequestSize = 2 * chain.MaxEpochSize
	maxReportSize  = 2 * (chain.MaxEpochSize + chain.MaxCheckpointSize)
)

// Request is the operator's part of a call. The zero value only asks for a Report.
type Request struct {
	// NeedsKey makes the relay create a directory's database unless it has one. It takes NewOfflineSigner.
	NeedsKey bool `json:"needs_key,omitempty"`
	// Epoch is an encoded epoch for the relay to adopt.
	Epoch []byte `json:"epoch,omitempty"`
	// PausesChain precedes a new epoch, and makes a directory end no checkpoint for some seconds. It takes NewOfflineSigner.
	PausesChain bool `json:"pauses_chain,omitempty"`
	// Handover is an encoded result of chain.SignHandover, which the relay adopts only if CanHandOver holds.
	Handover []byte `json:"handover,omitempty"`
	// Position, if not nil, selects the checkpoint that lists it in place of the newest.
	Position *chain.Position `json:"position,omitempty"`
	// IndexSpan, if not nil, asks for Report.IndexHash.
	IndexSpan *chain.Range `json:"index_span,omitempty"`
	// RegistryChange, if not nil, is for a directory to propose.
	RegistryChange *chain.RegistryChange `json:"registry_change,omitempty"`
	// Addresses is an encoded roster.AddressList for the relay to spread.
	Addresses []byte `json:"addresses,omitempty"`
	// IsVersionOnly asks for Report.Version alone, and NeedsAbsence for Report.Absence too.
	IsVersionOnly bool `json:"version_only,omitempty"`
	NeedsAbsence  bool `json:"needs_absence,omitempty"`
}

// Report is a relay's answer. Only Epoch and Checkpoint can be verified.
type Report struct {
	// Error is why the relay has refused or failed the request. The other fields are then empty.
	Error       string `json:"error,omitempty"`
	Epoch       []byte `json:"epoch,omitempty"`
	Checkpoint  []byte `json:"checkpoint,omitempty"`
	IsFresh     bool   `json:"fresh,omitempty"`
	HasConflict bool   `json:"conflict,omitempty"`
	// Time is the relay's network time.
	Time clock.Network `json:"time,omitempty"`
	// IsCutOff: the relay does not reach most relays.
	IsCutOff bool `json:"cut_off,omitempty"`
	// Held and Undecided are those of inbox.Holdings. The relay has run without a restart or a pause since FollowedSince.
	Held          []chain.Range `json:"held,omitempty"`
	Undecided     chain.Range   `json:"undecided,omitzero"`
	FollowedSince clock.Network `json:"started_at,omitempty"`
	// Key is zero if the relay has no directory's database.
	Key       chain.DirectoryKey `json:"key,omitzero"`
	IsSigning bool               `json:"signing,omitempty"`
	IsLeader  bool               `json:"leader,omitempty"`
	// CannotReport is that of directory.Status.
	CannotReport bool `json:"cannot_report,omitempty"`
	// ComputedHeight and ComputedTime are those of the last checkpoint that this directory has computed for its signature, or 0 from an earlier release.
	ComputedHeight chain.Height  `json:"computed_height,omitempty"`
	ComputedTime   clock.Network `json:"computed_time,omitempty"`
	// Failure is why this directory has stopped, or empty.
	Failure string `json:"failure,omitempty"`
	// Index has the listings whose index the relay can give to the directories of the next epoch.
	Index chain.Range `json:"index,omitzero"`
	// IndexHash covers Request.IndexSpan, or is nil.
	IndexHash *chain.Hash `json:"index_hash,omitempty"`
	// IsIndexUndecided: Index may understate what the relay's disk has.
	IsIndexUndecided bool `json:"index_undecided,omitempty"`
	// Registry is the version that this directory has applied, or nil.
	Registry *chain.RegistryVersion `json:"registry,omitempty"`
	// RosterSerial is the highest of which the relay has heard.
	RosterSerial uint64 `json:"roster_serial,omitempty"`
	// Version is that of the relay's program.
	Version string `json:"version,omitempty"`
	// Absence is the schedule.Absence of the relay's bitmap, or nil if that is not current.
	Absence []byte `json:"absence,omitempty"`
}

type signedRequest struct {
	Request    []byte            `json:"request"`
	Delegation roster.Delegation `json:"delegation"`
	Signature  []byte            `json:"signature"`
}

// NewOfflineSigner returns a signer that shows possession of the operator key. It can sign no roster.
func NewOfflineSigner(operator keys.OperatorPrivate) roster.Signer {
	var seed [keys.Size]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	return roster.NewSigner(operator, keys.NewSigningPrivate(seed), 0)
}

// computeDigest binds an encoded request to its TLS session, so that no relay can replay it to another.
func computeDigest(session *tls.Conn, request []byte) ([sha256.Size]byte, error) {
	const label = "treecast operator request"
	state := session.ConnectionState()
	binding, err := state.ExportKeyingMaterial(label, nil, sha256.Size)
	return sha256.Sum256(slices.Concat([]byte(label), binding, request)), err
}

// Caller calls the relays of a roster in the operator's name.
type Caller struct {
	Roster *roster.Roster
	Signer roster.Signer
	// Earlier has the rosters that may be in force while Roster is pending, newest first.
	Earlier []*roster.Roster
	// LocalAddresses has the relays on this host whose listed address only other hosts may reach.
	LocalAddresses map[roster.Index]netip.AddrPort
}

// hasChanged reports whether relay has another key or address in earlier than in the newest roster.
func (caller Caller) hasChanged(relay roster.Index, earlier *roster.Roster) bool {
	if !caller.Roster.CanRelay(relay) || !earlier.CanRelay(relay) {
		return false
	}
	entry, earlierEntry := caller.Roster.Member(relay), earlier.Member(relay)
	return entry.Keys.Identity != earlierEntry.Keys.Identity || entry.Address != earlierEntry.Address
}

// hasNewHost reports whether both the key and the address have changed. A thief may have the earlier host.
func (caller Caller) hasNewHost(relay roster.Index, earlier *roster.Roster) bool {
	entry, earlierEntry := caller.Roster.Member(relay), earlier.Member(relay)
	return entry.Keys.Identity != earlierEntry.Keys.Identity && entry.Address != earlierEntry.Address
}

// CallRelay returns the relay's report, or its Error. A relay uses its new key and address only once they are in force.
func (caller Caller) CallRelay(ctx context.Context, relay roster.Index, request Request) (Report, error) {
	report, err := caller.callEntry(ctx, caller.Roster, relay, request)
	for _, earlier := range caller.Earlier {
		if err != nil && caller.hasChanged(relay, earlier) && (!request.NeedsKey || !caller.hasNewHost(relay, earlier)) {
			report, err = caller.callEntry(ctx, earlier, relay, request)
		}
	}
	if err == nil && report.Error != "" {
		err = fmt.Errorf("it answers %.300q", report.Error)
	}
	return report, err
}

func (caller Caller) callEntry(ctx context.Context, members *roster.Roster, relay roster.Index, request Request) (report Report, err error) {
	exchange := func(session *tls.Conn) error {
		encoded, _ := json.Marshal(request) // No field can fail.
		digest, err := computeDigest(session, encoded)
		if err == nil {
			err = json.NewEncoder(session).Encode(signedRequest{encoded, caller.Signer.Delegation, caller.Signer.Key.Sign(digest)})
		}
		if err != nil {
			return err
		}
		return json.NewDecoder(io.LimitReader(session, maxReportSize)).Decode(&report)
	}
	// The command may run on another host than the relay, so the listed address follows.
	if address, isLocal := caller.LocalAddresses[relay]; isLocal && transport.CallRelayAt(ctx, members, relay, address, exchange) == nil {
		return report, nil
	}
	report = Report{}
	err = transport.CallRelay(ctx, members, relay, exchange)
	return report, err
}

// AnswerCall is the relay's side. It passes only an authorized request to handle.
func AnswerCall(session *tls.Conn, members *roster.Roster, handle func(Request) (Report, error)) {
	var report Report
	request, err := readRequest(session, members)
	if err == nil {
		report, err = handle(request)
	}
	if err != nil {
		report = Report{Error: err.Error()}
	}
	_ = json.NewEncoder(session).Encode(report) // It fails only if the caller has gone.
}

func readRequest(session *tls.Conn, members *roster.Roster) (request Request, err error) {
	var signed signedRequest
	if err := json.NewDecoder(io.LimitReader(session, maxRequestSize)).Decode(&signed); err != nil {
		return request, err
	}
	delegation := signed.Delegation
	digest, err := computeDigest(session, signed.Request)
	if err != nil || delegation.Verify(members.Operator()) != nil || !delegation.Key.Verify(digest, signed.Signature) {
		return request, errors.New("the request is not signed by this network's operator")
	}
	switch err := json.Unmarshal(signed.Request, &request); {
	case err != nil || delegation.MaxSerial == 0:
		return request, err
	case delegation.MaxSerial < members.Serial:
		return request, fmt.Errorf("roster %d has retired the request's signing key", members.Serial)
	case request.NeedsKey || request.PausesChain:
		return request, errors.New("only the operator key can appoint a directory")
	}
	return request, nil
}
