package availability_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

// newNetwork returns 10 members, of which member 0 is the directory.
func newNetwork(t testing.TB) rostertest.Network {
	return rostertest.NewNetwork(t, 10, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true })
}

func newTracker(network rostertest.Network) *availability.Tracker {
	return availability.NewTracker(availability.Config{Roster: network.Roster, Epoch: newTerm(network).Epoch}, rand.New(rand.NewPCG(1, 1)), 0)
}

func newTerm(network rostertest.Network) chaintest.Term {
	return chaintest.NewTerm(network.Operator, nil, 0, 1, 2, 3)
}

func signProposal(network rostertest.Network, keyOwner roster.Index, findings availability.Findings) *availability.Bitmap {
	findings.Epoch = max(findings.Epoch, 1)
	return availability.SignBitmap(network.Roster, network.Keys[keyOwner].Identity, findings)
}

// signFindings lets member 3 countersign.
func signFindings(network rostertest.Network, keyOwner roster.Index, findings availability.Findings) *availability.Bitmap {
	return signProposal(network, keyOwner, findings).Countersign(network.Roster, 3, network.Keys[3].Identity, availability.Confirmation{})
}

func parseBitmap(network rostertest.Network, encoded []byte) (*availability.Bitmap, error) {
	bitmap, err := availability.ParseUnverified(encoded)
	if err != nil {
		return nil, err
	}
	return bitmap, newTracker(network).VerifyBitmap(bitmap)
}

// at returns a second of network time.
func at[Seconds int | float64](second Seconds) clock.Network {
	return clock.Network(float64(second) * float64(time.Second))
}

// signBitmap returns a bitmap of second 7 in which the odd members are absent.
func signBitmap(network rostertest.Network, signer roster.Index) []byte {
	findings := availability.Findings{IssuedAt: clock.Network(7 * time.Second), Absent: []roster.Index{1, 3, 5, 7, 9}, ExcludedCount: 2, HopSuccess: 250}
	return signFindings(network, signer, findings).Bytes()
}

func TestBitmapListsTheAbsentRelays(t *testing.T) {
	network := newNetwork(t)
	bitmap, err := parseBitmap(network, signBitmap(network, 0))
	if err != nil || bitmap.Serial() != 7 || bitmap.ExcludedCount() != 2 || bitmap.HopSuccess() != 250 {
		t.Fatalf("parsed %+v, %v", bitmap, err)
	}
	for member, expected := range map[roster.Index]bool{0: false, 1: true, 8: false, 9: true, 11: false, math.MaxUint32: false} {
		if bitmap.Absence().Contains(member) != expected {
			t.Errorf("member %d: expected absence to be %t", member, expected)
		}
	}
}

func FuzzParseBitmap(f *testing.F) {
	network := newNetwork(f)
	valid := signBitmap(network, 0)
	for _, seed := range [][]byte{valid, valid[:len(valid)-1], signBitmap(network, 1), nil} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := parseBitmap(network, encoded); (err == nil) != bytes.Equal(encoded, valid) {
			t.Errorf("%x gave %v; expected only the directory's bitmap to be accepted", encoded, err)
		}
	})
}

func TestAllNodesSwitchBitmapsAtTheSameSecond(t *testing.T) {
	network := newNetwork(t)
	tracker := newTracker(network)
	tracker.Add(at(6), signFindings(network, 0, availability.Findings{IssuedAt: at(6)}))
	if tracker.GetActive(at(8)) != nil {
		t.Error("the first bitmap applies before its activation")
	}
	// Each bitmap applies 3 s after its issue.
	for index, expected := range []uint64{6, 6, 6, 10, 10, 12, 12, 14, 14, 16} {
		if second := 10 + index; second%2 == 0 {
			tracker.Add(at(second), signFindings(network, 0, availability.Findings{IssuedAt: at(second)}))
		}
		if actual := tracker.GetActive(at(10 + index)).Serial(); actual != expected {
			t.Errorf("second %d uses bitmap %d; expected %d", 10+index, actual, expected)
		}
	}
	if tracker.GetCurrent(at(38)) != nil || tracker.GetActive(at(3600)).Serial() != 18 || tracker.GetActive(at(18+24*3600)) != nil {
		t.Error("expected the last bitmap to be current for 20 s, and active for a day")
	}
}
