package node

import (
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/core/outbox"
	"treecast/internal/core/relay"
	"treecast/internal/core/schedule"
	"treecast/internal/core/sender"
	"treecast/internal/format/clock"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

func TestBurstThatHasBegunWaitsWhileTheRosterIsStale(t *testing.T) {
	network, now := rostertest.NewNetwork(t, 4, nil), clock.Local(500_000*time.Hour)
	headerCipher := onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion)
	node := New(Config{Roster: network.Roster, HeaderCipher: headerCipher, Log: memorylog.New(0), UploadMbitPerSecond: 20}, now)
	node.sender.SetConditions(sender.Conditions{BurstSize: 2, AdmissionProbability: 1})
	if _, err := node.sender.Submit(node.now.Network, outbox.Submission{Payload: []byte("tip")}); err != nil {
		t.Fatal(err)
	}
	node.TakeActions()
	node.HandleOutboxWritten(now, true)
	if node.takeContent(relay.Offer{ReleaseAt: now, Turn: 1}).Message == nil {
		t.Fatal("got cover; expected the first attempt")
	}

	next := rostertest.SignUpdate(t, network.Operator, network.Roster, nil)
	node.rosters.RecordCertificate(next.Certificate())
	if node.takeContent(relay.Offer{ReleaseAt: now, Turn: 2}).Message != nil {
		t.Error("got an attempt over the pools of a stale roster; expected cover")
	}
	if err := node.HandleRoster(now.Add(localActivationDelay), next, headerCipher); err != nil || node.takeContent(relay.Offer{ReleaseAt: now, Turn: 3}).Message == nil {
		t.Errorf("got %v or cover; expected the second attempt under the new roster", err)
	}
}

func TestNodeStartsNoEarlierThanAnActivationThatItsLogHasPassed(t *testing.T) {
	network, reachedTime, log := rostertest.NewNetwork(t, 4, nil), clock.Network(500_000*time.Hour), memorylog.New(0)
	active := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, members []roster.Member) []roster.Member {
		header.ActivationRound = schedule.NewTimetable(header.Parameters).GetRound(reachedTime.Add(-time.Hour))
		return members
	})
	log.SetProgress(&inbox.Progress{CompleteUntil: reachedTime}, true)
	log.Sync()
	config := Config{Roster: active, HeaderCipher: onion.NewHeaderCipher(active, network.Keys[0].Onion), Log: log, UploadMbitPerSecond: 20}
	if actual := New(config, clock.Local(reachedTime.Add(-24*time.Hour))).now.Network; actual != active.GetActivation() {
		t.Errorf("network time starts at %d; expected the activation at %d", actual, active.GetActivation())
	}
}
