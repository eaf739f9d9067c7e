package faults

import (
	"encoding/hex"
	"os"
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/testutil/networktest"
)

const (
	firstRelease, secondRelease = "af2084a", "5e65a64"
	// completionDelay after its first start, an earlier release has recorded its log as complete. An upgrade before that gives a gap.
	completionDelay = 45 * second
)

func TestPromisesHoldThroughAFaultyUpgrade(t *testing.T) {
	spec := Spec{Relays: 6, HasOperator: true, Release: secondRelease}
	networktest.RunScenarios(t, []Scenario{
		{Name: "NineRelaysJoinBeforeTheOthersUpgrade", Spec: Spec{Relays: 4, HasOperator: true, Release: firstRelease}, IsLong: true,
			Run: func(network *Network, nodes Group) {
				time.Sleep(completionDelay)
				network.Program = networktest.PresentProgram
				network.Operator.Upgrade()
				network.GetHealth()
				newRelays := network.LaunchDesks(9, 0)
				network.CheckNever(80*second, "a new relay is ready without the old ones", func() bool { return newRelays[0].GetStatus().IsReady })
				nodes[0].Run("send", "tip of the earlier release")
				upgradeNetwork(network, nodes)
				newRelays.WaitUntilReady(2 * minute)
				newRelays[0].Broadcast(single)
				network.Nodes.ForEach(func(desk *Node) {
					network.WaitUntil(deliveryTimeout, desk.Name+" has both tips", func() bool { return len(desk.ReadMessages()) == 2 })
				})
			}},
		{Name: "NineRelaysJoinAMinorityAfterTheUpgrade", Spec: spec, IsLong: true, Run: func(network *Network, nodes Group) {
			time.Sleep(completionDelay)
			upgradeNetwork(network, nodes)
			newRelays := joinStoppedRelays(network, 9)
			network.CutOff(network.Operator, nodes[5])
			time.Sleep(20 * second)
			newRelays.Launch()
			time.Sleep(25 * second)
			checkNothingIsAccepted(network, newRelays)
			nodes[0].Broadcast(single)
			network.Heal()
		}},
		{Name: "OperatorUpgradesFirstUnderPermanentTokens", Spec: spec, IsLong: true, Run: func(network *Network, nodes Group) {
			network.RunOperator("set", "token_threshold_percent=0")
			time.Sleep(completionDelay)
			network.Program = networktest.PresentProgram
			network.Operator.Upgrade()
			nodes[4].Run("send", "tip of the earlier release")
			upgradeNetwork(network, nodes)
			all := append(Group{network.Operator}, nodes...)
			nodes.AllowNeedlessGaps()
			all.ForEach(func(desk *Node) {
				network.WaitUntil(2*minute, desk.Name+" has the tip", func() bool { return len(desk.ReadMessages()) == 1 })
			})
		}},
		{Name: "FullDiskWith400Records", Spec: spec, Run: upgradeOnFullDisk(400, 0)},
		{Name: "FullDiskWith12PendingTips", Spec: spec, Run: upgradeOnFullDisk(0, 12)},
		{Name: "DeskIsRestoredToBeforeTheUpgrade", Spec: spec, Run: func(network *Network, nodes Group) {
			sender, reader, others := nodes[4], nodes[5], append(Group{network.Operator}, nodes[:4]...)
			sender.Run("send", "--public", "--channel", feed.Channel, "tip of the earlier release")
			time.Sleep(completionDelay)
			sender.Stop()
			restore := sender.BackUpDisk()
			upgradeNetwork(network, nodes)
			network.WaitUntil(minute, "the channels are checked", func() bool { return !sender.HasWarning("checking_channels") })
			others.Pause()
			lost := sender.Store(feed)
			time.Sleep(3 * second)
			append(others, sender, reader).Kill()
			restore()
			network.CheckNoError(os.Remove(sender.Config.KeyFile + ".nonce"))
			append(others, sender).Start()
			next := sender.SubmitUntilAnswered(2*minute, feed)
			network.Check(next.GetReceipt().Sequence != lost.GetReceipt().Sequence, "the sender has used sequence %d twice", lost.GetReceipt().Sequence)
			reader.Start()
		}},
	})
}

// upgradeNetwork follows the steps of CHANGELOG.md.
func upgradeNetwork(network *Network, relays Group) {
	network.Helper()
	network.Program = networktest.PresentProgram
	all := append(Group{network.Operator}, relays...)
	all.Filter(func(node *Node) bool { return node.Program != network.Program }).ForEach((*Node).Upgrade)
	network.Operator.WaitForOutput("Published epoch", "operator", "directories", "appoint", "directory", relays[0].Name, relays[1].Name, relays[2].Name)
	network.WaitForNewestRoster(relays...)
}

func upgradeOnFullDisk(acceptedCount, pendingCount int) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		sender := nodes[5]
		sender.LimitDisk(4)
		if acceptedCount > 0 {
			acceptUnreported(sender, acceptedCount, feed)
		}
		receipt := acceptUnreported(sender, 1, anonymous)
		pending := sender.StoreMany(pendingCount, client.Submission{Payload: make([]byte, 4000)})
		sender.KeepDiskFull()
		sender.Terminate(syscall.SIGTERM)
		sender.Upgrade()
		network.WaitUntil(30*second, "the tip is reported as accepted", func() bool {
			latest, _ := sender.Client.GetReceipt(network.Context(), receipt.ID)
			return latest.State == client.StateAccepted
		})
		time.Sleep(10 * second)
		_, err := sender.Client.CloseChannel(network.Context(), anonymous.Channel)
		network.CheckNoError(err)
		sender.Terminate(syscall.SIGTERM)
		for _, tip := range pending {
			network.Check(isInOutbox(sender, hex.EncodeToString(tip.GetPayload())), "the outbox has lost a pending tip")
		}
		for _, secret := range []string{receipt.ID, hex.EncodeToString([]byte(anonymous.Channel))} {
			network.Check(!isInOutbox(sender, secret), "the outbox still has %s", secret)
		}
	}
}
