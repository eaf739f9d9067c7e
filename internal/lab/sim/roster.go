package sim

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"sync"
	"time"

	"treecast/internal/core/gossip"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// rosterPollInterval is how often a peer retries an update that the operator gave it.
const rosterPollInterval = time.Second

// rosterCatalog holds the one parsed roster per serial that all peers share.
type rosterCatalog struct {
	// byEvent maps the number of each scenario.EventIssueRoster to its roster.
	byEvent  map[int32]*roster.Roster
	bySerial map[uint64]*roster.Roster
	newest   *roster.Roster
	members  []roster.Member
	// resultByDigest maps the digest of a download to a func() *roster.Roster, so that
	// equal downloads are assembled and compared once.
	resultByDigest sync.Map
}

// download is the chunks that a peer has received of one roster.
type download struct {
	chunks []*gossip.RosterChunk
	digest hash.Hash
}

// assemble returns the shared roster that a complete download equals, or nil.
func (catalog *rosterCatalog) assemble(received download) *roster.Roster {
	result, _ := catalog.resultByDigest.LoadOrStore(string(received.digest.Sum(nil)), sync.OnceValue(func() *roster.Roster {
		var encoded bytes.Buffer
		first := received.chunks[0]
		assembler := roster.NewAssembler(first.Certificate, first.Base)
		for _, chunk := range received.chunks {
			if assembler.WriteChunk(&encoded, chunk.Chunk) != nil {
				return nil
			}
		}
		if expected := catalog.bySerial[first.Certificate.Serial]; expected != nil && bytes.Equal(encoded.Bytes(), expected.Bytes()) {
			return expected
		}
		return nil
	}))
	return result.(func() *roster.Roster)()
}

// storeRosterChunk takes the place of the daemon's file. The write takes syncDelay.
func (peer *peer) storeRosterChunk(chunk *gossip.RosterChunk) {
	if chunk.First == 0 {
		peer.download = download{digest: sha256.New()}
	}
	fields := [...]uint64{chunk.Certificate.Serial, chunk.Base.Serial, uint64(chunk.End), uint64(len(chunk.Records))}
	_ = binary.Write(peer.download.digest, binary.BigEndian, fields) // a hash never fails
	peer.download.digest.Write(chunk.Records)
	peer.download.chunks = append(peer.download.chunks, chunk)
	peer.setTimer(peer.now+syncDelay, event{kind: eventRosterChunkWritten})
}

func (peer *peer) finishRosterChunk() {
	isValid := !peer.disk.isFull
	if last := peer.download.chunks[len(peer.download.chunks)-1]; isValid && int(last.End) == last.Certificate.MemberCount() {
		next := peer.simulation.rosters.assemble(peer.download)
		peer.download = download{}
		isValid = next != nil && peer.installRoster(next) == nil
	}
	peer.core.HandleRosterChunkStored(peer.getLocalTime(), isValid)
	peer.applyActions()
}

// installRoster passes next to the core. The disk keeps it and the one in force.
func (peer *peer) installRoster(next *roster.Roster) error {
	now := peer.getLocalTime()
	inForce := peer.simulation.rosters.bySerial[peer.core.GetStatus(now).RosterSerial]
	err := peer.core.HandleRoster(now, next, peer.simulation.newHeaderCipher(next, peer.index))
	if err == nil {
		peer.disk.rosters = []*roster.Roster{inForce, next}
	}
	return err
}

// receiveIssuedRoster is the operator replacing the peer's roster_file.
func (peer *peer) receiveIssuedRoster(serial int32) {
	if !slices.Contains(peer.issuedSerials, serial) {
		peer.issuedSerials = append(peer.issuedSerials, serial)
	}
	if peer.isRunning() {
		err := peer.installRoster(peer.simulation.rosters.bySerial[uint64(serial)])
		if peer.applyActions(); !errors.Is(err, roster.ErrUpdatePending) {
			return
		}
	}
	peer.setTimer(peer.now+rosterPollInterval, event{kind: eventRoster, number: serial})
}

// restoreIssuedRosters passes on again what the operator gave the peer: roster_file
// is configuration, and outlives a loss of the data directory.
func (peer *peer) restoreIssuedRosters() {
	for _, serial := range peer.issuedSerials {
		peer.setTimer(peer.now, event{kind: eventRoster, number: serial})
	}
}

// withholdRoster removes the chunk from a frame for a peer under a stale_roster fault.
func (peer *peer) withholdRoster(frame *wire.Frame) *wire.Frame {
	if peer.staleRosterCount == 0 || frame.RosterChunk == nil {
		return frame
	}
	withheld := *frame
	withheld.RosterChunk = nil
	return &withheld
}
