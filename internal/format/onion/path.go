package onion

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"treecast/internal/format/csprng"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// BuildPathProbe returns a root copy of cover that contains the path of order,
// and ends with it. sampleChildren supplies the other branches.
// No relay can tell it from any other root copy of cover.
func (codec *Codec) BuildPathProbe(random csprng.Source, order *wire.PathOrder, sampleChildren ChildSampler) wire.AddressedPacket {
	tree := subtree{Builder: Builder{codec, random, len(order.Path)}, root: Duty{Relay: order.Path[0], Round: order.Round, Layer: 1}}
	tree.sampleChildren = func(layer int, parent roster.Index) []roster.Index {
		children := sampleChildren(layer, parent)
		if layer <= len(order.Path) && parent == order.Path[layer-2] && !slices.Contains(children, order.Path[layer-1]) {
			children[random.Uint64()%uint64(len(children))] = order.Path[layer-1]
		}
		return children
	}
	for layer := 1; layer <= codec.fanout.LayerCount(); layer++ {
		tree.keys[layer] = derivePathKey(order, layer)
	}
	return tree.buildCell(nil)
}

// ComputePathDigest returns what the relay of layer reports if the probe of order reaches it.
func ComputePathDigest(order *wire.PathOrder, layer int) wire.KeyDigest {
	return computeKeyDigest(derivePathKey(order, layer), order.Path[layer-1])
}

func derivePathKey(order *wire.PathOrder, layer int) bodyKey {
	hash := sha256.Sum256(append(append(make([]byte, 0, 32), order.Seed[:]...), byte(layer)))
	return bodyKey(hash[:])
}

// computeKeyDigest includes the relay, because siblings share their key.
func computeKeyDigest(key bodyKey, relay roster.Index) wire.KeyDigest {
	hash := sha256.Sum256(binary.BigEndian.AppendUint32(append(make([]byte, 0, 32), key[:]...), uint32(relay)))
	return wire.KeyDigest(binary.BigEndian.Uint16(hash[:]))
}

// ComputeKeyDigest returns what relay, which peeled the cell, reports for it.
func (peeled *Peeled) ComputeKeyDigest(relay roster.Index) wire.KeyDigest {
	return computeKeyDigest(peeled.key, relay)
}
