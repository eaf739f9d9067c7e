package cost

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/host/wait"
)

const (
	// minPoolSize keeps the batches of a few dozen nodes near those of a large network.
	minPoolSize = 4
	// maxRosterRate is the largest max_broadcast_rate of a roster.
	maxRosterRate = 10_000
	startTimeout  = 2 * time.Minute
	drainTimeout  = 30 * time.Second
)

// Options describe a run.
type Options struct {
	Load
	// Executable calls RunNode for the arguments "node --config FILE".
	Executable string
	// Directory receives the nodes' data.
	Directory      string
	RetentionBytes int64
	// UploadMbitsPerSecond is 0 for a node's default.
	UploadMbitsPerSecond float64
	Progress             io.Writer
}

// Run returns an error unless every honest node has delivered every tip correctly. It needs Linux.
func Run(parent context.Context, options Options) (Report, error) {
	if err := options.Validate(); err != nil {
		return Report{}, err
	}
	network, err := devnet.Generate(options.Directory, devnet.Spec{NodeCount: options.NodeCount, EditRoster: options.editRoster, EditConfig: options.editConfig})
	if err != nil {
		return Report{}, err
	}
	defer network.Close()
	var inputs []io.Writer
	cluster := devnet.NewCluster(network, func(node devnet.Node) *exec.Cmd {
		command := devnet.NewNodeCommandFunc(options.Executable)(node)
		if options.IsWithholding(node.Index) {
			command.Env = append(command.Environ(), withholdingVariable+"=1")
		}
		var input io.Writer
		input, command.Err = command.StdinPipe()
		inputs = append(inputs, input)
		return command
	})
	defer cluster.StopAll()
	startCtx, cancel := context.WithTimeout(parent, startTimeout)
	defer cancel()
	if err := cluster.StartAll(startCtx); err != nil {
		return Report{}, err
	}
	options.Start = time.Now()
	if err := json.NewEncoder(io.MultiWriter(inputs...)).Encode(options.Load); err != nil {
		return Report{}, err
	}
	for index := options.CountOnlineNodes(); index < options.NodeCount; index++ {
		cluster.KillNode(index)
	}
	return measureCluster(parent, cluster, options)
}

func (options Options) editRoster(parameters *roster.Parameters, _ []roster.Member) {
	*parameters = roster.NewDefaultParameters(MemberCount)
	parameters.MinPoolSize = minPoolSize
	// A relay would archive half of the tips here, and one in 1,700 among MemberCount.
	parameters.ArchiveS = 0
	// The injected tips have no tokens.
	parameters.MaxBroadcastRate = max(parameters.MaxBroadcastRate, uint32(min(2*options.Rate, maxRosterRate)))
}

func (options Options) editConfig(_ int, settings *config.Node) {
	settings.RetentionBytes, settings.UploadMbitsPerSecond = options.RetentionBytes, options.UploadMbitsPerSecond
	if options.UploadMbitsPerSecond == 0 {
		settings.UploadMbitsPerSecond = config.NewDefaultNode().UploadMbitsPerSecond
	}
}

func measureCluster(parent context.Context, cluster *devnet.Cluster, options Options) (Report, error) {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	deliveries := newLedger(options.Load)
	for _, node := range cluster.Nodes[:options.CountHonestNodes()] {
		readers.Go(func() {
			err := node.Client.Follow(ctx, "", func(entry client.Entry) error { return deliveries.recordDelivery(node.Index, entry, time.Now()) })
			fail(fmt.Errorf("node %d: %w", node.Index, err))
		})
	}
	from, until := options.GetMeasuredInterval()
	first, err := sampleNodesAt(ctx, cluster, deliveries, from)
	if err != nil {
		return Report{}, err
	}
	fmt.Fprintf(options.Progress, "Measuring for %v.\n", options.Duration)
	last, err := sampleNodesAt(ctx, cluster, deliveries, until)
	if err != nil {
		return Report{}, err
	}
	// The first pause also lets the nodes write their allocations.
	for isDrained := false; !isDrained; isDrained = deliveries.countMissing() == 0 {
		if time.Since(until) > drainTimeout {
			return Report{}, fmt.Errorf("%d deliveries are missing %v after the load; the last node refused %d tips, as it does while its pool is full or tokens are required",
				deliveries.countMissing(), drainTimeout, last[len(last)-1].counters["messages_rejected"])
		}
		if wait.Sleep(ctx, time.Second) != nil {
			return Report{}, context.Cause(ctx)
		}
	}
	return buildReport(cluster.Nodes[:options.CountHonestNodes()], first, last, deliveries)
}
