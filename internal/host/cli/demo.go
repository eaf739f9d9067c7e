package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/devnet"
)

const (
	demoNodeCount = 12
	// demoTreesPerRound lets a whole channel leave its node in one round.
	demoTreesPerRound = 4
	demoTimeout       = 2 * time.Minute
)

// demoSender is one node's part in the demo.
type demoSender struct {
	index   int
	channel string
	tips    []string
	// isKilled: the node is killed as soon as its last tip is accepted.
	isKilled bool
}

var demoSenders = []demoSender{
	{index: 1, tips: []string{"The harbor inspection reports were signed before the inspections."}, isKilled: true},
	{index: 2, tips: []string{"The council votes on the land sale on Friday, in closed session."}},
	{index: 3, channel: "water-contract", tips: []string{
		"Part 1: the water contract had a single bidder.",
		"Part 2: the bidder was registered nine days before the tender.",
		"Part 3: its director chairs the tender committee.",
	}},
}

type demoCommand struct{}

// demo is one run on a ready cluster.
type demo struct {
	cluster   *devnet.Cluster
	startTime time.Time

	mutex        sync.Mutex
	acceptedTips map[string]string // by message ID
}

func (*demoCommand) Run() error {
	ctx, stop := newSignalContext()
	defer stop()
	directory, err := os.MkdirTemp("", "treecast-demo-")
	if err != nil {
		return err
	}
	err = runDemo(ctx, directory)
	if err != nil && ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	if removeErr := os.RemoveAll(directory); removeErr != nil {
		return errors.Join(err, removeErr)
	}
	fmt.Println("Stopped all nodes and removed their files.")
	return err
}

func runDemo(ctx context.Context, directory string) error {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	network, err := devnet.Generate(directory, devnet.Spec{
		NodeCount:  demoNodeCount,
		EditRoster: func(parameters *roster.Parameters, _ []roster.Member) { parameters.TreesPerRound = demoTreesPerRound },
	})
	if err != nil {
		return err
	}
	defer network.Close()
	cluster, err := newCluster(network)
	if err != nil {
		return err
	}
	defer cluster.StopAll()
	if err := startCluster(ctx, cluster); err != nil {
		return err
	}

	fanout := network.Roster.Parameters.Fanout
	fmt.Printf("\nEach tip crosses %d layers of relays, in place of a cover tree, and then spreads by gossip.\n", fanout.LayerCount())
	run := &demo{cluster: cluster, startTime: time.Now(), acceptedTips: map[string]string{}}
	senderErrors := make([]error, len(demoSenders))
	var senders sync.WaitGroup
	for index, sender := range demoSenders {
		senders.Go(func() { senderErrors[index] = run.sendTips(ctx, sender) })
	}
	senders.Wait()
	if err := errors.Join(senderErrors...); err != nil {
		return err
	}
	return run.showDeliveries(ctx)
}

// sendTips stores the tips in order, and then waits for their acceptance.
func (run *demo) sendTips(ctx context.Context, sender demoSender) error {
	nodeClient := run.cluster.Nodes[sender.index].Client
	var receipts []client.Receipt
	for _, tip := range sender.tips {
		receipt, err := nodeClient.StoreSubmission(ctx, client.Submission{Payload: []byte(tip), Channel: sender.channel})
		if err != nil {
			return fmt.Errorf("submit to node %d: %w", sender.index, err)
		}
		run.printEvent(sender.index, fmt.Sprintf("submits %q", tip))
		receipts = append(receipts, receipt)
	}
	for index, pending := range receipts {
		receipt, err := nodeClient.WaitUntilFinal(ctx, pending)
		if err != nil {
			return fmt.Errorf("wait for node %d: %w", sender.index, err)
		}
		if receipt.State != client.StateAccepted {
			return fmt.Errorf("broadcast %s of node %d is %s; expected accepted", receipt.ID, sender.index, receipt.State)
		}
		run.mutex.Lock()
		run.acceptedTips[receipt.ID] = sender.tips[index]
		run.mutex.Unlock()
	}
	if sender.isKilled {
		run.cluster.KillNode(sender.index)
		run.printEvent(sender.index, "reports acceptance, and is killed for good")
	} else {
		run.printEvent(sender.index, "reports acceptance")
	}
	return nil
}

func (run *demo) printEvent(index int, event string) {
	fmt.Printf("%5.1f s  node %d %s\n", time.Since(run.startTime).Seconds(), index, event)
}

// showDeliveries checks the log of every live node, and prints that of node 0.
func (run *demo) showDeliveries(ctx context.Context) error {
	liveCount := 0
	for _, node := range run.cluster.Nodes {
		if isKilledInDemo(node.Index) {
			continue
		}
		entries, err := node.WaitForMessages(ctx, len(run.acceptedTips))
		if err == nil {
			err = devnet.CheckDeliveries(entries, run.acceptedTips)
		}
		if err != nil {
			return fmt.Errorf("node %d: %w", node.Index, err)
		}
		if node.Index == 0 {
			fmt.Println("\nNode 0 delivered (channel tag, sequence, payload), with no sender address:")
			for _, entry := range entries {
				fmt.Printf("  %s\n", describeEntry(entry))
			}
		}
		liveCount++
	}
	fmt.Printf("\nAll %d live nodes delivered all %d tips once, intact and in channel order.\n", liveCount, len(run.acceptedTips))
	return nil
}

func isKilledInDemo(index int) bool {
	return slices.ContainsFunc(demoSenders, func(sender demoSender) bool { return sender.index == index && sender.isKilled })
}
