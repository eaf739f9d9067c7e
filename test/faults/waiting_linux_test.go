package faults

import (
	"slices"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/testutil/networktest"
	"treecast/internal/testutil/scripted"
)

// bufferCapacity is the number of tips without a token that can await their listing in a node's memory.
const bufferCapacity = 4096

// P3: a successor is delivered only by its position. Whatever waits with it, that is within 30 s of the directories' return.
func TestSuccessorsAwaitTheDirectories(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "ChannelWasIdleFor72Hours", Spec: Spec{Relays: 6, Directories: 1}, Run: func(_ *Network, nodes Group) {
			nodes[1].Broadcast(feed)
			nodes.RestartAt(72 * hour)
			nodes[1].Broadcast(unlimited)
			stopDirectories(nodes[:1], nodes[1])
			checkDeliveryOnReturn(nodes[:1], nodes[1:], append(nodes[1].StoreMany(3, feed), nodes[1].Store(unlimited)))
		}},
		{Name: "FeedsFillTheBufferOfADeskWithAGap", Spec: Spec{Relays: 8, Directories: 1, History: 30 * second}, Run: func(network *Network, nodes Group) {
			nodes[7].Stop()
			nodes[:7].WaitForRemoval(nodes[1].Broadcast(feed))
			nodes[7].Start()
			nodes[7].WaitForGap()
			nodes[6].Broadcast(unlimited)
			stopDirectories(nodes[:1], nodes[1])
			stoppedAt := time.Now()
			nodes[1:6].StartLoad(100, feed)
			const firstTipCount = 4 // Those of the new feeds are pooled, but not buffered.
			network.WaitUntil(3*minute, "the buffer is full", func() bool { return countPooled(nodes[7]) >= bufferCapacity+firstTipCount })
			network.StopLoads()
			checkBusy(nodes[6], unlimited)
			checkDeliveryOnReturn(nodes[:1], nodes[1:], slices.DeleteFunc(network.ListTips(stoppedAt).SelectStored(), isFirstTip))
		}},
		{Name: "OrphansFillEveryBuffer", Spec: Spec{Relays: 12}, Run: func(network *Network, nodes Group) {
			sender, readers, member := nodes[5], nodes[2:11], replaceWithScripts(nodes[11:])[0]
			sender.Broadcast(anonymous)
			sender.Broadcast(feed)
			stopDirectories(nodes[:2], sender)
			waiting := Tips{sender.Store(anonymous), sender.Store(feed)}
			network.WaitUntil(deliveryTimeout, "two tips are pooled", func() bool { return countPooled(nodes[6]) == 2 })
			// The next tip is stored while there is room, and can leave only once there is none.
			dropCells(sender)
			waiting = append(waiting, sender.Store(anonymous))
			offerOrphans(member, nodes[6], bufferCapacity+100)
			readers.ForEach(func(reader *Node) {
				network.WaitUntil(minute, "the buffer is full", func() bool { return countPooled(reader) >= bufferCapacity })
			})
			network.Heal()
			checkBusy(sender, feed)
			checkDeliveryOnReturn(nodes[:2], readers, waiting)
		}},
	})
}

// offerOrphans offers 200 a second on each link, until count have been offered. A member repeats a step at most once per tick, so each step has 20.
func offerOrphans(member *Member, target *Node, count int) {
	waitForLinks(member, Group{target}, func(*scripted.Link) {})
	member.Call(func() {
		member.Repeat(second/10, func() bool {
			for _, link := range listLinks(member, Group{target}) {
				for range min(20, count) {
					link.Announce(Offer{Body: member.SignOrphan(scripted.GenerateKey())})
					count--
				}
			}
			return count > 0
		})
	})
}

func isFirstTip(tip *Tip) bool { return tip.GetReceipt().Sequence == 1 }

func countPooled(node *Node) int { return node.GetStatus().Chain.PooledCount }

func stopDirectories(directories Group, observer *Node) {
	directories.Stop()
	observer.WaitForWarning(deliveryTimeout, "no_checkpoints")
}

func checkBusy(sender *Node, submission client.Submission) {
	time.Sleep(second) // The tips that have filled the other buffers reach the sender.
	tip := sender.Submit(submission)
	sender.Network.Check(tip.GetReceipt().State == networktest.StateRefused, "%s has stored a successor with a full buffer", sender.Name)
}

func checkUndelivered(readers Group, tips ...*Tip) {
	readers.ForEach(func(reader *Node) {
		deliveredCount := len(tips) - reader.CountMissing(tips...)
		reader.Network.Check(deliveredCount == 0, "%s has delivered %d successors without their listing", reader.Name, deliveredCount)
	})
}

// checkDeliveryOnReturn requires that a single tip overtakes the waiting ones, and that those arrive once directories are started.
func checkDeliveryOnReturn(directories, readers Group, waiting Tips) {
	network := readers[0].Network
	readers.WaitForTips(deliveryTimeout, readers[0].Store(single))
	network.CheckPending(15*second, waiting...)
	checkUndelivered(readers, waiting...)
	directories.Launch()
	launchedAt := time.Now()
	readers.WaitForTips(deliveryTimeout, waiting...)
	network.Logf("%d tips were delivered %.1f s after the directories' start", len(waiting), time.Since(launchedAt).Seconds())
	network.WaitUntilBacklogAccepted(deliveryTimeout-time.Since(launchedAt), waiting...)
}
