package onion

import "treecast/internal/format/wire"

// DecryptBody returns the body of a valid cell without one layer, which Peel discards if the cell has no children.
func (codec *Codec) DecryptBody(cell *wire.Cell) []byte {
	peeled, _ := codec.Peel(cell)
	body := make([]byte, len(cell.Body))
	PaddedBodyCipher{}.ApplyLayer(peeled.key, body, cell.Body)
	return body
}
