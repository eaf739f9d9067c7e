package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	"github.com/cloudflare/circl/dh/x25519"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// maxCachedPeerCount bounds the key cache at 2.3 MB. A roster up to this size
// costs one X25519 operation per peer for the life of the process.
const maxCachedPeerCount = 1 << 16

const keyPurpose = "treecast datagram key"

// directionKey is the AES-128 key of one direction between two members.
type directionKey [16]byte

// peerKeys are the keys shared with one peer.
type peerKeys struct{ send, receive directionKey }

// keyCache derives peerKeys and keeps them in a direct-mapped table without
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
	keys        peerKeys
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

func (cache *keyCache) getKeys(peer roster.Index) (peerKeys, error) {
	if !cache.members.IsActive(peer) {
		return peerKeys{}, ErrUnknownMember
	}
	entry := &cache.entries[uint32(peer)%uint32(len(cache.entries))]
	if entry.peerPlusOne != peer+1 {
		derived, err := cache.deriveKeys(cache.members.Member(peer).Keys.Transport)
		if err != nil {
			return peerKeys{}, err
		}
		*entry = keyCacheEntry{peerPlusOne: peer + 1, keys: derived}
	}
	return entry.keys, nil
}

func (cache *keyCache) deriveKeys(peer keys.TransportPublic) (derived peerKeys, err error) {
	var secret x25519.Key
	if !x25519.Shared(&secret, (*x25519.Key)(&cache.private), (*x25519.Key)(&peer)) {
		return derived, ErrLowOrderKey
	}
	if derived.send, err = cache.deriveDirectionKey(secret, cache.public, peer); err != nil {
		return derived, err
	}
	derived.receive, err = cache.deriveDirectionKey(secret, peer, cache.public)
	return derived, err
}

func (cache *keyCache) deriveDirectionKey(secret x25519.Key, sender, receiver keys.TransportPublic) (directionKey, error) {
	info := keyPurpose + string(sender[:]) + string(receiver[:])
	key, err := hkdf.Key(sha256.New, secret[:], cache.network[:], info, len(directionKey{}))
	if err != nil {
		return directionKey{}, fmt.Errorf("derive datagram key: %w", err)
	}
	return directionKey(key), nil
}

// cipherCache keeps the last expanded key, because the datagrams of one packet
// are usually consecutive.
type cipherCache struct {
	key  directionKey
	aead cipher.AEAD
}

func (cache *cipherCache) getCipher(key directionKey) (cipher.AEAD, error) {
	if cache.aead != nil && cache.key == key {
		return cache.aead, nil
	}
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, fmt.Errorf("expand datagram key: %w", err)
	}
	cache.key = key
	cache.aead, err = cipher.NewGCM(block)
	return cache.aead, err
}
