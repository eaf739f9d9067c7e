package rsatoken

import (
	"crypto/cipher"
	"crypto/rsa"
	"errors"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/cloudflare/circl/hpke"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

const (
	publicExponent  = 65537
	primeSize       = message.IssuerSignatureSize / 2
	wrappingKeySize = 16
	// primalityRoundCount is the Miller-Rabin rounds that come on top of a Baillie-PSW test.
	primalityRoundCount = 5
)

var (
	hpkeSuite = hpke.NewSuite(hpke.KEM_X25519_HKDF_SHA256, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)
	kemScheme = hpke.KEM_X25519_HKDF_SHA256.Scheme()
	hpkeInfo  = []byte("treecast token key")
)

// DeriveKey returns the token key that follows from a secret random seed. Only the roster's directory
// among members, and the relays among directories, can open it. Without the former it returns the zero
// key. rsa.GenerateKey would not do: it ignores its source of randomness, and hosts
// that share a seed must get the same roster.
func DeriveKey(seed [keys.Size]byte, members []roster.Member, directories []roster.Index) (key roster.TokenKey, err error) {
	index := slices.IndexFunc(members, func(member roster.Member) bool { return member.IsDirectory })
	if index < 0 {
		return key, nil
	}
	grantees := SelectGrantees(directories, len(members), func(index roster.Index) roster.Member { return members[index] })
	if len(grantees) > roster.MaxTokenGrantCount {
		return key, fmt.Errorf("the token key is needed by %d directories; the limit is %d", len(grantees), roster.MaxTokenGrantCount)
	}
	random := rand.NewChaCha8(seed)
	first := drawPrime(random)
	new(big.Int).Mul(first, drawPrime(random)).FillBytes(key.Modulus[:])
	if err := sealSecret(key.SealedPrime[:], first.Bytes(), members[index].Keys.Transport, random); err != nil {
		return roster.TokenKey{}, fmt.Errorf("seal the token key to the directory: %w", err)
	}
	if len(grantees) == 0 {
		return key, nil
	}
	var wrappingKey [wrappingKeySize]byte
	_, _ = random.Read(wrappingKey[:]) // ChaCha8.Read never fails
	wrapper, nonce := newWrapper(wrappingKey)
	copy(key.Grants.WrappedPrime[:], wrapper.Seal(nil, nonce, first.Bytes(), nil))
	for _, member := range grantees {
		grant := &key.Grants.Entries[key.Grants.Count]
		grant.Member = member
		key.Grants.Count++
		// This fails only for a transport key of low order. Its grant stays empty, so that one member cannot block all rosters.
		_ = sealSecret(grant.SealedKey[:], wrappingKey[:], members[member].Keys.Transport, random)
	}
	return key, nil
}

// SelectGrantees returns the directories that get a grant from DeriveKey, in ascending order.
func SelectGrantees(directories []roster.Index, memberCount int, getMember func(roster.Index) roster.Member) []roster.Index {
	return slices.DeleteFunc(slices.Sorted(slices.Values(directories)), func(index roster.Index) bool {
		return index >= roster.Index(memberCount) || !getMember(index).IsRelay || getMember(index).IsRevoked || getMember(index).IsDirectory
	})
}

// newWrapper returns a constant nonce, because a wrapping key encrypts one value.
func newWrapper(wrappingKey [wrappingKeySize]byte) (wrapper cipher.AEAD, nonce []byte) {
	wrapper, _ = hpke.AEAD_AES128GCM.New(wrappingKey[:]) // The key has the right size.
	return wrapper, make([]byte, wrapper.NonceSize())
}

func sealSecret(sealed, secret []byte, transport keys.TransportPublic, random io.Reader) error {
	// Every 32-byte string is an X25519 public key, and the suite is a constant.
	recipient, _ := kemScheme.UnmarshalBinaryPublicKey(transport[:])
	sender, _ := hpkeSuite.NewSender(recipient, hpkeInfo)
	encapsulatedKey, sealer, err := sender.Setup(random)
	if err != nil {
		return err
	}
	ciphertext, err := sealer.Seal(secret, nil)
	copy(sealed, append(encapsulatedKey, ciphertext...))
	return err
}

func openSecret(sealed []byte, transport keys.TransportPrivate) ([]byte, error) {
	// As in sealSecret, neither call can fail.
	recipient, _ := kemScheme.UnmarshalBinaryPrivateKey(transport[:])
	receiver, _ := hpkeSuite.NewReceiver(recipient, hpkeInfo)
	opener, err := receiver.Setup(sealed[:keys.Size])
	if err != nil {
		return nil, err
	}
	return opener.Open(sealed[keys.Size:], nil)
}

func openPrime(key *roster.TokenKey, transport keys.TransportPrivate) ([]byte, error) {
	for _, grant := range key.ListGrants() {
		if wrappingKey, err := openSecret(grant.SealedKey[:], transport); err == nil {
			wrapper, nonce := newWrapper([wrappingKeySize]byte(wrappingKey))
			return wrapper.Open(nil, nonce, key.Grants.WrappedPrime[:], nil)
		}
	}
	return openSecret(key.SealedPrime[:], transport)
}

// drawPrime sets the two highest bits, so that the product of two primes has full size.
func drawPrime(random *rand.ChaCha8) *big.Int {
	for encoded := make([]byte, primeSize); ; {
		_, _ = random.Read(encoded) // ChaCha8.Read never fails
		encoded[0], encoded[primeSize-1] = encoded[0]|0xc0, encoded[primeSize-1]|1
		candidate := new(big.Int).SetBytes(encoded)
		if new(big.Int).Mod(candidate, big.NewInt(publicExponent)).Int64() != 1 && candidate.ProbablyPrime(primalityRoundCount) {
			return candidate
		}
	}
}

func getPublicKey(key *roster.TokenKey) *rsa.PublicKey {
	return &rsa.PublicKey{N: new(big.Int).SetBytes(key.Modulus[:]), E: publicExponent}
}

// openPrivateKey restores the private key from the sealed prime.
func openPrivateKey(key *roster.TokenKey, transport keys.TransportPrivate) (*rsa.PrivateKey, error) {
	opened, err := openPrime(key, transport)
	if err != nil {
		return nil, fmt.Errorf("the token key is not sealed to this node: %w", err)
	}
	public, one, first := getPublicKey(key), big.NewInt(1), new(big.Int).SetBytes(opened)
	if first.Cmp(one) <= 0 || first.Cmp(public.N) >= 0 {
		return nil, errors.New("the sealed prime of the token key is out of range")
	}
	second := new(big.Int).Div(public.N, first)
	totient := new(big.Int).Mul(new(big.Int).Sub(first, one), new(big.Int).Sub(second, one))
	private := &rsa.PrivateKey{PublicKey: *public, D: new(big.Int).ModInverse(big.NewInt(publicExponent), totient), Primes: []*big.Int{first, second}}
	private.Precompute()
	return private, private.Validate()
}
