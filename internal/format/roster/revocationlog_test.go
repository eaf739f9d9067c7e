package roster_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func addRevocations(log roster.RevocationLog, firstKey, count int) roster.RevocationLog {
	for key := firstKey; key < firstKey+count; key++ {
		log = log.AddRevocation([]keys.IdentityPublic{{byte(key), byte(key >> 8)}})
	}
	return log
}

func TestRevocationLogCoversItsAncestorsAndNoFork(t *testing.T) {
	for _, firstCount := range []uint32{0, math.MaxUint32 - 50} {
		history := []roster.RevocationLog{{IsPresent: true, Count: firstCount}}
		for key := range 3 * roster.MaxRevocationIDCount {
			last := history[key]
			fork, next := addRevocations(last, 1000, roster.MaxRevocationIDCount), addRevocations(last, key, 1)
			if last.Covers(roster.Header{Revocations: next}) || fork.Covers(roster.Header{Revocations: next}) {
				t.Errorf("revocation %d is covered by a log that lacks it", key)
			}
			history = append(history, next)
			for index, ancestor := range history {
				if !next.Covers(roster.Header{Revocations: ancestor}) {
					t.Errorf("the log of %d revocations does not cover its first %d", key+1, index)
				}
			}
		}
	}
}

func TestMergedRevocationLogCoversBothHistories(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		commonCount, counts := random.IntN(50), [2]int{random.IntN(50), random.IntN(50)}
		common := addRevocations(roster.RevocationLog{IsPresent: true}, 0, commonCount)
		merged := addRevocations(common, 100, counts[0]).Merge(roster.Header{Revocations: addRevocations(common, 200, counts[1])})
		for laterCount := range 40 {
			later := addRevocations(merged, 300, laterCount)
			for branch, count := range counts {
				ancestorCount := random.IntN(count + 1)
				if !later.Covers(roster.Header{Revocations: addRevocations(common, 100*(branch+1), ancestorCount)}) {
					t.Fatalf("%d common, %v forked and %d later revocations do not cover %d of branch %d", commonCount, counts, laterCount, ancestorCount, branch)
				}
			}
		}
	}
}

func TestStolenKeyCannotExemptLaterRosters(t *testing.T) {
	merged := roster.RevocationLog{IsPresent: true}.Merge(roster.Header{Serial: 5, Revocations: roster.RevocationLog{ReplacedEnd: math.MaxUint64}})
	if merged.Covers(roster.Header{Serial: 6, Revocations: addRevocations(merged, 0, 1)}) {
		t.Errorf("ReplacedEnd is %d; expected at most the merged roster's serial", merged.ReplacedEnd)
	}
}

func TestRosterHoldsAllExtensionFieldsAndTheTreeRatesThatFit(t *testing.T) {
	network := rostertest.NewNetwork(t, roster.MaxRaisedMemberCount, nil)
	log := addRevocations(roster.RevocationLog{IsPresent: true, ReplacedEnd: 1}, 0, 2*roster.MaxRevocationIDCount)
	for branch := range 2 * roster.MaxRevocationBranchCount {
		log = addRevocations(log.StartBranch(uint32(1+branch)), 100+branch, 1)
	}
	signed := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.Parameters = roster.NewDefaultParameters(50_000)
		header.Parameters.HistoryMiB, header.Parameters.HistoryS = 1000, 1000
		header.Revocations, header.UnknownSerials, header.PreviousSerial = log, roster.SerialRange{Start: 1, End: 2}, 1
		header.TokenKey.Grants.Count = roster.MaxTokenGrantCount
		for index := range header.CountFittingTreeRates() {
			members[index].ExtraTreeRate = 1
		}
		return members
	})
	if !reflect.DeepEqual(signed.Revocations, log) || signed.CountFittingTreeRates() < roster.MinFittingTreeRateCount {
		t.Errorf("the log is %+v; expected %+v, and %d tree rates fit", signed.Revocations, log, signed.CountFittingTreeRates())
	}
}

// Each log is checked against the set of keys that it and its ancestors have revoked.
func TestRevocationLogCoversOnlySubsetsAndAllRecentAncestors(t *testing.T) {
	type history struct {
		roster.RevocationLog
		isRevoked map[int]bool
	}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		histories := []history{{addRevocations(roster.RevocationLog{IsPresent: true}, 0, int(seed)), map[int]bool{}}}
		for step := range 60 {
			parent, other := histories[max(len(histories)-1-random.IntN(4), 0)], histories[random.IntN(len(histories))]
			next := history{parent.RevocationLog, maps.Clone(parent.isRevoked)}
			if random.IntN(4) == 0 {
				next.RevocationLog = next.Merge(roster.Header{Revocations: other.RevocationLog})
				maps.Copy(next.isRevoked, other.isRevoked)
			} else {
				other, next.RevocationLog = parent, next.StartBranch(uint32(1+step))
				// Other branches repeat the first key.
				for _, key := range append([]int{100 + random.IntN(5)}, random.Perm(random.IntN(2)*random.IntN(50))...) {
					if key < 100 {
						key += 200 + 50*step
					}
					next.RevocationLog, next.isRevoked[key] = addRevocations(next.RevocationLog, key, 1), true
				}
			}
			if !next.Covers(roster.Header{Revocations: parent.RevocationLog}) || !next.Covers(roster.Header{Revocations: other.RevocationLog}) {
				t.Fatalf("seed %d: log %d does not cover its parents", seed, step)
			}
			for index, held := range histories {
				for key := range held.isRevoked {
					if !next.isRevoked[key] && next.Covers(roster.Header{Revocations: held.RevocationLog}) {
						t.Fatalf("seed %d: log %d covers log %d, and lacks its key %d", seed, step+1, index, key)
					}
				}
			}
			histories = append(histories, next)
		}
	}
}

func TestRevocationLogCoversAnAncestorUntilItsBranchIsEvicted(t *testing.T) {
	held := roster.Header{Revocations: addRevocations(roster.RevocationLog{IsPresent: true}.StartBranch(1), 0, 40)}
	log := held.Revocations
	for count := 1; count <= roster.MaxRevocationBranchCount; count++ {
		log = addRevocations(log.StartBranch(uint32(1+count)), 100*count, 100)
		if log.Covers(held) != (count < roster.MaxRevocationBranchCount) || !log.MayCover(held) {
			t.Errorf("after %d branches, Covers is %t and MayCover is %t", count, log.Covers(held), log.MayCover(held))
		}
	}
}

func TestRefusalWithAnOlderSerialEndsNoRevocation(t *testing.T) {
	initial := rostertest.NewNetwork(t, roster.MinRelayCount, nil).Roster
	history := roster.NewHistory(initial, 0)
	history.SetKeyRefusal(initial.Serial + 3)
	if history.SetKeyRefusal(initial.Serial); !history.IsKeyRefused() {
		t.Error("a second refusal has ended the first")
	}
	if history.SetKeyRefusal(0); history.IsKeyRefused() {
		t.Error("the refusal outlasts the key's acceptance")
	}
}
