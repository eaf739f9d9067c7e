package rsatoken

import (
	"crypto/rsa"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/cloudflare/circl/hpke"

	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

const (
	publicExponent = 65537
	primeSize      = message.IssuerSignatureSize / 2
	// primalityRoundCount is the Miller-Rabin rounds that come on top of a Baillie-PSW test.
	primalityRoundCount = 5
)

var (
	hpkeSuite = hpke.NewSuite(hpke.KEM_X25519_HKDF_SHA256, hpke.KDF_HKDF_SHA256, hpke.AEAD_AES128GCM)
	kemScheme = hpke.KEM_X25519_HKDF_SHA256.Scheme()
	hpkeInfo  = []byte("treecast token key")
)

// DeriveKey returns the token key that follows from a secret random seed, and that
// only the directory among members can open. Without a directory it returns the zero
// key. rsa.GenerateKey would not do: it ignores its source of randomness, and hosts
// that share a seed must get the same roster.
func DeriveKey(seed [keys.Size]byte, members []roster.Member) (key roster.TokenKey, err error) {
	index := slices.IndexFunc(members, func(member roster.Member) bool { return member.IsDirectory })
	if index < 0 {
		return key, nil
	}
	random := rand.NewChaCha8(seed)
	first := drawPrime(random)
	new(big.Int).Mul(first, drawPrime(random)).FillBytes(key.Modulus[:])
	// Every 32-byte string is an X25519 public key, and the suite is a constant.
	recipient, _ := kemScheme.UnmarshalBinaryPublicKey(members[index].Keys.Transport[:])
	sender, _ := hpkeSuite.NewSender(recipient, hpkeInfo)
	encapsulatedKey, sealer, err := sender.Setup(random)
	if err != nil {
		return roster.TokenKey{}, fmt.Errorf("seal the token key to the directory: %w", err)
	}
	ciphertext, err := sealer.Seal(first.Bytes(), nil)
	copy(key.SealedPrime[:], append(encapsulatedKey, ciphertext...))
	return key, err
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
	// As in DeriveKey, neither call can fail.
	recipient, _ := kemScheme.UnmarshalBinaryPrivateKey(transport[:])
	receiver, _ := hpkeSuite.NewReceiver(recipient, hpkeInfo)
	opener, err := receiver.Setup(key.SealedPrime[:keys.Size])
	if err != nil {
		return nil, err
	}
	opened, err := opener.Open(key.SealedPrime[keys.Size:], nil)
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
