package faults

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/networktest"
)

type (
	Scenario = networktest.Scenario
	Spec     = networktest.Spec
	Network  = networktest.Network
	Group    = networktest.Group
	Node     = networktest.Node
	Tip      = networktest.Tip
	Tips     = networktest.Tips
)

const (
	second, minute, hour          = time.Second, time.Minute, time.Hour
	deliveryTimeout, setupTimeout = networktest.DeliveryTimeout, networktest.SetupTimeout
	tcp, udp                      = networktest.TCP, networktest.UDP

	failingReads = "pread64:error=EIO"
	hangingSyncs = "fsync,fdatasync:delay_enter=600s"
	segmentFiles = "inbox/*.segment"
	keyFiles     = "inbox/*.keys"
)

// The kinds of submission. The harness makes each payload unique.
var (
	single    = client.Submission{}
	anonymous = client.Submission{Channel: "secret-story"}
	unlimited = client.Submission{Channel: "series", IsUnlimited: true}
	feed      = client.Submission{Channel: "feed", IsPublic: true}
	largeFeed = client.Submission{Channel: "feed", IsPublic: true, Payload: make([]byte, client.MaxPayloadSize)}
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"treecast": networktest.RunTreecast})
}

func enableRenewal(parameters *roster.Parameters) { parameters.RenewableMessages = 1 }

// selectChannel returns submission for the channel with that index.
func selectChannel(submission client.Submission, index int) client.Submission {
	submission.Channel = fmt.Sprint(submission.Channel, "-", index)
	return submission
}

// broadcastInChannels sends one tip in each of channelCount channels per sender, at totalRate per second.
func broadcastInChannels(senders Group, channelCount, totalRate int, submission client.Submission) (tips Tips) {
	var mutex sync.Mutex
	senders.ForEach(func(sender *Node) {
		ticks := time.Tick(time.Duration(len(senders)) * second / time.Duration(totalRate))
		for index := range channelCount {
			<-ticks
			tip := sender.Store(selectChannel(submission, index))
			mutex.Lock()
			tips = append(tips, tip)
			mutex.Unlock()
		}
	})
	senders[0].Network.WaitUntilAccepted(minute, tips...)
	return tips
}

// dropCells drops the large datagrams of sender until Heal. Its probes and its gossip pass.
func dropCells(sender *Node) {
	sender.FilterDatagrams("udp length > 900 drop")
}

// storeUnsent stores count tips that cannot leave sender, and stops it.
func storeUnsent(sender *Node, count int, submission client.Submission) Tips {
	sender.Network.CutOff(sender)
	defer sender.Network.Heal()
	defer sender.Stop()
	return storeBurst(sender, count, submission)
}

// storeBurst stores count tips with concurrent requests.
func storeBurst(sender *Node, count int, submission client.Submission) Tips {
	return repeatConcurrently(count, func() *Tip { return sender.Store(submission) })
}

func repeatConcurrently(count int, submit func() *Tip) Tips {
	var requests sync.WaitGroup
	tips := make(Tips, count)
	for index := range tips {
		requests.Go(func() { tips[index] = submit() })
	}
	requests.Wait()
	return tips
}
