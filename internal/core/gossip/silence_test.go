package gossip

import (
	"slices"
	"testing"
	"time"
	"treecast/internal/format/roster"
)

// Each colluder holds its frames and sends them together, in turn with the others.
func TestAlternatingSilencesDelayEvidenceOnlyOnce(t *testing.T) {
	const period = silenceNoticeDelay + 2*sweepInterval
	for _, colluderCount := range []int{2, 3} {
		n := newNetworkOfSize(t, 9)
		target, held := n.peers[0], make([][]delivery, colluderCount)
		n.run(5 * time.Second)
		target.dialer.rotatedAt = n.now.Local
		releasedAt := n.now.Local
		for elapsed := time.Duration(0); elapsed < 100*time.Second; elapsed += stepDuration {
			for index := range held {
				id := target.findOutboundLink(n.peers[1+index].Self).id
				n.inFlight = slices.DeleteFunc(n.inFlight, func(sent delivery) bool {
					isHeld := sent.Link == id && sent.to == target
					if isHeld {
						held[index] = append(held[index], sent)
					}
					return isHeld
				})
				if elapsed%period == period*time.Duration(index)/time.Duration(colluderCount) {
					n.inFlight, held[index] = append(n.inFlight, held[index]...), nil
				}
			}
			if n.run(stepDuration); target.hasSpreadAll() {
				releasedAt = n.now.Local
				n.release(target, n.signChain(1)...)
			} else if delay := n.now.Local.Sub(releasedAt); delay > 6*time.Second {
				t.Fatalf("%d colluders have delayed the evidence by %v", colluderCount, delay)
			}
		}
	}
}

func TestSilenceDoesNotAddToLateAcknowledgements(t *testing.T) {
	n := newResamplingNetwork(t)
	target := n.peers[0]
	n.run(5 * time.Second)
	var colluders []*peer
	for _, neighbor := range target.links {
		if neighbor.isUniform && len(colluders) < 4 {
			colluders = append(colluders, n.peers[neighbor.peer])
			n.peers[neighbor.peer].isDiskStalled = true
		}
	}
	n.release(target, n.signChain(1)...)
	if n.run(3 * time.Second); target.hasSpreadAll() {
		t.Fatal("the colluders have not delayed the evidence")
	}
	for _, colluder := range colluders {
		colluder.isDiskStalled = false
	}
	colluders[0].tcpSide = 1
	if n.run(2 * time.Second); !target.hasSpreadAll() {
		t.Error("late evidence awaits a silent link")
	}
}

// isolateWithNeighbors silences the links that lead from sender and its outbound neighbors to the other peers.
func (n *network) isolateWithNeighbors(sender *peer) {
	sender.tcpSide = 1
	for _, neighbor := range sender.links {
		if neighbor.isUniform {
			n.peers[neighbor.peer].tcpSide = 1
		}
	}
}

func TestMinorityWithAllLinksOnItsSideLosesItsEvidenceBeforeTheFirstCheck(t *testing.T) {
	n := newNetworkOfSize(t, 30)
	n.run(5 * time.Second)
	n.isolateWithNeighbors(n.peers[0])
	if n.run(roster.ToDuration(n.members.Parameters.AcceptDelayMs)); !n.peers[0].IsEvidenceStale() {
		t.Error("a message that was released at the cut could be accepted")
	}
}
