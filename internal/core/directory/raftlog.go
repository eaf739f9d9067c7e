package directory

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
)

const (
	// maxLogSize is the size of the raft log from which a leader appends no more bodies. A follower takes twice as much.
	maxLogSize = 256 << 20
	// entryOverhead is added to the size of each entry.
	entryOverhead = 256
	// initialTerm is the raft term of a new group, in which nobody leads.
	initialTerm = 1
)

// The first byte of each key in Storage. docs/disk-format.md describes the values.
const (
	prefixEntry     = 'e'
	prefixGroup     = 'g'
	prefixHardState = 'h'
	prefixSnapshot  = 'n'
)

func getEntryKey(index uint64) []byte { return codec.Append([]byte{prefixEntry}, index) }

// groupRecord names the epoch to which the stored raft state belongs.
type groupRecord struct {
	Epoch chain.EpochID
	Hash  chain.Hash
}

// raftLog is raft's log in memory, and its copy in the database.
type raftLog struct {
	*raft.MemoryStorage
	db         *database
	voterCount int
	// The entries follow snapshotIndex and end at lastIndex. snapshotData is empty for the state from which the epoch starts.
	snapshotIndex, lastIndex uint64
	snapshotData             []byte
	size                     int
}

// loadRaftLog returns the log of epoch, and discards the state of an earlier one. All writes must be synced.
func loadRaftLog(db *database, index *listingIndex, epoch *chain.Epoch) (*raftLog, error) {
	values := db.storage.ListValues()
	groupValue, snapshotValue, hardStateValue, entries := findValue(values, prefixGroup), findValue(values, prefixSnapshot), findValue(values, prefixHardState), decodeEntries(values)
	var stored groupRecord
	switch expected := (groupRecord{epoch.ID(), sha256.Sum256(epoch.Bytes())}); {
	case hardStateValue != nil && !codec.Decode(groupValue, &stored):
		return nil, fmt.Errorf("%w: its raft state names no epoch", errDamaged)
	case stored.Epoch < expected.Epoch:
		if epoch.IndexSource == chain.IndexFromFloor {
			index.setStored(chain.Range{First: epoch.Base.Floor, End: epoch.Base.Floor})
		}
		snapshotValue, hardStateValue = codec.Append(nil, []uint64{1, initialTerm}), codec.Append(nil, []uint64{initialTerm, raft.None, 1})
		batch := []Change{{[]byte{prefixGroup}, codec.Append(nil, expected)}, {[]byte{prefixSnapshot}, snapshotValue}, {[]byte{prefixHardState}, hardStateValue}}
		for _, entry := range entries {
			batch = append(batch, Change{Key: getEntryKey(entry.GetIndex())})
		}
		db.writeBatch(batch)
		entries = nil
	case stored != expected:
		return nil, fmt.Errorf("the directory's database belongs to an epoch %d that differs from this node's epoch %d", stored.Epoch, expected.Epoch)
	}
	log := &raftLog{MemoryStorage: raft.NewMemoryStorage(), db: db, voterCount: len(epoch.GetTerm().Directories)}
	return log, log.restoreState(snapshotValue, hardStateValue, entries)
}

func findValue(values []Change, prefix byte) []byte {
	if index := slices.IndexFunc(values, func(value Change) bool { return value.Key[0] == prefix }); index >= 0 {
		return values[index].Value
	}
	return nil
}

// decodeEntries skips the other keys. The entries share their data with values.
func decodeEntries(values []Change) (entries []*raftpb.Entry) {
	for _, value := range values {
		var index, term uint64
		if reader := codec.NewReader(value.Value, &term); value.Key[0] == prefixEntry && reader.Err == nil && codec.Decode(value.Key[1:], &index) {
			entries = append(entries, &raftpb.Entry{Index: &index, Term: &term, Data: reader.Remaining})
		}
	}
	return entries
}

func (log *raftLog) restoreState(snapshotValue, hardStateValue []byte, entries []*raftpb.Entry) error {
	var snapshotTerm, term, vote, commit uint64
	reader := codec.NewReader(snapshotValue, &log.snapshotIndex, &snapshotTerm)
	log.snapshotData, log.lastIndex, log.size = reader.Remaining, log.snapshotIndex+uint64(len(entries)), sumEntrySizes(entries)
	if reader.Err != nil || !codec.Decode(hardStateValue, &term, &vote, &commit) || commit > log.lastIndex ||
		len(entries) > 0 && (entries[0].GetIndex() != log.snapshotIndex+1 || entries[len(entries)-1].GetIndex() != log.lastIndex) {
		return fmt.Errorf("%w: its raft log has %d entries after index %d, and the commit index %d", errDamaged, len(entries), log.snapshotIndex, commit)
	}
	return errors.Join(log.ApplySnapshot(log.newSnapshot(log.snapshotIndex, snapshotTerm)), log.Append(entries),
		log.SetHardState(&raftpb.HardState{Term: &term, Vote: &vote, Commit: new(max(commit, log.snapshotIndex))}))
}

// newSnapshot returns a snapshot without data, which travels outside of raft. The voters never change within an epoch.
func (log *raftLog) newSnapshot(index, term uint64) *raftpb.Snapshot {
	configuration := &raftpb.ConfState{}
	for signer := range log.voterCount {
		configuration.Voters = append(configuration.Voters, getRaftID(signer))
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: configuration, Index: &index, Term: &term}}
}

func sumEntrySizes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.GetData()) + entryOverhead
	}
	return size
}

// listEntries returns the entries from first to last, which must follow snapshotIndex.
func (log *raftLog) listEntries(first, last uint64) []*raftpb.Entry {
	if first > last {
		return nil
	}
	entries, _ := log.Entries(first, last+1, math.MaxUint64)
	return entries
}

// deleteEntries returns the changes that delete the entries from first to last.
func (log *raftLog) deleteEntries(first, last uint64) (batch []Change) {
	log.size -= sumEntrySizes(log.listEntries(first, last))
	for index := first; index <= last; index++ {
		batch = append(batch, Change{Key: getEntryKey(index)})
	}
	return batch
}

func (log *raftLog) setSnapshot(snapshot *raftpb.Snapshot, data []byte) Change {
	log.snapshotIndex, log.snapshotData = snapshot.GetMetadata().GetIndex(), data
	return Change{[]byte{prefixSnapshot}, codec.Append(nil, log.snapshotIndex, snapshot.GetMetadata().GetTerm(), data)}
}

// storeAppend carries out a raftpb.MsgStorageAppend in one batch.
func (log *raftLog) storeAppend(request *raftpb.Message) (err error) {
	var batch []Change
	if snapshot := request.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		batch = log.deleteEntries(log.snapshotIndex+1, log.lastIndex)
		batch = append(batch, log.setSnapshot(snapshot, snapshot.GetData()))
		log.lastIndex, err = log.snapshotIndex, log.ApplySnapshot(log.newSnapshot(log.snapshotIndex, snapshot.GetMetadata().GetTerm()))
	}
	if entries := request.GetEntries(); len(entries) > 0 {
		first, last := entries[0].GetIndex(), entries[len(entries)-1].GetIndex()
		log.size += sumEntrySizes(entries) - sumEntrySizes(log.listEntries(first, min(last, log.lastIndex)))
		batch = append(batch, log.deleteEntries(last+1, log.lastIndex)...)
		for _, entry := range entries {
			batch = append(batch, Change{getEntryKey(entry.GetIndex()), codec.Append(nil, entry.GetTerm(), entry.GetData())})
		}
		// The storage keeps its values in memory, so one copy of the data serves both.
		log.lastIndex, err = last, errors.Join(err, log.Append(decodeEntries(batch[len(batch)-len(entries):])))
	}
	if request.GetTerm() != 0 {
		batch = append(batch, Change{[]byte{prefixHardState}, codec.Append(nil, request.GetTerm(), request.GetVote(), request.GetCommit())})
	}
	log.db.writeBatch(batch)
	return err
}

// compactTo replaces the entries up to index with a snapshot.
func (log *raftLog) compactTo(index uint64, data []byte) error {
	snapshot, err := log.CreateSnapshot(index, nil, nil)
	if err != nil {
		return err
	}
	batch := log.deleteEntries(log.snapshotIndex+1, index)
	log.db.writeBatch(append(batch, log.setSnapshot(snapshot, data)))
	return log.Compact(index)
}
