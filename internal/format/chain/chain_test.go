package chain_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/propertytest"
)

var (
	network  = keys.NetworkID{1}
	operator = keys.NewOperatorPrivate([32]byte{2})
)

func getKey(member int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(member)}, ed25519.SeedSize))
}

func listDirectories(members ...int) (directories []chain.Directory) {
	for _, member := range members {
		directories = append(directories, chain.Directory{Member: roster.Index(member), Key: chain.DirectoryKey(getKey(member)[ed25519.SeedSize:])})
	}
	return directories
}

func signEpoch(t testing.TB, previous *chain.Epoch, base chain.Header, members ...int) *chain.Epoch {
	t.Helper()
	epoch, err := chain.SignEpoch(operator, 0, previous, base, chain.IndexInherited, listDirectories(members...))
	if err != nil {
		t.Fatal(err)
	}
	return epoch
}

// signCheckpoint returns a checkpoint of epoch 1 that lists two positions from first on.
func signCheckpoint(first chain.Position, signers ...int) *chain.Checkpoint {
	header := chain.Header{Epoch: 1, Height: 1, Listed: chain.Range{First: first}}
	unsigned := chain.NewCheckpoint(header, []chain.Listing{{Hour: 1}, {PredecessorDistance: 1}}, []chain.Rejection{{Reason: chain.ReasonHour}})
	var signatures []chain.Signature
	for _, signer := range signers {
		signatures = append(signatures, unsigned.Sign(network, signer, getKey(signer)))
	}
	return unsigned.WithSignatures(signatures)
}

func TestCheckpointNeedsAQuorumOfDistinctDirectories(t *testing.T) {
	epoch := signEpoch(t, nil, chain.Header{}, 0, 1, 2, 3)
	if err := epoch.VerifyCheckpoint(network, signCheckpoint(0, 3, 0, 1)); err != nil {
		t.Error(err)
	}
	for _, signers := range [][]int{{}, {0, 1}, {0, 1, 1}, {0, 1, 4}} {
		if epoch.VerifyCheckpoint(network, signCheckpoint(0, signers...)) == nil {
			t.Errorf("the signers %v count as a quorum", signers)
		}
	}
	if epoch.VerifyCheckpoint(keys.NetworkID{2}, signCheckpoint(0, 0, 1, 2)) == nil {
		t.Error("the signatures are valid in another network")
	}
	if (*chain.Epoch)(nil).VerifyCheckpoint(network, signCheckpoint(0, 0, 1, 2)) == nil {
		t.Error("a checkpoint is valid without an epoch")
	}
}

func TestEveryChangedByteIsRefused(t *testing.T) {
	epoch, checkpoint := signEpoch(t, nil, chain.Header{}, 0), signCheckpoint(0, 0)
	for index := range checkpoint.Bytes() {
		changed := bytes.Clone(checkpoint.Bytes())
		changed[index] ^= 1
		if parsed, err := chain.ParseCheckpoint(changed); err == nil && epoch.VerifyCheckpoint(network, parsed) == nil {
			t.Errorf("the checkpoint is valid with byte %d changed", index)
		}
	}
	for index := range epoch.Bytes() {
		changed := bytes.Clone(epoch.Bytes())
		changed[index] ^= 1
		if _, err := chain.ParseEpoch(changed, operator.Public()); err == nil {
			t.Errorf("the epoch is valid with byte %d changed", index)
		}
	}
}

func TestRetiredDirectoriesVerifyOnlyTheirPositionsAboveTheFloor(t *testing.T) {
	first, kept, void := signEpoch(t, nil, chain.Header{}, 0), signCheckpoint(0, 0), signCheckpoint(2, 0)
	second := signEpoch(t, first, kept.Header, 1)
	if first.VerifyCheckpoint(network, void) != nil || second.VerifyCheckpoint(network, kept) != nil || second.VerifyCheckpoint(network, void) == nil {
		t.Error("the second epoch does not void exactly the checkpoint after its base")
	}
	if _, err := chain.SignEpoch(operator, 0, second, void.Header, chain.IndexInherited, listDirectories(2)); err == nil {
		t.Error("a void checkpoint became a base")
	}
	third := signEpoch(t, second, chain.Header{Epoch: 2, Listed: chain.Range{First: 3, End: 3}, ReplicatedEnd: 3, Floor: 2}, 2)
	if third.VerifyCheckpoint(network, kept) == nil {
		t.Error("a retired key verifies a checkpoint below the floor")
	}
}

// An appointment keeps the keys of the directories that stay, so their conflict is no easier to forge than one of the present epoch.
func TestConflictOfReappointedDirectoriesStaysValidBelowTheFloor(t *testing.T) {
	kept := signCheckpoint(0, 0, 1, 2)
	conflict := chain.Conflict{Abandoned: signCheckpoint(2, 0, 1, 2).GetSignedHeader(), Rival: kept.GetSignedHeader()}
	second := signEpoch(t, signEpoch(t, nil, chain.Header{}, 0, 1, 2, 3), kept.Header, 0, 1, 2, 3)
	if !second.VerifyConflict(network, &conflict) {
		t.Fatal("the second epoch refuses the conflict of the first")
	}
	base := chain.Header{Epoch: 2, Listed: chain.Range{First: 3, End: 3}, ReplicatedEnd: 3, Floor: 2}
	if !signEpoch(t, second, base, 0, 1, 2, 3).VerifyConflict(network, &conflict) {
		t.Error("the third epoch refuses a conflict that its own directories have signed")
	}
	if signEpoch(t, second, base, 0, 1, 4, 5).VerifyConflict(network, &conflict) {
		t.Error("the third epoch takes a conflict that a retired key has signed")
	}
}

func TestConflictStaysValidIfItsSignersChangeTheirIndexes(t *testing.T) {
	kept := signCheckpoint(0, 0, 1, 2)
	conflict := chain.Conflict{Abandoned: signCheckpoint(2, 0, 1, 2).GetSignedHeader(), Rival: kept.GetSignedHeader()}
	second := signEpoch(t, signEpoch(t, nil, chain.Header{}, 0, 1, 2, 3), kept.Header, 0, 1, 2, 3)
	base := chain.Header{Epoch: 2, Listed: chain.Range{First: 3, End: 3}, ReplicatedEnd: 3, Floor: 2}
	for _, members := range [][]int{{3, 2, 1, 0}, {4, 0, 1, 2}, {0, 1, 2, 3, 4, 5}} {
		if !signEpoch(t, second, base, members...).VerifyConflict(network, &conflict) {
			t.Errorf("an epoch with the members %v refuses a conflict that three of them have signed", members)
		}
	}
	repeated := conflict
	repeated.Rival.Signatures[2].Value = repeated.Rival.Signatures[1].Value
	short := conflict
	short.Rival.SignatureCount = 2
	for _, invalid := range []chain.Conflict{repeated, short} {
		if signEpoch(t, second, base, 3, 2, 1, 0).VerifyConflict(network, &invalid) {
			t.Error("the epoch takes a header that only two directories have signed")
		}
	}
	if signEpoch(t, second, base, 3).VerifyConflict(network, &conflict) {
		t.Error("the epoch takes a conflict that retired keys have signed")
	}
}

func TestEpochRefusesSetsThatOneDirectoryCanFork(t *testing.T) {
	for expected, members := range map[string][]int{"has 3 directories": {0, 1, 2}, "has 0 directories": {}, "twice": {0, 1, 2, 2}} {
		if _, err := chain.SignEpoch(operator, 0, nil, chain.Header{}, chain.IndexInherited, listDirectories(members...)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the members %v cause %v; expected an error with %q", members, err, expected)
		}
	}
}

func TestLargestCheckpointFitsItsLimit(t *testing.T) {
	largest := chain.NewCheckpoint(chain.Header{}, make([]chain.Listing, chain.MaxVerdictCount), nil).WithSignatures(make([]chain.Signature, chain.MaxDirectoryCount))
	if _, err := chain.ParseCheckpoint(largest.Bytes()); err != nil || len(largest.Bytes()) > chain.MaxCheckpointSize {
		t.Errorf("it has %d bytes and parses with %v", len(largest.Bytes()), err)
	}
}

func TestRangeSetMatchesABitmap(t *testing.T) {
	const size = 24
	propertytest.Check(t, func(t *rapid.T) {
		var set chain.RangeSet
		var expected [size + 1]bool
		for range 12 {
			span := chain.Range{First: chain.Position(rapid.IntRange(0, size).Draw(t, "first")), End: chain.Position(rapid.IntRange(0, size).Draw(t, "end"))}
			isAdded := rapid.Bool().Draw(t, "isAdded")
			if isAdded {
				set.Add(span)
			} else {
				set.Remove(span)
			}
			var count uint64
			for position := range chain.Position(size) {
				if span.Contains(position) {
					expected[position] = isAdded
				}
				if expected[position] {
					count++
				}
			}
			for position := range chain.Position(size) {
				missing := position + chain.Position(slices.Index(expected[position:], false))
				if set.Contains(position) != expected[position] || set.FindMissing(position).First != missing || expected[position] && set.FindRun(position).End != missing {
					t.Fatalf("%v is wrong at %d; expected %v", set, position, expected)
				}
			}
			if set.CountWithin(chain.Range{End: size}) != count {
				t.Fatalf("%v does not have %d positions", set, count)
			}
		}
	})
}

func FuzzParseCheckpoint(f *testing.F) {
	f.Add(signCheckpoint(0, 0).Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := chain.ParseCheckpoint(encoded); err == nil && chain.NewCheckpoint(parsed.Header, parsed.Listings, parsed.Rejections).Hash() != parsed.Hash() {
			t.Errorf("the hash of %x does not cover its verdicts", encoded)
		}
	})
}

func FuzzParseEpoch(f *testing.F) {
	checkpoint := signCheckpoint(0, 0)
	f.Add(signEpoch(f, signEpoch(f, nil, chain.Header{}, 0), checkpoint.Header, 1).Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if epoch, err := chain.ParseTrustedEpoch(encoded); err == nil && epoch.VerifyCheckpoint(network, checkpoint) == nil && epoch.GetValidEnd(1) < checkpoint.Listed.End {
			t.Errorf("%x verifies a void checkpoint", encoded)
		}
	})
}

func TestEveryFieldOfAListingSurvivesItsEncoding(t *testing.T) {
	listings := []chain.Listing{rapid.Make[chain.Listing]().Example(1), {
		ID: [32]byte{1, 31: 2}, Hour: 3<<24 | 4, Form: 2, PredecessorDistance: 5<<56 | 6, Token: 7<<56 | 8, SizeClass: 9, ClaimsAmendment: true,
	}}
	parsed, err := chain.ParseCheckpoint(chain.NewCheckpoint(chain.Header{Epoch: 1, Height: 1}, listings, nil).Bytes())
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(parsed.Listings, listings) {
		t.Errorf("the listings are %+v; expected %+v", parsed.Listings, listings)
	}
}
