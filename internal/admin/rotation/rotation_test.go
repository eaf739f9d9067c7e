package rotation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"treecast/internal/admin/rotation"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

// X25519 ignores some bits of the first and last byte, so the keys differ in the second.
var first, second, third = keys.OnionPrivate{1: 1}, keys.OnionPrivate{1: 2}, keys.OnionPrivate{1: 3}

func TestKeyringFollowsOnlyNewerRosters(t *testing.T) {
	offering := rotation.NewKeyring(first).Follow(100, 5, first.Public())
	offering.Next = second
	if offering.Current != first || offering.ListedAt != 100 {
		t.Fatalf("a new member's keyring is %+v", offering)
	}
	for name, test := range map[string]struct {
		serial   uint64
		listed   keys.OnionPrivate
		expected rotation.Keyring
	}{
		"an update that keeps the key":           {6, first, offering},
		"the offered key":                        {6, second, rotation.Keyring{Listed: second.Public(), ListedSerial: 6, ListedAt: 200, Current: second}},
		"an old roster after a loss of data":     {1, third, offering},
		"an unknown key after a restored backup": {9, third, rotation.Keyring{Listed: third.Public(), ListedSerial: 9, ListedAt: 200}},
	} {
		if actual := offering.Follow(200, test.serial, test.listed.Public()); actual != test.expected {
			t.Errorf("%s: the keyring is %+v; expected %+v", name, actual, test.expected)
		}
	}
	if offering.FindPrivate(second.Public()) != second || offering.FindPrivate(third.Public()) != (keys.OnionPrivate{}) {
		t.Error("FindPrivate lacks the offered key, or returns an unknown one")
	}
}

func TestRotationsAreSpreadOverTheSecondHalfOfTheLifetime(t *testing.T) {
	const lifetime, relayCount = 24 * time.Hour, 1200
	var countByHour [25]int
	for _, private := range rostertest.NewNetwork(t, relayCount, nil).Keys {
		keyring, hour := rotation.NewKeyring(private.Onion), 0
		for !keyring.IsDue(clock.Network(time.Duration(hour)*time.Hour), lifetime) {
			hour++
		}
		countByHour[hour]++
	}
	if slices.Max(countByHour[:12]) > 0 || slices.Max(countByHour[:]) > relayCount/8 {
		t.Errorf("the relays that become due in each hour are %v", countByHour)
	}
	if !(rotation.Keyring{}).IsDue(0, lifetime) || !rotation.NewKeyring(first).Follow(clock.Network(1000*lifetime), 1, first.Public()).IsDue(0, lifetime) {
		t.Error("a missing key, or one that was listed under a wrong clock, is not due")
	}
}

func TestQueueRefusesOffersThatDoNotReplaceARelaysListedKey(t *testing.T) {
	const nonRelay, revoked, rekeyed = 5, 6, 1
	newest := rostertest.NewNetwork(t, 7, func(_ *roster.Parameters, members []roster.Member) {
		members[nonRelay].IsRelay, members[revoked].IsRevoked = false, true
	}).Roster
	var queue rotation.Queue
	for member, listed := range map[roster.Index]keys.OnionPublic{
		0: first.Public(), nonRelay: newest.Member(nonRelay).Keys.Onion, revoked: newest.Member(revoked).Keys.Onion, 7: {},
	} {
		if err := queue.Add(newest, member, rotation.Offer{Listed: listed, Next: second.Public()}); !errors.Is(err, rotation.ErrOutdatedOffer) {
			t.Errorf("the offer of member %d returned %v", member, err)
		}
	}
	if err := queue.Add(newest, 0, rotation.Offer{Listed: first.Public(), Next: newest.Member(0).Keys.Onion}); err != nil || queue.TakeBatch(newest, time.Now()) != nil {
		t.Errorf("the repeat of an applied offer returned %v, or an offer is queued", err)
	}
	if err := queue.Add(newest, rekeyed, rotation.Offer{Listed: newest.Member(rekeyed).Keys.Onion, Next: second.Public()}); err != nil {
		t.Fatal(err)
	}
	if key := third.Public(); queue.TakeBatch(newest, time.Now()).Apply(rekeyed, &key) || key != third.Public() {
		t.Error("an offer replaced a key that had changed since")
	}
}

func TestQueueBoundsABatchAndServesTheOldestFirst(t *testing.T) {
	const relayCount, batchLimit = 600, 512
	newest := rostertest.NewNetwork(t, relayCount, nil).Roster
	var queue rotation.Queue
	// The repeats come in the opposite order, and replace the offered key.
	for step := range roster.Index(2 * relayCount) {
		member, next := step, first
		if step >= relayCount {
			member, next = 2*relayCount-1-step, second
		}
		if err := queue.Add(newest, member, rotation.Offer{Listed: newest.Member(member).Keys.Onion, Next: next.Public(), IsKeyMissing: member == relayCount-1}); err != nil {
			t.Fatal(err)
		}
	}
	now, key := time.Now(), newest.Member(batchLimit-1).Keys.Onion
	if batch := queue.TakeBatch(newest, now); len(batch) != batchLimit+1 || !batch[relayCount-1].IsKeyMissing || !batch.Apply(batchLimit-1, &key) || key != second.Public() {
		t.Errorf("the first batch has %d offers; expected the %d oldest and the one for a missing key", len(batch), batchLimit)
	}
	if batch := queue.TakeBatch(newest, now.Add(59*time.Minute)); batch != nil {
		t.Errorf("%d offers were taken within the update interval", len(batch))
	}
	if batch := queue.TakeBatch(newest, now.Add(time.Hour)); len(batch) != relayCount-batchLimit-1 {
		t.Errorf("the second batch has %d offers", len(batch))
	}
}
