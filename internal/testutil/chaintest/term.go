package chaintest

import (
	"crypto/ed25519"
	"crypto/sha256"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// Term is an epoch's directories. They sign only empty checkpoints.
type Term struct {
	Epoch   *chain.Epoch
	network keys.NetworkID
	keys    []ed25519.PrivateKey
}

// NewTerm appoints members in the epoch after previous, which may be nil. It is deterministic.
func NewTerm(operator keys.OperatorPrivate, previous *chain.Epoch, members ...roster.Index) Term {
	term := Term{network: operator.Public().NetworkID()}
	var directories []chain.Directory
	for _, member := range members {
		seed := sha256.Sum256([]byte{byte(member)})
		key := ed25519.NewKeyFromSeed(seed[:])
		term.keys, directories = append(term.keys, key), append(directories, chain.Directory{Member: member, Key: chain.DirectoryKey(key[ed25519.SeedSize:])})
	}
	var err error
	if term.Epoch, err = chain.SignEpoch(operator, 0, previous, chain.Header{}, chain.IndexInherited, directories); err != nil {
		panic(err)
	}
	return term
}

// ElectMonitor returns a checkpoint that names monitor.
func (term Term) ElectMonitor(height chain.Height, monitor roster.Index) *chain.Checkpoint {
	unsigned := chain.NewCheckpoint(chain.Header{Epoch: term.Epoch.ID(), Height: height, Monitor: monitor}, nil, nil)
	var signatures []chain.Signature
	for signer, key := range term.keys[:term.Epoch.GetTerm().GetQuorum()] {
		signatures = append(signatures, unsigned.Sign(term.network, signer, key))
	}
	return unsigned.WithSignatures(signatures)
}
