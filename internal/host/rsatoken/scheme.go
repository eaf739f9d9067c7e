// Package rsatoken is the product's token.Scheme: RSA blind signatures (RFC 9474,
// RSABSSA-SHA384-PSS-Deterministic) of one-time Ed25519 keys. The keys are random,
// which is what the deterministic variant demands of a message.
package rsatoken

import (
	"crypto/ed25519"
	"crypto/rsa"
	"io"
	"log/slog"
	"runtime"
	"sync"

	"github.com/cloudflare/circl/blindsign/blindrsa"

	"treecast/internal/core/token"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const variant = blindrsa.SHA384PSSDeterministic

// Scheme implements token.Scheme for one node.
type Scheme struct {
	// Transport opens the token key if this node is a directory.
	Transport keys.TransportPrivate
	// Logger is told if it does not.
	Logger *slog.Logger

	openedKey roster.TokenKey
	private   *rsa.PrivateKey // nil if openedKey could not be opened
	// signingSlots leaves half of the cores to the rest of the node.
	signingSlots chan struct{}
}

var _ token.Scheme = (*Scheme)(nil)

func getKeyPair(seed [ed25519.SeedSize]byte) (private ed25519.PrivateKey, public []byte) {
	private = ed25519.NewKeyFromSeed(seed[:])
	return private, private[ed25519.SeedSize:]
}

// Blind implements token.Scheme.
func (*Scheme) Blind(key *roster.TokenKey, random io.Reader) (blinded wire.TokenBlocks, unblind func(*wire.TokenBlocks) []token.Unspent, err error) {
	client, err := blindrsa.NewClient(variant, getPublicKey(key))
	if err != nil {
		return blinded, nil, err
	}
	tokens, states := make([]token.Unspent, len(blinded)), make([]blindrsa.State, len(blinded))
	for index := range tokens {
		if _, err := io.ReadFull(random, tokens[index].Seed[:]); err != nil {
			return blinded, nil, err
		}
		_, public := getKeyPair(tokens[index].Seed)
		var block []byte
		if block, states[index], err = client.Blind(random, public); err != nil {
			return blinded, nil, err
		}
		copy(blinded[index][:], block)
	}
	return blinded, func(signatures *wire.TokenBlocks) []token.Unspent {
		for index := range tokens {
			signature, err := client.Finalize(states[index], signatures[index][:])
			if err != nil {
				return nil
			}
			tokens[index].IssuerSignature = signature
		}
		return tokens
	}, nil
}

// StartSigning implements token.Scheme. A batch takes tens of milliseconds, so it
// gets a goroutine.
func (scheme *Scheme) StartSigning(key *roster.TokenKey, blinded *wire.TokenBlocks) func() (*wire.TokenBlocks, bool) {
	if scheme.signingSlots == nil {
		scheme.signingSlots = make(chan struct{}, max(min(runtime.GOMAXPROCS(0), runtime.NumCPU())/2, 1))
	}
	if *key != scheme.openedKey {
		var err error
		scheme.openedKey = *key
		if scheme.private, err = openPrivateKey(key, scheme.Transport); err != nil {
			scheme.private = nil
			scheme.Logger.Error("this directory cannot issue tokens", "error", err)
		}
	}
	var (
		signing    sync.Mutex
		signatures *wire.TokenBlocks
	)
	signing.Lock()
	go func(private *rsa.PrivateKey) {
		defer signing.Unlock()
		scheme.signingSlots <- struct{}{}
		defer func() { <-scheme.signingSlots }()
		if private != nil {
			signatures = signBatch(private, blinded)
		}
	}(scheme.private)
	return func() (*wire.TokenBlocks, bool) {
		if !signing.TryLock() {
			return nil, false
		}
		defer signing.Unlock()
		return signatures, true
	}
}

// signBatch returns nil if a block is not below the modulus.
func signBatch(private *rsa.PrivateKey, blinded *wire.TokenBlocks) *wire.TokenBlocks {
	signer, signatures := blindrsa.NewSigner(private), new(wire.TokenBlocks)
	for index := range blinded {
		signature, err := signer.BlindSign(blinded[index][:])
		if err != nil {
			return nil
		}
		copy(signatures[index][:], signature)
		runtime.Gosched() // a node has one processor by default
	}
	return signatures
}

// Spend implements token.Scheme.
func (*Scheme) Spend(unspent token.Unspent, id message.ID) (spent message.Token) {
	private, public := getKeyPair(unspent.Seed)
	copy(spent.Key[:], public)
	copy(spent.IssuerSignature[:], unspent.IssuerSignature)
	copy(spent.IDSignature[:], ed25519.Sign(private, id[:]))
	return spent
}

// IsBound implements token.Scheme.
func (*Scheme) IsBound(spent message.Token, id message.ID) bool {
	return ed25519.Verify(spent.Key[:], id[:], spent.IDSignature[:])
}

// Verify implements token.Scheme.
func (scheme *Scheme) Verify(key *roster.TokenKey, spent message.Token, id message.ID) bool {
	verifier, err := blindrsa.NewVerifier(variant, getPublicKey(key))
	return err == nil && verifier.Verify(spent.Key[:], spent.IssuerSignature[:]) == nil && scheme.IsBound(spent, id)
}
