package roster_test

import (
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
