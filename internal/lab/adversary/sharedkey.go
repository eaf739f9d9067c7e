package adversary

import (
	"sync"

	"treecast/internal/core/node"
	"treecast/internal/format/onion"
	"treecast/internal/format/wire"
)

// sharedKey lets any colluder open the cells of one of them.
type sharedKey struct {
	mutex sync.Mutex
	codec *onion.Codec
}

// cloneableCipher is the simulator's fast cipher. No cipher is safe for concurrent use.
type cloneableCipher interface {
	Clone() onion.HeaderCipher
}

func (adversary *Adversary) shareKey(config node.Config) {
	if cipher, isCloneable := config.HeaderCipher.(cloneableCipher); isCloneable {
		adversary.sharedKeys.Store(config.Self, &sharedKey{codec: onion.NewCodec(config.Roster, cipher.Clone())})
	}
}

// peelShared opens a cell for a colluder. It returns false if the key of child.To is not shared.
func (adversary *Adversary) peelShared(child wire.AddressedPacket) (onion.Peeled, bool) {
	stored, _ := adversary.sharedKeys.Load(child.To)
	key, isShared := stored.(*sharedKey)
	if !isShared {
		return onion.Peeled{}, false
	}
	key.mutex.Lock()
	defer key.mutex.Unlock()
	peeled, _ := key.codec.Peel(child.Packet.Cell) // an invalid cell has no children and no content
	return peeled, true
}

// mayCarryMessage takes a cell for a colluding leaf. It returns true if that leaf's key is not shared.
func (adversary *Adversary) mayCarryMessage(child wire.AddressedPacket) bool {
	peeled, isShared := adversary.peelShared(child)
	return !isShared || len(peeled.Content) > 0
}
