package control

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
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
	// attemptCells lists the cells of the latest actions that carry a message.
	attemptCells []*wire.Cell
}

func newSender(controller *Controller, config node.Config, now clock.Local) *sender {
	created := &sender{controller: controller, config: config, tap: &tap{HeaderCipher: config.HeaderCipher}}
	created.codec = onion.NewCodec(config.Roster, tapReader{created.tap})
	config.HeaderCipher = created.tap
	created.Core = node.New(config, now)
	created.readOutbox(config.Outbox)
	return created
}

func (s *sender) readOutbox(snapshot outbox.Snapshot) {
	s.pending = slices.DeleteFunc(slices.Clone(snapshot.Records), func(record outbox.Record) bool { return record.Message == nil })
	if len(s.pending) == 0 {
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
		if len(s.pending) == 0 || !isFirstHop(outgoing) {
			continue
		}
		if content := readContent(s.codec, s.config.Roster, outgoing.Packet.Cell); content != nil {
			s.controller.recordAttempt(content.ID(), outgoing.Packet.Cell.Round)
			s.attemptCells = append(s.attemptCells, outgoing.Packet.Cell)
		}
	}
	if actions.OutboxWrite != nil {
		s.readOutbox(*actions.OutboxWrite)
	}
	return actions
}

// tap remembers the plaintexts of the headers that a node seals while it has
// pending broadcasts, for the latest two rounds.
type tap struct {
	onion.HeaderCipher
	plaintexts, olderPlaintexts map[onion.HeaderID][]byte // nil while nothing is pending
	// isRoundSealed: the next header belongs to a later round than plaintexts.
	isRoundSealed bool
}

func (t *tap) Seal(random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	sealed, err := t.HeaderCipher.Seal(random, recipient, associatedData, plaintext)
	if err == nil && t.plaintexts != nil {
		if t.isRoundSealed {
			t.plaintexts, t.olderPlaintexts, t.isRoundSealed = map[onion.HeaderID][]byte{}, t.plaintexts, false
		}
		t.plaintexts[onion.HeaderID(sealed)] = bytes.Clone(plaintext)
	}
	return sealed, err
}

// tapReader opens the headers that its tap has sealed.
type tapReader struct{ *tap }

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
