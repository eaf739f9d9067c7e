package sender_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"treecast/internal/core/availability"
	"treecast/internal/format/roster"
)

// The operator's node is the preferred monitor. Another directory takes its role while it is down, and may be corrupt.
const operatorNode, otherDirectory = roster.Index(0), roster.Index(1)

// activateBitmap publishes a bitmap of signer whose activation was age ago, and which leaves out the same tenth as every other.
func (f *fixture) activateBitmap(signer roster.Index, age time.Duration) {
	findings, conditions := availability.Findings{IssuedAt: f.getTime().Network.Add(-availability.ActivationDelay - age), Signer: signer}, ready
	for member := range roster.Index(100) {
		findings.Absent = append(findings.Absent, 200+member)
	}
	conditions.Bitmap = availability.SignBitmap(f.Roster, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), findings)
	f.SetConditions(conditions)
}

func TestOnlyTheOperatorsBitmapsProlongAChannel(t *testing.T) {
	budget := newMeteredFixture(t, 1000, 1000).Roster.GetChannelBudget()
	for signer, expected := range map[roster.Index]int{operatorNode: int(budget.MaxLength), otherDirectory: countSlowTips(budget, 0)} {
		f := newMeteredFixture(t, 1000, 1000)
		if length := f.fillChannel(60, func() { f.activateBitmap(signer, 0) }); length != expected {
			t.Errorf("under bitmaps of member %d without churn, the channel had %d broadcasts; expected %d", signer, length, expected)
		}
	}
}

func TestWindowThatMeetsALateBitmapIsCharged(t *testing.T) {
	for _, test := range []struct {
		signer       roster.Index
		age          time.Duration
		expectedBits int
	}{{otherDirectory, -time.Second, 0}, {otherDirectory, 2 * time.Second, 1}, {operatorNode, 2 * time.Second, 0}} {
		f := newMeteredFixture(t, 1000, 1000)
		f.activateBitmap(test.signer, 0)
		f.submit("a")
		f.runUntil(f.round + 4)
		spentBits := f.stored.Channels[0].SpentBits
		f.activateBitmap(test.signer, test.age)
		f.runUntil(f.round + 2)
		if bits := f.stored.Channels[0].SpentBits - spentBits; int(bits+0.5) != test.expectedBits {
			t.Errorf("a bitmap of member %d that was %v late cost %v bits; expected %d", test.signer, test.age, bits, test.expectedBits)
		}
	}
}
