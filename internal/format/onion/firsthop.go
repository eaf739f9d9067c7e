package onion

import (
	"crypto/sha256"
	"encoding/binary"
	"io"

	"github.com/cloudflare/circl/dh/x25519"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// A first hop knows who sends its cells, so their headers need not be unlinkable. A sender reuses one agreement for each first
// hop, which saves a fifth of all public-key operations (journal/node-cost.md). The hash of the associated data, which has
// the round and the body, makes each header's key and first 32 bytes unique. No other layer ever gets such an agreement.
const (
	// reuseRoundCount is the time for which a sender has the same first hops. Both sides then erase their secrets.
	reuseRoundCount = 64
	// maxReusedCount bounds the secrets of each side. A first hop has about 150 senders.
	maxReusedCount = 1024

	roundOffset = len(keys.NetworkID{})
	layerOffset = roundOffset + 8
)

// reusedSecrets holds the agreements of one period of reuseRoundCount rounds.
type reusedSecrets[Key comparable] struct {
	period  uint64
	entries map[Key]*agreement
}

func (reused *reusedSecrets[Key]) find(round uint64, key Key) *agreement {
	if round/reuseRoundCount != reused.period {
		return nil
	}
	return reused.entries[key]
}

func (reused *reusedSecrets[Key]) add(round uint64, key Key, agreed agreement) {
	if period := round / reuseRoundCount; reused.entries == nil || period != reused.period || len(reused.entries) == maxReusedCount {
		for _, old := range reused.entries {
			*old = agreement{}
		}
		reused.period, reused.entries = period, map[Key]*agreement{}
	}
	reused.entries[key] = &agreed
}

// findFirstHopRound returns the round in the result of buildAssociatedData, if that is for layer 1.
func findFirstHopRound(associatedData []byte) (round uint64, isFirstHop bool) {
	if len(associatedData) <= layerOffset || associatedData[layerOffset] != 1 {
		return 0, false
	}
	return binary.BigEndian.Uint64(associatedData[roundOffset:]), true
}

func (own *x25519Cipher) getFirstHopAgreement(random io.Reader, round uint64, firstHop roster.Index) (agreement, error) {
	if known := own.withFirstHops.find(round, firstHop); known != nil {
		return *known, nil
	}
	agreed, err := own.computeAgreement(random, firstHop)
	if err == nil {
		own.withFirstHops.add(round, firstHop, agreed)
	}
	return agreed, err
}

// maskKey converts between a reused ephemeral key and the start of a header with associatedData.
func maskKey(key x25519.Key, associatedData []byte) x25519.Key {
	for index, mask := range sha256.Sum256(associatedData) {
		key[index] ^= mask
	}
	return key
}
