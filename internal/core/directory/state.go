package directory

import (
	"crypto/sha256"
	"slices"

	"treecast/internal/core/admission"
	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

// state is what the sequencer carries from one checkpoint to the next, apart from the index.
// header.StateHash covers the other fields. It is immutable once it has a checkpoint.
type state struct {
	header     chain.Header
	parameters parameters
	flood      admission.FloodMeter
	steady     steadyClock
	reporters  reporterSet
	// unreplicated has one segment for each height above the replicated one, and history those from the floor to there.
	unreplicated, history []segment
	closings              []hourClosing
	orphans               []orphan
	imported              importState
}

// newState returns the state from which an epoch starts.
func newState(epoch *chain.Epoch) *state {
	base := epoch.Base
	initial := &state{header: base, steady: steadyClock{base.Time, base.Time}, reporters: make(reporterSet, len(epoch.GetTerm().Directories))}
	for index := range initial.reporters {
		initial.reporters[index].SeenHeight = base.Height + 1
	}
	initial.flood.CountedEnd = base.Listed.End
	initial.inheritHistory()
	if epoch.IndexSource == chain.IndexFromFloor {
		initial.header.IndexStart, initial.header.IndexHash = base.Floor, chain.Hash{}
		// After a short history, BarHour exceeds the hours that senders sign.
		initial.header.FirstOpenHour = max(base.FirstOpenHour, min(base.BarHour, message.GetHour(max(base.ReplicatedTime, base.FloorTime))))
	}
	return initial
}

func (s *state) clone() *state {
	return &state{
		s.header, s.parameters, s.flood, s.steady, slices.Clone(s.reporters),
		slices.Clone(s.unreplicated), slices.Clone(s.history), slices.Clone(s.closings), slices.Clone(s.orphans),
		importState{s.imported.cursor, slices.Clone(s.imported.cutChannels)},
	}
}

func (s *state) appendTables(encoded []byte) []byte {
	encoded = codec.AppendList(codec.Append(encoded, &s.parameters, &s.flood, &s.steady), s.reporters)
	encoded = codec.AppendList(codec.Append(encoded, s.imported.cursor), s.imported.cutChannels)
	return codec.AppendList(codec.AppendList(codec.AppendList(encoded, s.unreplicated), s.history), s.closings)
}

func (s *state) computeHash() chain.Hash {
	encoded := s.appendTables(nil)
	for _, kept := range s.orphans {
		encoded = codec.Append(encoded, uint64(kept.height), kept.bodyHash[:])
	}
	return sha256.Sum256(encoded)
}

// encodeState returns the data of a snapshot. certified is the checkpoint of s, with a quorum of signatures.
func encodeState(s *state, certified *chain.Checkpoint) []byte {
	encoded := s.appendTables(codec.AppendList(nil, certified.Bytes()))
	for _, kept := range s.orphans {
		encoded = codec.AppendList(codec.Append(encoded, kept.height), kept.body.Bytes())
	}
	return encoded
}

// parseState is the inverse of encodeState. It returns nil unless a quorum of epoch has signed the state.
func parseState(network keys.NetworkID, epoch *chain.Epoch, encoded []byte) (*state, *chain.Checkpoint) {
	reader := codec.NewReader(encoded)
	certified, err := chain.ParseCheckpoint(reader.ReadBytes())
	if err != nil || certified.Epoch != epoch.ID() || epoch.VerifyCheckpoint(network, certified) != nil {
		return nil, nil
	}
	s := &state{header: certified.Header}
	reader.ReadValues(&s.parameters, &s.flood, &s.steady)
	s.reporters = codec.ReadList[reporter](reader)
	reader.ReadValues(&s.imported.cursor)
	s.imported.cutChannels, s.unreplicated, s.history = codec.ReadList[cutChannel](reader), codec.ReadList[segment](reader), codec.ReadList[segment](reader)
	for s.closings = codec.ReadList[hourClosing](reader); reader.HasMore(); {
		var height chain.Height
		reader.ReadValues(&height)
		body, err := message.ParseTrusted(network, reader.ReadBytes())
		if err != nil {
			return nil, nil
		}
		s.orphans = append(s.orphans, newOrphan(body, height))
	}
	if reader.Finish() != nil || s.computeHash() != certified.StateHash {
		return nil, nil
	}
	return s, certified
}
