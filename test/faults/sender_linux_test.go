package faults

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/networktest"
)

// P3: a restored desk signs no sequence twice. It continues its channel, or says that the channel has ended.
func TestRestoredSenderForksNoChannel(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "PendingTipRestoredAfterAGap", Spec: Spec{Relays: 6, History: 30 * second}, Run: restoreTwoBackups((*Node).BackUpDisk)},
		{Name: "MachineSnapshotRestoredAfterAGap", Spec: Spec{Relays: 6, History: 30 * second}, Run: restoreTwoBackups(snapshotMachine)},
		{Name: "OldOutboxAndDamagedRecord", Spec: Spec{Relays: 6}, Run: func(network *Network, nodes Group) {
			sender := nodes[5]
			sender.Broadcast(anonymous)
			outbox, err := os.ReadFile(sender.FindFiles("outbox")[0])
			network.CheckNoError(err)
			latest := sender.Broadcast(anonymous)
			sender.WaitForTips(deliveryTimeout, latest, nodes[1].Broadcast(single))
			sender.Stop()
			editFile(network, sender.FindFiles(segmentFiles)[0], func(content []byte) { content[bytes.Index(content, latest.GetPayload())] = 0 })
			network.CheckNoError(os.WriteFile(sender.FindFiles("outbox")[0], outbox, 0o600))
			sender.Start()
			continueChannel(sender, anonymous)
		}},
		{Name: "RestoredAfterGrowthTo1000Members", Spec: largeNetwork, IsLong: true, Run: func(network *Network, nodes Group) {
			for _, isSmall := range []bool{true, false} {
				setSmall(network, isSmall)
			}
			nodes[10:20].ForEach(func(sender *Node) {
				sender.Broadcast(anonymous)
				restore := sender.BackUpDisk()
				sender.Store(anonymous)
				time.Sleep(8 * second)
				sender.Kill()
				restore()
				sender.Start()
				continueChannel(sender, anonymous)
			})
		}},
	})
}

func continueChannel(sender *Node, submission client.Submission) {
	if tip := sender.SubmitUntilAnswered(2*minute, submission); client.GetErrorCode(tip.Err) != client.CodeChannelExhausted {
		sender.Network.WaitUntilAccepted(minute, tip)
	}
}

// snapshotMachine is BackUpDisk with the nonce file, by which a node would notice the restoration.
func snapshotMachine(node *Node) (restore func()) {
	restoreDisk, path := node.BackUpDisk(), node.Config.KeyFile+".nonce"
	nonce, err := os.ReadFile(path)
	node.Network.CheckNoError(err)
	return func() {
		restoreDisk()
		node.Network.CheckNoError(os.WriteFile(path, nonce, 0o600))
	}
}

// The second backup has an unsent sequence 2, which the desk uses again after the restoration of the first.
func restoreTwoBackups(backUp func(*Node) func()) func(*Network, Group) {
	return func(_ *Network, nodes Group) {
		sender := nodes[5]
		sender.MayHaveGaps = true
		sender.Broadcast(unlimited)
		sender.Stop()
		restoreFirst := backUp(sender)
		sender.Start()
		storeUnsent(sender, 1, unlimited)
		restoreSecond := backUp(sender)
		restoreFirst()
		sender.Start()
		continueChannel(sender, unlimited)
		continueChannel(sender, unlimited)
		sender.Stop()
		time.Sleep(36 * second)
		restoreSecond()
		sender.Start()
		sender.WaitForStatus("no tip is pending", func(status client.Status) bool { return status.PendingCount == 0 })
		nodes[1].Broadcast(single)
	}
}

// largeNetwork has the rules of 1,000 members.
var largeNetwork = Spec{Relays: 38, IdleMembers: 962}

// setSmall revokes idle members of largeNetwork until it is too small to hide a sender, or admits them again.
func setSmall(network *Network, isSmall bool) {
	network.PublishRoster(func(_ *roster.Parameters, members []roster.Member) {
		for index := roster.MinAnonymousMemberCount - 1; index < len(members); index++ {
			members[index].IsRevoked = isSmall
		}
	})
}

// A channel ends only for a cause.
func TestChannelOutlastsARestart(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "OpenedAfterAGap", Spec: Spec{Relays: 6, History: 30 * second}, Run: func(_ *Network, nodes Group) {
			nodes[5].Broadcast(unlimited)
			nodes[5].Stop()
			nodes[:5].WaitForRemoval(nodes[1].Broadcast(single))
			nodes[5].Launch()
			nodes[5].WaitForAPI()
			nodes[5].Store(anonymous)
			nodes[5].WaitForGap()
			nodes[5].Restart()
			nodes[5].Store(anonymous)
		}},
		{Name: "SubmittedDuringTheStart", Spec: Spec{Relays: 6}, Run: func(network *Network, nodes Group) {
			nodes[5].Broadcast(anonymous)
			nodes[5].Stop()
			nodes[5].Launch()
			nodes[5].WaitForAPI()
			network.WaitUntilAccepted(minute, nodes[5].Submit(single), nodes[5].Submit(anonymous))
		}},
		{Name: "Among1000Members", Spec: largeNetwork, IsLong: true, Run: restartInLargeNetwork},
	})
}

func restartInLargeNetwork(network *Network, nodes Group) {
	restart := func(signal syscall.Signal, downtime time.Duration) func(*Node) {
		return func(sender *Node) {
			sender.Broadcast(anonymous)
			time.Sleep(9 * second)
			sender.Terminate(signal)
			time.Sleep(downtime)
			sender.Start()
			sender.Store(selectChannel(anonymous, 1))
			sender.Store(anonymous)
			time.Sleep(24 * second)
			sender.Store(selectChannel(anonymous, 1))
		}
	}
	nodes[10:18].ForEach(restart(syscall.SIGTERM, 0))
	nodes[18:30].ForEach(restart(syscall.SIGKILL, 2*second))
	// Below 250 members, not even a long outage is charged.
	setSmall(network, true)
	nodes[30:38].ForEach(restart(syscall.SIGTERM, 30*second))
}

func TestCompleteRequestIsBroadcast(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{{Name: "ConnectionClosedAmong1000Members", Spec: Spec{Relays: 13, IdleMembers: 1000},
		Run: func(network *Network, nodes Group) {
			const tipCount = 8
			network.AllowMessages(func(entry client.Entry) bool {
				return len(entry.Payload) == 1 && entry.Payload[0]-'0' < tipCount
			})
			nodes[8].Broadcast(single)
			for index := range tipCount {
				connection, err := net.Dial("tcp", nodes[8].Config.APIAddress.String())
				network.CheckNoError(err)
				fmt.Fprintf(connection, "POST /v1/broadcasts HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: 1\r\n\r\n%d", nodes[8].Config.APIToken, index)
				time.Sleep(50 * time.Millisecond)
				network.CheckNoError(connection.Close())
				time.Sleep(630 * time.Millisecond)
			}
			network.WaitUntil(2*minute, "all tips are delivered", func() bool { return len(nodes[5].ReadMessages()) == 1+tipCount })
		}}})
}
