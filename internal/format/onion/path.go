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
// which must have one relay per layer. sampleChildren supplies the other branches.
// No relay can tell it from any other root copy of cover.
func (codec *Codec) BuildPathProbe(random csprng.Source, order *wire.PathOrder, sampleChildren ChildSampler) wire.AddressedPacket {
	subtree := rootCopy{Codec: codec, random: random, round: order.Round, depth: codec.fanout.LayerCount()}
	subtree.sampleChildren = func(layer int, parent roster.Index) []roster.Index {
		children, next := sampleChildren(layer, parent), order.Path[layer-1]
		if parent == order.Path[layer-2] && !slices.Contains(children, next) {
			children[random.Uint64()%uint64(len(children))] = next
		}
		return children
	}
	for layer := 1; layer <= codec.fanout.LayerCount(); layer++ {
		subtree.keys[layer] = derivePathKey(order, layer)
	}
	return subtree.buildCell(1, order.Path[0], nil)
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
