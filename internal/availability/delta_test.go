package availability_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"treecast/internal/availability"
	"treecast/internal/clock"
	"treecast/internal/roster"
	"treecast/internal/roster/rostertest"
)

const deltaTime = clock.Network(12 * time.Second)

// newTrackers returns a function that builds a tracker with the bitmaps of the given
// seconds. In each, the member with that index is absent.
func newTrackers(t testing.TB) func(seconds ...int) *availability.Tracker {
	network := rostertest.NewNetwork(t, 1000, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true })
	return func(seconds ...int) *availability.Tracker {
		tracker := availability.NewTracker(availability.Config{Roster: network.Roster}, rand.New(rand.NewPCG(1, 1)), 0)
		for _, second := range seconds {
			findings := availability.Findings{IssuedAt: clock.Network(time.Duration(second) * time.Second), Absent: []roster.Index{roster.Index(second)}}
			tracker.Add(deltaTime, availability.SignBitmap(network.Roster, network.Keys[0].Identity, findings))
		}
		return tracker
	}
}

func TestBitmapTravelsAsADeltaOnlyFromASharedBase(t *testing.T) {
	newTracker := newTrackers(t)
	server := newTracker(10, 12)
	expected := server.GetNewest(deltaTime).Bytes()
	for baseSecond, isDelta := range map[int]bool{10: true, 8: false} {
		client, encoded := newTracker(baseSecond), server.EncodeNewest(deltaTime, uint64(baseSecond))
		if err := client.Install(deltaTime, encoded); err != nil || !bytes.Equal(client.GetNewest(deltaTime).Bytes(), expected) {
			t.Errorf("base %d: the bitmap was not restored: %v", baseSecond, err)
		}
		if len(encoded) < len(expected) != isDelta {
			t.Errorf("base %d: sent %d bytes for a bitmap of %d", baseSecond, len(encoded), len(expected))
		}
	}
	if newTracker(8).Install(deltaTime, server.EncodeNewest(deltaTime, 10)) == nil {
		t.Error("a delta was accepted without its base")
	}
}

func FuzzInstall(f *testing.F) {
	newTracker := newTrackers(f)
	server := newTracker(10, 12)
	delta := server.EncodeNewest(deltaTime, 10)
	for _, seed := range [][]byte{delta, delta[:len(delta)-1], delta[:len(delta)-2], append(delta[:2:2], 0xff, 0x7f, 1), {0}, server.EncodeNewest(deltaTime, 12)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		client := newTracker(10)
		err := client.Install(deltaTime, encoded)
		if client.GetSerial(deltaTime) != 10 && (err != nil || !bytes.Equal(client.GetNewest(deltaTime).Bytes(), server.GetNewest(deltaTime).Bytes())) {
			t.Errorf("installed a bitmap that the directory did not sign: %v", err)
		}
	})
}
