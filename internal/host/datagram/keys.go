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

const keyPurpose = "treecast datagram key"

// pairKey is the key of both directions between two members. The associated data has the sender, so no datagram can be reflected.
type pairKey [chacha20poly1305.KeySize]byte

// keyCache derives each pairKey at its first use, and keeps it for the life of the process.
type keyCache struct {
	network keys.NetworkID
	private keys.TransportPrivate
	public  keys.TransportPublic
	members *roster.Roster
	// entries is indexed by member. The zero value is not derived yet.
	entries []pairKey
	// latest is the last result of getCipher, which a packet's datagrams share, or nil.
	latest     cipher.AEAD
	latestPeer roster.Index
}

func newKeyCache(members *roster.Roster, self roster.Index, private keys.TransportPrivate) *keyCache {
	return &keyCache{
		network: members.NetworkID(),
		members: members,
		private: private,
		public:  members.Member(self).Keys.Transport,
		entries: make([]pairKey, members.MemberCount()),
	}
}

// setRoster keeps the entries of the members that are still active with the same key.
func (cache *keyCache) setRoster(members *roster.Roster) {
	entries := make([]pairKey, members.MemberCount())
	for index, key := range cache.entries {
		if peer := roster.Index(index); key != (pairKey{}) && members.IsActive(peer) && members.Member(peer).Keys.Transport == cache.members.Member(peer).Keys.Transport {
			entries[peer] = key
		}
	}
	cache.members, cache.entries, cache.latest = members, entries, nil
}

// getCipher needs no key expansion, which would cost AES-GCM more than a probe's encryption.
func (cache *keyCache) getCipher(peer roster.Index) (cipher.AEAD, error) {
	if cache.latest == nil || cache.latestPeer != peer {
		key, err := cache.getKey(peer)
		if err != nil {
			return nil, err
		}
		cache.latest, _ = chacha20poly1305.New(key[:]) // The key size is valid.
		cache.latestPeer = peer
	}
	return cache.latest, nil
}

func (cache *keyCache) getKey(peer roster.Index) (*pairKey, error) {
	if !cache.members.IsActive(peer) {
		return nil, ErrUnknownMember
	}
	key := &cache.entries[peer]
	if *key == (pairKey{}) {
		derived, err := cache.deriveKey(cache.members.Member(peer).Keys.Transport)
		if err != nil {
			return nil, err
		}
		*key = pairKey(derived)
	}
	return key, nil
}

func (cache *keyCache) deriveKey(peer keys.TransportPublic) ([]byte, error) {
	var secret x25519.Key
	if !x25519.Shared(&secret, (*x25519.Key)(&cache.private), (*x25519.Key)(&peer)) {
		return nil, ErrLowOrderKey
	}
	own, other := string(cache.public[:]), string(peer[:])
	return hkdf.Key(sha256.New, secret[:], cache.network[:], keyPurpose+min(own, other)+max(own, other), len(pairKey{}))
}
