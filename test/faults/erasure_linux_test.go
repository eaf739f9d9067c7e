package faults

import (
	"bytes"
	"encoding/hex"
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/testutil/networktest"
)

// A desk on a full disk still erases its accepted tips and its closed channels.
func TestFullDiskKeepsNoTraceOfASender(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "ClosureAfterRestarts", Spec: Spec{Relays: 6}, Run: closeAfterRestarts(1, anonymous)},
		{Name: "ClosureOfALongFeedAfterRestarts", Spec: Spec{Relays: 6}, Run: closeAfterRestarts(200, feed)},
		{Name: "ClosureWith256PendingTips", Spec: Spec{Relays: 7}, Run: func(network *Network, nodes Group) {
			sender, submission := nodes[6], client.Submission{Channel: "wire-feed", IsPublic: true, Payload: make([]byte, 500)}
			sender.LimitDisk(4)
			nodes[:2].Stop() // Without a quorum of directories, the tips stay pending.
			sender.StoreMany(256, submission)
			sender.KeepDiskFull()
			sender.Terminate(syscall.SIGTERM)
			sender.Launch()
			sender.WaitForAPI()
			time.Sleep(5 * second)
			_, err := sender.Client.CloseChannel(network.Context(), submission.Channel)
			network.CheckNoError(err)
			sender.Terminate(syscall.SIGTERM)
			network.Check(!isInOutbox(sender, hex.EncodeToString([]byte(submission.Channel))), "the outbox still has the channel's name")
			nodes[:2].Start()
		}},
		{Name: "PaddingNeedsAFurtherBlock", Spec: Spec{Relays: 6}, Run: func(network *Network, nodes Group) {
			nodes[5].LimitDisk(32)
			nodes[5].BroadcastMany(128, feed)
			time.Sleep(10 * second)
			receipt := nodes[5].Broadcast(single).GetReceipt()
			nodes[5].FillDisk(0)
			network.WaitUntil(20*second, "the ID is erased", func() bool { return !isInOutbox(nodes[5], receipt.ID) })
			nodes[5].Kill()
		}},
		{Name: "FeedIsRefusedMeanwhile", Spec: Spec{Relays: 6}, IsLong: true, Run: func(network *Network, nodes Group) {
			nodes[5].LimitDisk(32)
			receipt := acceptUnreported(nodes[5], 1, single)
			nodes[5].Inject("fsync,fdatasync:delay_enter=5ms")
			nodes[5].KeepDiskFull()
			nodes[5:].StartLoad(4, largeFeed)
			network.WaitUntil(135*second, "the ID is erased", func() bool { return !isInOutbox(nodes[5], receipt.ID) })
			nodes[5].Kill()
		}},
	})
}

// acceptUnreported returns the last of count tips that are accepted without any client seeing that.
func acceptUnreported(sender *Node, count int, submission client.Submission) (receipt client.Receipt) {
	submission.Payload = []byte("tip")
	sender.Network.AllowPayloads("tip")
	for range count {
		sender.Network.WaitUntil(setupTimeout, "a tip is stored", func() bool {
			receipt, _ = sender.Client.Submit(sender.Network.Context(), submission, 0)
			return receipt.ID != ""
		})
	}
	sender.WaitForStatus("no tip is pending", func(status client.Status) bool { return status.PendingCount == 0 })
	sender.Network.Check(isInOutbox(sender, receipt.ID), "the outbox lacks the ID of an unreported tip")
	return receipt
}

func isInOutbox(sender *Node, hexadecimal string) bool {
	secret, err := hex.DecodeString(hexadecimal)
	sender.Network.CheckNoError(err)
	return bytes.Contains(sender.ReadOutboxContent(), secret)
}

func closeAfterRestarts(count int, submission client.Submission) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		sender := nodes[5]
		sender.LimitDisk(32)
		receipt := acceptUnreported(sender, count, submission)
		sender.KeepDiskFull()
		for range 3 {
			sender.Terminate(syscall.SIGTERM) // It exits with 1, because it cannot write its manifest.
			sender.Launch()
			sender.WaitForAPI()
		}
		_, err := sender.Client.CloseChannel(network.Context(), submission.Channel)
		network.CheckNoError(err)
		sender.Terminate(syscall.SIGTERM)
		for _, secret := range []string{receipt.ID, receipt.Tag, hex.EncodeToString([]byte(submission.Channel))} {
			network.Check(!isInOutbox(sender, secret), "the outbox still has %s", secret)
		}
	}
}
