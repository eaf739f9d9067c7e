package gossip

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/uplink"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
)

func TestCompleteLogGetsNoGap(t *testing.T) {
	n := newNetwork(t)
	n.assertLogs(n.peers[:1], missRemovedMessages(n, 2)...)
	n.assertTimeGaps(n.peers[:1], false)
}

// missHistory makes peer 0 miss count messages, which all but the last two peers then remove.
func (n *network) missHistory(count int) []*message.Message {
	history := n.signChain(count)
	n.cutOff(n.peers[0])
	n.run(time.Minute)
	n.release(n.peers[1], history...)
	n.run(time.Minute)
	for _, short := range n.peers[1 : len(n.peers)-2] {
		short.log.RetainLast(0)
	}
	return history
}

func TestClaimsAwaitALongDownload(t *testing.T) {
	n := newNetwork(t)
	history := n.missHistory(3 * wire.MaxListingCount)
	for _, server := range n.peers[4:] {
		server.Uplink = uplink.NewBudget(0.05)
	}
	n.start(0)
	n.peers[0].dialer.rotatedAt = n.now.Local
	if n.run(3 * witnessTimeout); n.peers[0].countLogged(history) == len(history) {
		t.Fatal("the download is too short for this test")
	}
	n.run(time.Minute)
	n.assertLogs(n.peers[:1], history...)
	n.assertTimeGaps(n.peers[:1], false)
}

// The last two peers supply all but one message, and two more hide that they have removed it.
func TestOneNeighborThatListsAMissingMessageGivesAGap(t *testing.T) {
	for name, editListing := range map[string]func(*wire.Frame){
		"honest":          nil,
		"earlier release": func(frame *wire.Frame) { frame.Listing = &wire.Listing{} },
		"silent":          func(frame *wire.Frame) { frame.Listing = nil },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			history := n.missHistory(wire.MaxListingCount + 10)
			for _, liar := range n.peers[2:] {
				liar.editFrame = func(frame *wire.Frame) {
					if index := slices.Index(frame.Bodies, history[len(history)-1]); index >= 0 {
						frame.Bodies[index] = nil
					}
					if frame.Listing != nil {
						frame.Listing.Keys = nil
					}
				}
			}
			n.peers[1].editFrame = func(frame *wire.Frame) {
				if frame.Listing != nil && editListing != nil {
					editListing(frame)
				}
			}
			n.start(0)
			n.run(time.Minute)
			n.assertTimeGaps(n.peers[:1], true)
		})
	}
}

func TestRemovalsOfDownloadedMessagesAddNoGaps(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	runWithRetention := func(duration time.Duration) {
		for range duration / time.Second {
			for range 20 {
				n.release(n.peers[1], n.signChain(1)...)
			}
			n.run(time.Second)
			for _, relay := range n.peers[1:] {
				if n.now.Local.Sub(0)/time.Second%8 == time.Duration(relay.Self)%8 {
					relay.log.RetainSince(n.now.Network.Add(-4 * time.Minute))
				}
			}
		}
	}
	n.cutOff(n.peers[0])
	runWithRetention(5 * time.Minute)
	for _, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.1)
	}
	n.start(0)
	runWithRetention(6 * time.Second)
	n.closeLinks(n.peers[0]) // new links state the present claims
	runWithRetention(time.Minute)
	if n.assertTimeGaps(n.peers[:1], true); n.countEvents(counter.GapRecorded) != 1 {
		t.Errorf("one absence gave %d gaps; expected 1", n.countEvents(counter.GapRecorded))
	}
}

func TestNodesThatReturnTogetherGiveEachOtherNoGap(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	returned := n.peers[:2]
	n.cutOff(returned[0])
	n.cutOff(returned[1])
	n.run(time.Minute)
	history := n.signChain(2)
	n.release(n.peers[8], history...)
	n.run(time.Minute)
	for _, short := range n.peers[2:8] {
		short.log.RetainLast(0)
	}
	n.start(0)
	n.start(1)
	n.run(witnessTimeout)
	for _, short := range n.peers[3:6] {
		n.cutOff(short)
	}
	n.closeLinks(n.peers[6])
	n.closeLinks(n.peers[7])
	for range 4 {
		n.closeLinks(returned[0]) // a new link must not restart the wait
		n.run(15 * time.Second)
	}
	n.assertLogs(returned, history...)
	n.assertTimeGaps(returned, false)
}

// Each joined relay claims the time of its own removal, and is undecided because the others do.
func TestRelaysThatJoinAndFillTheirLogsGiveEachOtherNoGap(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	joined, history := n.peers[:6], n.signChain(3)
	n.release(n.peers[8], history...)
	n.run(time.Minute)
	for _, relay := range joined {
		relay.log = memorylog.New(relay.log.Salt())
		n.start(relay.Self)
	}
	for range 90 * time.Second / sweepInterval {
		n.run(sweepInterval)
		for _, relay := range joined {
			relay.log.RetainLast(2)
		}
	}
	n.assertTimeGaps(joined, false)
}

func TestEndlessListingConfirmsItsClaim(t *testing.T) {
	n := newNetworkOfSize(t, 9)
	n.run(time.Minute)
	n.missRemovedMessage(1)
	n.peers[1].editFrame = func(frame *wire.Frame) {
		if page := frame.Listing; page != nil && page.Removal != nil {
			page.Keys, page.Removal = make([]message.Key, wire.MaxListingCount), &wire.RemovalReport{}
		}
		if frame.Range != nil {
			frame.Range.MissedUntil = n.now.Network
		}
	}
	n.run(70 * time.Second)
	n.assertTimeGaps(n.peers[:1], true)
}
