// Package keys gives each kind of key its own type, so that using a key for the
// wrong purpose is a compile error. Keys are derived from caller-supplied
// seeds, which keeps simulations deterministic.
package keys

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"

	"github.com/cloudflare/circl/dh/x25519"
)

// Size is the length in bytes of every seed and public key.
const Size = 32

type (
	// OperatorPublic is the Ed25519 key that defines a network and certifies its signing keys.
	OperatorPublic [Size]byte
	// IdentityPublic is the Ed25519 key in a member's TLS certificate.
	IdentityPublic [Size]byte
	// TransportPublic is the X25519 key that authenticates a member's datagrams.
	TransportPublic [Size]byte
	// OnionPublic is the X25519 key to which cell headers are sealed.
	OnionPublic [Size]byte
	// NetworkID separates the signatures and ciphertexts of different networks.
	NetworkID [Size]byte
)

// NetworkID returns the ID of the network that this operator key defines.
func (key OperatorPublic) NetworkID() NetworkID {
	return deriveSeed(key, "treecast network id")
}

// Verify reports whether signature is the operator's signature of digest.
func (key OperatorPublic) Verify(digest [sha256.Size]byte, signature []byte) bool {
	return ed25519.Verify(key[:], digest[:], signature)
}

// OperatorPrivate certifies signing keys.
type OperatorPrivate struct{ key ed25519.PrivateKey }

// NewOperatorPrivate derives an operator key from a secret random seed.
func NewOperatorPrivate(seed [Size]byte) OperatorPrivate {
	return OperatorPrivate{ed25519.NewKeyFromSeed(seed[:])}
}

// Public returns the matching public key.
func (private OperatorPrivate) Public() OperatorPublic {
	return OperatorPublic(private.key[ed25519.SeedSize:])
}

// Sign returns the signature of digest.
func (private OperatorPrivate) Sign(digest [sha256.Size]byte) []byte {
	return ed25519.Sign(private.key, digest[:])
}

type (
	// TransportPrivate is the private half of a TransportPublic.
	TransportPrivate [Size]byte
	// OnionPrivate is the private half of an OnionPublic.
	OnionPrivate [Size]byte
)

// MemberPublic holds the keys that the roster lists for one member.
type MemberPublic struct {
	Identity  IdentityPublic
	Transport TransportPublic
	Onion     OnionPublic
}

// MemberPrivate holds one member's private keys.
type MemberPrivate struct {
	Identity  ed25519.PrivateKey
	Transport TransportPrivate
	Onion     OnionPrivate
}

// LongTermSeed determines the keys of a member that do not rotate.
type LongTermSeed [Size]byte

// SplitMemberSeed derives a new member's secrets from a secret random seed. Neither
// result reveals the other, so erasing the first onion key works once seed is gone.
func SplitMemberSeed(seed [Size]byte) (LongTermSeed, OnionPrivate) {
	return deriveSeed(seed, "treecast long-term seed"), deriveSeed(seed, "treecast onion key")
}

// DeriveKeys returns the keys of a member whose present onion key is onion.
func (seed LongTermSeed) DeriveKeys(onion OnionPrivate) MemberPrivate {
	identitySeed := deriveSeed(seed, "treecast identity key")
	return MemberPrivate{Identity: ed25519.NewKeyFromSeed(identitySeed[:]), Transport: deriveSeed(seed, "treecast transport key"), Onion: onion}
}

// NewMemberPrivate derives a new member's keys from a secret random seed.
func NewMemberPrivate(seed [Size]byte) MemberPrivate {
	longTerm, onion := SplitMemberSeed(seed)
	return longTerm.DeriveKeys(onion)
}

// Public returns the matching public key.
func (private OnionPrivate) Public() OnionPublic { return deriveX25519Public(private) }

// IsSameMember reports whether the keys differ at most in the onion key, which rotates.
func (public MemberPublic) IsSameMember(other MemberPublic) bool {
	return public.Identity == other.Identity && public.Transport == other.Transport
}

// Public returns the matching public keys.
func (private MemberPrivate) Public() MemberPublic {
	return MemberPublic{
		Identity:  IdentityPublic(private.Identity[ed25519.SeedSize:]),
		Transport: deriveX25519Public(private.Transport),
		Onion:     private.Onion.Public(),
	}
}

func deriveX25519Public(private [Size]byte) [Size]byte {
	var public x25519.Key
	x25519.KeyGen(&public, (*x25519.Key)(&private))
	return public
}

func deriveSeed(seed [Size]byte, purpose string) [Size]byte {
	mac := hmac.New(sha256.New, seed[:])
	mac.Write([]byte(purpose))
	return [Size]byte(mac.Sum(nil))
}
