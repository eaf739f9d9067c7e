package availability_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// link has the two ends of one Stream.
type link struct{ sender, receiver availability.Stream }

// transfer passes on all that is unsent, and returns the size of each item.
func (l *link) transfer(now clock.Network, sender, receiver *availability.Tracker) (sizes []int, err error) {
	for encoded := sender.TakeUnsent(now, &l.sender); encoded != nil && err == nil; encoded = sender.TakeUnsent(now, &l.sender) {
		sizes, err = append(sizes, len(encoded)), l.install(now, receiver, encoded)
	}
	return sizes, err
}

func (l *link) install(now clock.Network, receiver *availability.Tracker, encoded []byte) error {
	return receiver.Install(clock.Instant{Local: clock.Local(now), Network: now}, &l.receiver, bytes.Clone(encoded))
}

func newLargeNetwork(t testing.TB) rostertest.Network {
	return rostertest.NewNetwork(t, 1000, func(_ *roster.Parameters, members []roster.Member) { members[0].IsDirectory = true })
}

// signSecond returns the bitmap of a second, in which the member with that index is absent.
func signSecond(network rostertest.Network, second int) *availability.Bitmap {
	return signFindings(network, 0, availability.Findings{IssuedAt: at(second), Absent: []roster.Index{roster.Index(second)}})
}

func TestLinkCarriesEachBitmapOnceAndThenDeltas(t *testing.T) {
	network := newLargeNetwork(t)
	sender, receiver, forward := newTracker(network), newTracker(network), new(link)
	for second := 6; second <= 12; second += 2 {
		sender.Add(at(second), signSecond(network, second))
	}
	// A new link starts at the active bitmap, which is that of second 8.
	fullSize := len(signSecond(network, 12).Bytes())
	if sizes, err := forward.transfer(at(12), sender, receiver); err != nil || len(sizes) != 3 || sizes[0] != fullSize || slices.Max(sizes[1:]) > fullSize/2 {
		t.Fatalf("sent items of %v bytes, with %v; expected one of %d and two deltas", sizes, err, fullSize)
	}
	if !bytes.Equal(receiver.GetNewest(at(12)).Bytes(), signSecond(network, 12).Bytes()) || receiver.GetActive(at(12)).Serial() != 8 {
		t.Error("the receiver does not have the sender's bitmaps")
	}
	sender.Add(at(14), signSecond(network, 14))
	if sizes, _ := forward.transfer(at(14), sender, receiver); len(sizes) != 1 || receiver.TakeUnsent(at(14), new(availability.Stream)) == nil {
		t.Errorf("sent %d items; expected only the new bitmap, and the receiver to forward", len(sizes))
	}
}

// A bitmap that was not forwarded could be given to a single node, whose routes it would mark.
func TestSupersededBitmapIsStillForwarded(t *testing.T) {
	network := newLargeNetwork(t)
	trackers, links := []*availability.Tracker{newTracker(network), newTracker(network), newTracker(network)}, [2]link{}
	forward := func(now clock.Network) {
		for index := range links {
			if _, err := links[index].transfer(now, trackers[index], trackers[index+1]); err != nil {
				t.Fatal(err)
			}
		}
	}
	for _, second := range []int{6, 12} {
		trackers[0].Add(at(second), signSecond(network, second))
		forward(at(second))
	}
	trackers[0].Add(at(12.5), signSecond(network, 10))
	if forward(at(12.5)); trackers[2].GetActive(at(13)).Serial() != 10 {
		t.Errorf("the last node uses the bitmap %d; expected 10", trackers[2].GetActive(at(13)).Serial())
	}
}

func TestInvalidItemPausesAStreamAndKeepsItsBase(t *testing.T) {
	network := newLargeNetwork(t)
	sender, receiver, forward := newTracker(network), newTracker(network), new(link)
	sender.Add(at(10), signFindings(network, 1, availability.Findings{IssuedAt: at(10)}))
	if _, err := forward.transfer(at(10), sender, receiver); err == nil {
		t.Fatal("a bitmap of another signer was accepted")
	}
	for _, test := range []struct {
		second  int
		now     clock.Network
		isTaken bool
	}{{11, at(10.5), false}, {12, at(12), true}} {
		sender.Add(test.now, signSecond(network, test.second))
		if _, err := forward.transfer(test.now, sender, receiver); err != nil || (receiver.GetNewest(test.now) != nil) != test.isTaken {
			t.Errorf("bitmap %d gave %v; expected it to be taken: %t", test.second, err, test.isTaken)
		}
	}
}

func FuzzInstall(f *testing.F) {
	network := newLargeNetwork(f)
	sender, stream := newTracker(network), new(availability.Stream)
	sender.Add(at(12), signSecond(network, 10))
	sender.Add(at(12), signSecond(network, 12))
	base, delta := sender.TakeUnsent(at(12), stream), sender.TakeUnsent(at(12), stream)
	for _, seed := range [][]byte{delta, delta[:len(delta)-1], delta[:len(delta)-2], append(delta[:133:133], 0xff, 0x7f, 1), {0}, base, append([]byte{2}, make([]byte, 240)...)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		receiver, forward := newTracker(network), new(link)
		if err := forward.install(at(12), receiver, base); err != nil {
			t.Fatal(err)
		}
		err := forward.install(at(12), receiver, encoded)
		if newest := receiver.GetNewest(at(12)); newest == nil ||
			!bytes.Equal(newest.Bytes(), base) && (err != nil || !bytes.Equal(newest.Bytes(), sender.GetNewest(at(12)).Bytes())) {
			t.Errorf("installed what the directory did not sign: %v", err)
		}
	})
}

func TestReplayedBitmapsAreNeitherUsedNorForwarded(t *testing.T) {
	network := newLargeNetwork(t)
	sender, receiver := newTracker(network), newTracker(network)
	for _, second := range []int{1, 2, 50, 3, 49} {
		installBitmap(t, at(100), signSecond(network, second), sender)
	}
	if sizes, err := new(link).transfer(at(100), sender, receiver); err != nil || len(sizes) != 1 {
		t.Errorf("sent %d bitmaps, with %v; expected only the newest", len(sizes), err)
	}
	checkActive(t, at(100), 0, 50, sender, receiver)
}

func TestBitmapFarLargerThanTheRosterIsRejected(t *testing.T) {
	network := newNetwork(t)
	oversized := availability.SignBitmap(rostertest.NewNetwork(t, 2000, nil).Roster, network.Keys[0].Identity, availability.Findings{IssuedAt: at(10)})
	if err := new(link).install(at(10), newTracker(network), oversized.Bytes()); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("got %v; expected an error about the size", err)
	}
}

func TestBitmapIsKeptOnceTheClockOrTheRosterHasCaughtUp(t *testing.T) {
	network := newNetwork(t)
	withoutDirectory := rostertest.NewNetwork(t, 10, nil).Roster
	for name, behind := range map[string]struct {
		now     clock.Network
		members *roster.Roster
	}{"clock": {at(1), network.Roster}, "roster": {at(7), withoutDirectory}} {
		receiver, forward := newTracker(network), new(link)
		receiver.SetRoster(behind.members)
		_ = forward.install(behind.now, receiver, signBitmap(network, 0)) // Only an invalid signature is an error.
		receiver.SetRoster(network.Roster)
		if receiver.TakeUnsent(at(8), &forward.receiver); receiver.GetActive(at(10)) == nil {
			t.Errorf("a node whose %s was behind has no bitmap", name)
		}
	}
}
