package chaintest

import (
	"crypto/ed25519"
	"crypto/sha256"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// Term is an epoch's directories.
type Term struct{ Epoch *chain.Epoch }

// NewTerm appoints members in the epoch after previous, which may be nil. It is deterministic.
func NewTerm(operator keys.OperatorPrivate, previous *chain.Epoch, members ...roster.Index) Term {
	var term Term
	var directories []chain.Directory
	for _, member := range members {
		seed := sha256.Sum256([]byte{byte(member)})
		key := ed25519.NewKeyFromSeed(seed[:])
		directories = append(directories, chain.Directory{Member: member, Key: chain.DirectoryKey(key[ed25519.SeedSize:])})
	}
	var err error
	if term.Epoch, err = chain.SignEpoch(operator, 0, previous, chain.Header{}, chain.IndexInherited, directories); err != nil {
		panic(err)
	}
	return term
}
