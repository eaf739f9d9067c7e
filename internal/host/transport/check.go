package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// A check is a short TLS exchange in which a relay tells a member how it sees that member.
// It works across wire versions: the protocol name and the first byte never change.
const (
	checkProtocol = "treecast-check"
	// firstReleaseProtocol is all that a node of wire version 1 negotiates.
	firstReleaseProtocol = "treecast/1"
	checkTimeout         = 3 * time.Second
	// paddingSize fills at least one TCP segment.
	paddingSize = 2 * MaxSegmentSize
	// maxNoteCount bounds the notes that a relay keeps.
	maxNoteCount = 4096
)

// Note is opaque data that a relay keeps for a member from one check to the next.
type Note [60]byte

// checkReport is what the relay sends, after its wire version.
type checkReport struct {
	Listing    listing
	ObservedIP [16]byte
	Note       Note
}

// listing says whether the relay's roster has the caller, and if so whether the relay answers its probes.
type listing uint8

const (
	listingAbsent listing = iota
	listingPresent
	listingPresentWithoutProbes
)

// SetStorageCheck takes the function that reports whether this relay ignores probes because it
// cannot store messages. Both may be called concurrently with any method.
func (transport *Transport) SetStorageCheck(isFailing func() bool) {
	transport.isStorageFailing.Store(&isFailing)
}

// CheckStage says how far a check got.
type CheckStage uint8

// The stages of a check.
const (
	CheckNotConnected CheckStage = iota
	// CheckConnected: something accepted the connection, but did not answer as the relay.
	CheckConnected
	CheckAnswered
)

// CheckRequest holds the member's part of a check.
type CheckRequest struct {
	// ReplaceNote gets the note that the relay holds, which may be zero or forged. If it is nil, the check ends before the note.
	ReplaceNote func(Note) Note
	// IsPadded adds an exchange of full-size packets.
	IsPadded bool
}

// CheckResult is one relay's claim. Its identity is verified, and its content is not.
type CheckResult struct {
	Stage CheckStage
	// Version is the relay's wire version. The other fields are set only if it is wire.Version.
	Version byte
	// IsListed: the relay's roster has this member's key.
	IsListed bool
	// IsStorageFailing: the relay answers no probes at present.
	IsStorageFailing bool
	// ObservedIP is the source of the connection as the relay saw it.
	ObservedIP    netip.Addr
	IsPaddingLost bool
}

// CheckRelay runs a check. It may be called concurrently with any method, and waits for the network.
func (transport *Transport) CheckRelay(ctx context.Context, relay roster.Index, request CheckRequest) CheckResult {
	var result CheckResult
	config := transport.identity.newCheckConfig(relay, checkProtocol, firstReleaseProtocol)
	isConnected, err := transport.callRelay(ctx, relay, config, func(session *tls.Conn) (err error) {
		_ = session.SetDeadline(time.Now().Add(checkTimeout))
		result, err = runCheck(session, request)
		return err
	})
	switch {
	case !isConnected:
		return CheckResult{}
	case err != nil:
		return CheckResult{Stage: CheckConnected}
	}
	return result
}

// callRelay runs exchange on a new connection to relay, before its handshake.
func (transport *Transport) callRelay(ctx context.Context, relay roster.Index, config *tls.Config, exchange func(*tls.Conn) error) (isConnected bool, err error) {
	members := transport.identity.members.Load()
	if !members.IsPublicRelay(relay) {
		return false, errNotMember
	}
	connection, err := NewDialer(dialTimeout).DialContext(ctx, "tcp", members.Member(relay).Address.String())
	if err != nil {
		return false, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	return true, exchange(tls.Client(&stream{Conn: connection, counters: &transport.counters}, config))
}

func runCheck(session *tls.Conn, request CheckRequest) (CheckResult, error) {
	result := CheckResult{Stage: CheckAnswered, Version: 1}
	if err := session.Handshake(); err != nil || session.ConnectionState().NegotiatedProtocol == firstReleaseProtocol {
		return result, err
	}
	if err := binary.Read(session, binary.BigEndian, &result.Version); err != nil || result.Version != wire.Version {
		return result, err
	}
	var report checkReport
	if err := binary.Read(session, binary.BigEndian, &report); err != nil || report.Listing == listingAbsent {
		return result, err
	}
	result.IsListed, result.ObservedIP = true, netip.AddrFrom16(report.ObservedIP).Unmap()
	result.IsStorageFailing = report.Listing == listingPresentWithoutProbes
	if request.ReplaceNote == nil {
		return result, nil
	}
	note := request.ReplaceNote(report.Note)
	if _, err := session.Write(note[:]); err != nil || !request.IsPadded {
		return result, err
	}
	padding := make([]byte, paddingSize)
	_, err := session.Write(padding)
	if err == nil {
		_, err = io.ReadFull(session, padding)
	}
	result.IsPaddingLost = err != nil
	return result, nil
}

// answerCheck is the relay's side. A caller that the roster does not list learns only that.
func (transport *Transport) answerCheck(session *tls.Conn) {
	_ = session.SetDeadline(time.Now().Add(checkTimeout))
	var report checkReport
	caller, err := transport.identity.identifyMember(session.ConnectionState())
	if err == nil {
		observedIP := session.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
		report = checkReport{Listing: listingPresent, ObservedIP: observedIP.As16(), Note: transport.notes.load(caller)}
		if isFailing := transport.isStorageFailing.Load(); isFailing != nil && (*isFailing)() {
			report.Listing = listingPresentWithoutProbes
		}
	}
	encoded, _ := binary.Append([]byte{wire.Version}, binary.BigEndian, report) // Every field has a fixed size.
	if _, err := session.Write(encoded); err != nil || report.Listing == listingAbsent {
		return
	}
	var note Note
	if _, err := io.ReadFull(session, note[:]); err != nil {
		return
	}
	transport.notes.store(caller, note)
	padding := make([]byte, paddingSize)
	if _, err := io.ReadFull(session, padding); err == nil {
		_, _ = session.Write(padding)
	}
}

// noteTable is direct-mapped by member index.
type noteTable struct {
	mutex sync.Mutex
	notes map[roster.Index]ownedNote
}

type ownedNote struct {
	owner roster.Index
	note  Note
}

func (table *noteTable) load(member roster.Index) Note {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if entry := table.notes[member%maxNoteCount]; entry.owner == member {
		return entry.note
	}
	return Note{}
}

func (table *noteTable) store(member roster.Index, note Note) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.notes == nil {
		table.notes = map[roster.Index]ownedNote{}
	}
	table.notes[member%maxNoteCount] = ownedNote{member, note}
}

// peerSet is a set of roster members that is safe for concurrent use.
type peerSet struct {
	mutex sync.Mutex
	peers map[roster.Index]struct{}
}

func (set *peerSet) add(peer roster.Index) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.peers == nil {
		set.peers = map[roster.Index]struct{}{}
	}
	set.peers[peer] = struct{}{}
}

// TakeNewerNeighborCount returns how many relays that this node dialed have sent an unknown critical
// field since the last call. It may be called concurrently with any method.
func (transport *Transport) TakeNewerNeighborCount() int {
	set := &transport.newerNeighbors
	set.mutex.Lock()
	defer set.mutex.Unlock()
	defer clear(set.peers)
	return len(set.peers)
}
