package control

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// sender is an honest node whose own trees the Controller can read. It changes
// nothing that the node does.
type sender struct {
	node.Core
	controller *Controller
	config     node.Config
	tap        *tap
	// codec opens the headers that tap has seen.
	codec *onion.Codec
	// pending lists the stored broadcasts that are not final.
	pending []outbox.Record
	// returned has those of them that a neighbor has sent.
	returned map[message.ID]bool
	// attemptCells lists the cells of the latest actions that carry a message.
	attemptCells []*wire.Cell
	// round is the latest one with trees.
	round uint64
	// sharedCells holds the cells for the merge layer that later copies may still wrap.
	sharedCells map[onion.HeaderID]release
}

// release is what the leaves of a tree receive.
type release struct {
	round uint64
	ids   []message.ID
	// isShared: an earlier copy has the same cell for the merge layer.
	isShared bool
}

func newSender(controller *Controller, config node.Config, now clock.Local) *sender {
	created := &sender{controller: controller, config: config, tap: &tap{}, returned: map[message.ID]bool{}, sharedCells: map[onion.HeaderID]release{}}
	created.codec = onion.NewCodec(config.Roster, tapReader{config.HeaderCipher, created.tap})
	config.HeaderCipher = tapWriter{config.HeaderCipher, created.tap}
	created.Core = node.New(config, now)
	created.readOutbox(config.Outbox)
	return created
}

func (s *sender) HandleRoster(now clock.Local, next *roster.Roster, headerCipher onion.HeaderCipher) error {
	return s.Core.HandleRoster(now, next, tapWriter{headerCipher, s.tap})
}

func (s *sender) HandleFrame(now clock.Local, link wire.LinkID, frame *wire.Frame) {
	for _, record := range s.pending {
		if slices.ContainsFunc(frame.ListBodies(), func(body *message.Message) bool { return body != nil && body.ID() == record.Receipt.ID }) {
			s.returned[record.Receipt.ID] = true
		}
	}
	s.Core.HandleFrame(now, link, frame)
}

func (s *sender) readOutbox(snapshot outbox.Snapshot) {
	s.pending = slices.DeleteFunc(slices.Clone(snapshot.Records), func(record outbox.Record) bool { return record.Message == nil })
	if len(s.pending) == 0 && !s.tap.isPermanent {
		s.tap.plaintexts, s.tap.olderPlaintexts = nil, nil
	} else if s.tap.plaintexts == nil {
		s.tap.plaintexts = map[onion.HeaderID][]byte{}
	}
}

func isFirstHop(outgoing wire.AddressedPacket) bool {
	return outgoing.Packet.Cell != nil && outgoing.Packet.Cell.Layer == 1
}

func (s *sender) TakeActions() node.Actions {
	actions := s.Core.TakeActions()
	s.attemptCells = s.attemptCells[:0]
	s.tap.isRoundSealed = len(s.tap.plaintexts) > 0
	for _, outgoing := range actions.Packets {
		if isFirstHop(outgoing) {
			found := s.recordRoot(outgoing.Packet.Cell)
			if cell := outgoing.Packet.Cell; s.controller.disclosure != nil && onion.HeaderID(cell.Header) == s.tap.lastHeader {
				if found.isShared || found.round != cell.Round {
					found.ids = nil
				}
				s.controller.discloseTree(s.config.Self, outgoing, found.ids)
			}
		}
	}
	if actions.OutboxWrite != nil {
		s.readOutbox(*actions.OutboxWrite)
	}
	return actions
}

func (s *sender) recordRoot(cell *wire.Cell) release {
	if cell.Round != s.round {
		s.round = cell.Round
		maps.DeleteFunc(s.sharedCells, func(_ onion.HeaderID, shared release) bool { return shared.round < cell.Round })
	}
	if len(s.pending) == 0 {
		return release{}
	}
	found := s.readRelease(cell)
	for _, id := range found.ids {
		s.controller.recordTree(id, cell.Round, found.round)
	}
	if len(found.ids) > 0 {
		s.attemptCells = append(s.attemptCells, cell)
	}
	return found
}

// readRelease peels one of the node's own cells down to a leaf, or to where its cover ends.
func (s *sender) readRelease(cell *wire.Cell) release {
	if shared, isShared := s.sharedCells[onion.HeaderID(cell.Header)]; isShared {
		shared.isShared = true
		return shared
	}
	peeled, _ := s.codec.Peel(cell) // a header that tap lacks belongs to cover
	if len(peeled.Children) == 0 {
		return release{round: cell.Round, ids: listContentIDs(s.config.Roster, peeled)}
	}
	found := s.readRelease(peeled.Children[0].Packet.Cell)
	if uint32(cell.Layer) == s.config.Roster.Parameters.MergeLayer {
		s.sharedCells[onion.HeaderID(cell.Header)] = found
	}
	return found
}

// tap remembers the plaintexts of the headers that a node seals while it has
// pending broadcasts, for the latest two rounds.
type tap struct {
	// isPermanent: it does so without pending broadcasts too.
	isPermanent                 bool
	plaintexts, olderPlaintexts map[onion.HeaderID][]byte // nil while nothing is pending
	// isRoundSealed: the next header belongs to a later round than plaintexts.
	isRoundSealed bool
	// lastHeader is the root of the latest tree, because a node builds its probes first and each tree from its leaves.
	lastHeader onion.HeaderID
}

// tapWriter passes the headers that it seals to its tap.
type tapWriter struct {
	onion.HeaderCipher
	*tap
}

func (t tapWriter) Seal(random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	sealed, err := t.HeaderCipher.Seal(random, recipient, associatedData, plaintext)
	if err != nil {
		return nil, err
	}
	if t.lastHeader = onion.HeaderID(sealed); t.plaintexts != nil {
		if t.isRoundSealed {
			t.plaintexts, t.olderPlaintexts, t.isRoundSealed = map[onion.HeaderID][]byte{}, t.plaintexts, false
		}
		t.plaintexts[onion.HeaderID(sealed)] = bytes.Clone(plaintext)
	}
	return sealed, nil
}

// tapReader opens the headers that its tap has seen.
type tapReader tapWriter

func (reader tapReader) Open(_, sealed []byte) ([]byte, error) {
	plaintext, exists := reader.plaintexts[onion.HeaderID(sealed)]
	if !exists {
		plaintext, exists = reader.olderPlaintexts[onion.HeaderID(sealed)]
	}
	if !exists {
		return nil, errors.New("the header was sealed while nothing was pending")
	}
	return plaintext, nil
}
