package datagram

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"

	"github.com/cloudflare/circl/dh/x25519"
	"golang.org/x/crypto/chacha20poly1305"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// maxCachedPeerCount bounds the key cache at 2.3 MB. A roster up to this size
// costs one X25519 operation per peer for the life of the process.
const maxCachedPeerCount = 1 << 16

const keyPurpose = "treecast datagram key"

// pairKey is the key of both directions between two members. The associated data has the sender, so no datagram can be reflected.
type pairKey [chacha20poly1305.KeySize]byte

// keyCache derives pairKeys and keeps them in a direct-mapped table without
// pointers.
type keyCache struct {
	network keys.NetworkID
	private keys.TransportPrivate
	public  keys.TransportPublic
	members *roster.Roster
	entries []keyCacheEntry
}

type keyCacheEntry struct {
	peerPlusOne roster.Index // 0 in an empty entry
	key         pairKey
}

func newKeyCache(members *roster.Roster, self roster.Index, private keys.TransportPrivate) *keyCache {
	return &keyCache{
		network: members.NetworkID(),
		members: members,
		private: private,
		public:  members.Member(self).Keys.Transport,
		entries: make([]keyCacheEntry, min(members.MemberCount(), maxCachedPeerCount)),
	}
}

// setRoster keeps the entries of the members that are still active with the same key.
func (cache *keyCache) setRoster(members *roster.Roster) {
	entries := make([]keyCacheEntry, min(members.MemberCount(), maxCachedPeerCount))
	for _, entry := range cache.entries {
		if peer := entry.peerPlusOne - 1; members.IsActive(peer) && members.Member(peer).Keys.Transport == cache.members.Member(peer).Keys.Transport {
			entries[int(peer)%len(entries)] = entry
		}
	}
	cache.members, cache.entries = members, entries
}

// getCipher needs no key expansion, which would cost AES-GCM more than a probe's encryption.
func (cache *keyCache) getCipher(peer roster.Index) (cipher.AEAD, error) {
	if !cache.members.IsActive(peer) {
		return nil, ErrUnknownMember
	}
	entry := &cache.entries[uint32(peer)%uint32(len(cache.entries))]
	if entry.peerPlusOne != peer+1 {
		derived, err := cache.deriveKey(cache.members.Member(peer).Keys.Transport)
		if err != nil {
			return nil, err
		}
		*entry = keyCacheEntry{peerPlusOne: peer + 1, key: pairKey(derived)}
	}
	return chacha20poly1305.New(entry.key[:])
}

func (cache *keyCache) deriveKey(peer keys.TransportPublic) ([]byte, error) {
	var secret x25519.Key
	if !x25519.Shared(&secret, (*x25519.Key)(&cache.private), (*x25519.Key)(&peer)) {
		return nil, ErrLowOrderKey
	}
	own, other := string(cache.public[:]), string(peer[:])
	return hkdf.Key(sha256.New, secret[:], cache.network[:], keyPurpose+min(own, other)+max(own, other), len(pairKey{}))
}
