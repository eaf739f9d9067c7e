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

// mayCarryMessage takes a cell for a colluding leaf. It returns true if that leaf's key is not shared.
func (adversary *Adversary) mayCarryMessage(child wire.AddressedPacket) bool {
	stored, _ := adversary.sharedKeys.Load(child.To)
	key, isShared := stored.(*sharedKey)
	if !isShared {
		return true
	}
	key.mutex.Lock()
	defer key.mutex.Unlock()
	peeled, _ := key.codec.Peel(child.Packet.Cell) // an invalid cell has no content
	return len(peeled.Content) > 0
}
