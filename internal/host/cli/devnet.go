package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

const (
	defaultNodeCount = 16
	// defaultOnionKeyLifetimeS is short enough for rotations to occur in one run.
	defaultOnionKeyLifetimeS = 3600
	// startTimeout allows for a thousand nodes that catch up on few cores.
	startTimeout = 5 * time.Minute
)

type devnetCommand struct {
	DataDir           string         `required:"" placeholder:"DIR" help:"Directory of the network. An existing network resumes."`
	Nodes             *int           `placeholder:"N" help:"Number of nodes. Default: 16."`
	Directories       *int           `placeholder:"N" help:"Number of directories, which are the nodes with the lowest indexes: 1, 4 or 6. Default: 4, and 6 from 16 nodes on."`
	BasePort          *uint16        `placeholder:"P" help:"First of 2N loopback ports. Default: a free range."`
	TreesPerRound     *uint32        `placeholder:"T" help:"Relay trees that each node emits per round, which limits its send rate. Default: 1."`
	OnionKeyLifetimeS *uint32        `name:"onion-key-lifetime-s" placeholder:"S" help:"Seconds within which each relay replaces its onion key. Default: 3600."`
	RetentionAge      *time.Duration `placeholder:"DURATION" help:"Each node's retention_age, and the limit of the network's history_s. Default: 24h."`
	RetentionSize     *byteSize      `placeholder:"SIZE" help:"Each node's retention_size, and the limit of the network's history_mib. Default: 4GiB."`
}

// byteSize is a flag's value such as 4GiB.
type byteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (size *byteSize) UnmarshalText(text []byte) error {
	byteCount, err := config.ParseSize(string(text))
	*size = byteSize(byteCount)
	return err
}

func (command *devnetCommand) Run() error {
	ctx, stop := newSignalContext()
	defer stop()
	network, err := command.openNetwork()
	if err != nil {
		return err
	}
	defer network.Close()
	if err := network.RemoveManifest(); err != nil {
		return err
	}
	cluster, err := newCluster(network)
	if err != nil {
		return err
	}
	cluster.HandleExit = func(node devnet.Node, state *os.ProcessState) {
		if ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "Node %d exited (%s). Restart it with: treecast node --config %s\n", node.Index, state, node.ConfigFile)
		}
	}
	defer cluster.StopAll()
	defer stop() // before StopAll, whose exits HandleExit must not report

	if err := startCluster(ctx, cluster); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	fmt.Printf("Addresses and tokens are in %s. Press Ctrl-C to stop. Try:\n", network.GetManifestPath())
	fmt.Printf("  treecast send --config %s hello\n", network.Nodes[0].ConfigFile)
	fmt.Printf("  treecast tail --config %s --follow\n", network.Nodes[1].ConfigFile)
	fmt.Printf("  treecast inbox --config %s\n", network.Nodes[1].ConfigFile)
	var keeper sync.WaitGroup
	defer keeper.Wait()
	keeper.Go(func() {
		network.KeepDirectories(ctx, func(err error) { fmt.Fprintf(os.Stderr, "A directory needs a new epoch: %v\n", err) })
	})
	network.RotateKeys(ctx, func(err error) { fmt.Fprintf(os.Stderr, "Relay keys are not rotated: %v\n", err) })
	return nil
}

func (command *devnetCommand) openNetwork() (*devnet.Network, error) {
	if command.Directories != nil {
		if err := appointment.CheckCount(*command.Directories); err != nil {
			return nil, fmt.Errorf("--directories: %w", err)
		}
	}
	if !devnet.Exists(command.DataDir) {
		return devnet.Generate(command.DataDir, devnet.Spec{
			NodeCount:      getValueOr(command.Nodes, defaultNodeCount),
			DirectoryCount: getValueOr(command.Directories, 0),
			BasePort:       int(getValueOr(command.BasePort, 0)),
			EditRoster: func(parameters *roster.Parameters, _ []roster.Member) {
				parameters.TreesPerRound = getValueOr(command.TreesPerRound, parameters.TreesPerRound)
				parameters.OnionKeyLifetimeS = getValueOr(command.OnionKeyLifetimeS, defaultOnionKeyLifetimeS)
			},
			EditConfig: func(_ int, node *config.Node) {
				node.RetentionAge = getValueOr(command.RetentionAge, node.RetentionAge)
				node.RetentionBytes = int64(getValueOr(command.RetentionSize, byteSize(node.RetentionBytes)))
			},
		})
	}
	network, err := devnet.Open(command.DataDir)
	if err != nil {
		return nil, err
	}
	if network.Directories == nil {
		var members []roster.Index
		members, err = devnet.ChooseDirectories(network.Roster, getValueOr(command.Directories, 0))
		network.SetDirectories(members)
	} else {
		err = checkResumeFlag("--directories", command.Directories, len(network.Directories))
	}
	err = errors.Join(err,
		checkResumeFlag("--nodes", command.Nodes, len(network.Nodes)),
		checkResumeFlag("--base-port", command.BasePort, network.GetPeerAddress(0).Port()),
		checkResumeFlag("--trees-per-round", command.TreesPerRound, network.Roster.Parameters.TreesPerRound),
		checkResumeFlag("--onion-key-lifetime-s", command.OnionKeyLifetimeS, network.Roster.Parameters.OnionKeyLifetimeS),
		checkResumeFlag("--retention-age", command.RetentionAge, network.Nodes[0].Config.RetentionAge),
		checkResumeFlag("--retention-size", command.RetentionSize, byteSize(network.Nodes[0].Config.RetentionBytes)),
	)
	if err == nil {
		err = network.DeclareNotAnonymous()
	}
	if err != nil {
		network.Close()
		return nil, fmt.Errorf("resume %s: %w", command.DataDir, err)
	}
	return network, nil
}

func getValueOr[Value any](flag *Value, defaultValue Value) Value {
	if flag == nil {
		return defaultValue
	}
	return *flag
}

func checkResumeFlag[Value comparable](name string, flag *Value, stored Value) error {
	if requested := getValueOr(flag, stored); requested != stored {
		return fmt.Errorf("%s is %v, but the network was created with %v; omit the flag or use another --data-dir", name, requested, stored)
	}
	return nil
}

// newCluster runs each node with this program.
func newCluster(network *devnet.Network) (*devnet.Cluster, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, fmt.Errorf("locate the treecast executable: %w", err)
	}
	return devnet.NewCluster(network, devnet.NewNodeCommandFunc(executable)), nil
}

func startCluster(ctx context.Context, cluster *devnet.Cluster) error {
	nodeCount, startTime := len(cluster.Nodes), time.Now()
	fmt.Printf("Starting %d node processes in %s.\n", nodeCount, cluster.Directory)
	if nodeCount < roster.MinAnonymousMemberCount {
		fmt.Printf("Warning: a network of %d nodes is too small to hide a sender; that takes at least %d.\n",
			nodeCount, roster.MinAnonymousMemberCount)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := cluster.StartAll(ctx); err != nil {
		return err
	}
	fmt.Printf("All %d nodes are ready after %.1f s.\n", nodeCount, time.Since(startTime).Seconds())
	return nil
}
