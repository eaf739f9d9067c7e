package datagram

import (
	"crypto/hmac"
	"crypto/sha256"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const tagPurpose = "treecast forwarded reply"

// ComputeTag implements wire.TagFunc.
func (sealer *Sealer) ComputeTag(peer roster.Index, input []byte) (wire.ForwardingTag, bool) {
	key, err := sealer.keys.getKey(peer)
	if err != nil {
		return wire.ForwardingTag{}, false
	}
	mac := hmac.New(sha256.New, append([]byte(tagPurpose), key[:]...))
	mac.Write(input)
	return wire.ForwardingTag(mac.Sum(nil)), true
}
