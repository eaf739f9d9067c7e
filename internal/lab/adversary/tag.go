package adversary

import (
	"bytes"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
)

// tagger flips one bit of each selected cell that it forwards, so that a colluder
// further down could recognize the cell.
type tagger struct {
	Honest
	colluder *Colluder
}

func newTagger(colluder *Colluder) Behavior { return tagger{colluder: colluder} }

func (behavior tagger) RewriteActions(_ clock.Local, actions *node.Actions) {
	random := behavior.colluder.Random
	for index, outgoing := range actions.Packets {
		if !IsForwardedCell(outgoing) || !behavior.colluder.isSelected() {
			continue
		}
		tagged := *outgoing.Packet.Cell
		part := &tagged.Body
		if random.IntN(2) == 0 {
			part = &tagged.Header
		}
		*part = bytes.Clone(*part)
		(*part)[random.IntN(len(*part))] ^= 1 << random.IntN(8)
		actions.Packets[index].Packet.Cell = &tagged
	}
}
