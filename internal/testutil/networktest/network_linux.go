package networktest

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/appointment"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	// DeliveryTimeout is the deadline of P1.
	DeliveryTimeout = 30 * time.Second
	// SetupTimeout ends a wait for which nothing promises a duration.
	SetupTimeout = 90 * time.Second
	// PresentProgram is the command that RunTreecast implements.
	PresentProgram = "treecast"

	pollInterval = 100 * time.Millisecond
	basePort     = 20000
)

// Spec describes a network. Its first 4 relays are the directories, or its first 6 from 16 members on.
type Spec struct {
	// Relays precede Desks, which do not relay. IdleMembers are further desks in the roster that never run.
	Relays, Desks, IdleMembers int
	// OutboundRelays are between Relays and Desks, in a network without HasOperator.
	OutboundRelays int
	// Directories replaces the default count of directories.
	Directories int
	// History and HistoryBytes limit what relays keep for others, and each node's own retention.
	History      time.Duration
	HistoryBytes int64
	// EditParameters may change the first roster.
	EditParameters func(*roster.Parameters)
	// HasOperator builds the network of Relays and Desks with the operator's service and "join".
	// The operator's node is then a further relay, and the only directory.
	HasOperator bool
	// Release is the commit of an earlier release whose program builds and runs a network with HasOperator.
	Release string
}

// Network is a set of processes and the record of their clients. Its methods end the test at an error.
type Network struct {
	*testing.T
	Nodes Group
	// Operator runs the operator's service. It is nil in a generated network, and is not among Nodes.
	Operator *Node
	// EditNewConfig, if not nil, changes the configuration of each further desk before its first start.
	EditNewConfig func(*config.Node)
	// Program is the Node.Program of each further user.
	Program string

	ctx        context.Context
	directory  string
	isIsolated bool
	generated  *devnet.Network
	nextPort   int
	nodeCount  int
	workers    sync.WaitGroup
	loads      []*Load

	// mutex guards the following fields and each node's nodeRecord.
	mutex          sync.Mutex
	messageFilters []func(client.Entry) bool
	tips           Tips
	clockOffset    time.Duration
}

func newNetwork(ctx context.Context, t *testing.T, directory string) *Network {
	ctx, cancel := context.WithCancel(ctx)
	network := &Network{T: t, Program: PresentProgram, ctx: ctx, directory: directory, nextPort: basePort}
	t.Cleanup(func() {
		cancel()
		network.workers.Wait()
	})
	return network
}

// Context ends with the test, or at its timeout.
func (network *Network) Context() context.Context { return network.ctx }

func (network *Network) start(spec Spec) {
	if spec.HasOperator {
		network.startOperator("--canary-interval", "0")
		network.AdmitDesks(spec.Relays, spec.Desks)
		return
	}
	network.generate(spec)
	network.Nodes.Start()
}

func getPeerAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port))
}

func (network *Network) generate(spec Spec) {
	var err error
	network.generated, err = devnet.Generate(filepath.Join(network.directory, "devnet"), devnet.Spec{
		NodeCount: spec.Relays + spec.OutboundRelays + spec.Desks + spec.IdleMembers, BasePort: basePort, DirectoryCount: spec.Directories,
		EditRoster: func(parameters *roster.Parameters, members []roster.Member) {
			for index := spec.Relays; index < len(members); index++ {
				members[index].IsRelay, members[index].Address = index < spec.Relays+spec.OutboundRelays, netip.AddrPort{}
			}
			if spec.EditParameters != nil {
				spec.EditParameters(parameters)
			}
		},
		EditConfig: func(index int, settings *config.Node) {
			settings.ListenAddress = getPeerAddress(basePort + 2*index)
			settings.RetentionAge, settings.RetentionBytes = cmp.Or(spec.History, settings.RetentionAge), cmp.Or(spec.HistoryBytes, settings.RetentionBytes)
		},
	})
	network.CheckNoError(err)
	for index, generated := range network.generated.Nodes[:spec.Relays+spec.OutboundRelays+spec.Desks] {
		node := network.newNode(fmt.Sprint("node ", index), filepath.Dir(generated.ConfigFile), "node", "--config", generated.ConfigFile)
		node.Node, node.Port = generated, basePort+2*index
		node.startRecording()
		network.Nodes = append(network.Nodes, node)
	}
}

// CheckNoError ends the test if err is not nil.
func (network *Network) CheckNoError(err error) {
	network.Helper()
	network.Check(err == nil, "%v", err)
}

// Check ends the test with the formatted message unless condition holds.
func (network *Network) Check(condition bool, format string, arguments ...any) {
	network.Helper()
	if !condition {
		network.Fatalf(format, arguments...)
	}
}

// Poll reports whether condition became true within timeout.
func (network *Network) Poll(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); {
		if time.Now().After(deadline) || wait.Sleep(network.ctx, pollInterval) != nil {
			return false
		}
	}
	return true
}

// WaitUntil ends the test unless condition becomes true within timeout.
func (network *Network) WaitUntil(timeout time.Duration, description string, condition func() bool) {
	network.Helper()
	network.Check(network.Poll(timeout, condition), "timed out after %v waiting until %s", timeout, description)
}

// CheckNever ends the test if condition becomes true within duration.
func (network *Network) CheckNever(duration time.Duration, description string, condition func() bool) {
	network.Helper()
	network.Check(!network.Poll(duration, condition), "%s; expected that not to happen for %v", description, duration)
}

// RunProgram returns the output of a system program, which must succeed. It can change mounts and the firewall, and so needs a Scenario.
func (network *Network) RunProgram(name string, arguments ...string) string {
	network.Helper()
	network.Check(network.isIsolated, "%s needs the namespaces of a Scenario", name)
	output, err := exec.CommandContext(network.ctx, name, arguments...).CombinedOutput()
	network.Check(err == nil, "%s %q: %v: %s", name, arguments, err, output)
	return string(output)
}

// RunScript is RunProgram for a shell script.
func (network *Network) RunScript(script string) string {
	network.Helper()
	return network.RunProgram("sh", "-ec", script)
}

// AppointDirectories publishes an epoch with directories, and waits until they sign.
func (network *Network) AppointDirectories(directories Group) {
	network.Helper()
	var members []roster.Index
	arguments := []string{"operator", "directories", "appoint", "--wait", "1m", network.GetOperatorKeyFlag()}
	for _, node := range directories {
		members, arguments = append(members, roster.Index(node.Index)), append(arguments, node.Name)
	}
	if network.Operator != nil {
		network.Operator.Run(arguments...)
		return
	}
	network.CheckNoError(network.generated.AppointDirectories(network.ctx, members))
}

// FindRoles waits until every directory of a generated network is live.
func (network *Network) FindRoles() (leader, monitor *Node) {
	network.Helper()
	var directories []appointment.DirectoryStatus
	areLive := network.Poll(40*time.Second, func() bool {
		survey, err := network.generated.SurveyDirectories(network.ctx)
		network.CheckNoError(err)
		leader, monitor, directories = nil, network.Nodes[survey.Head.Monitor], survey.ListDirectories()
		for _, directory := range directories {
			if directory.State != appointment.StateLive {
				return false
			} else if directory.IsLeader {
				leader = network.Nodes[directory.Member]
			}
		}
		return leader != nil
	})
	network.Check(areLive, "the directories are %+v; expected all to be live, and a leader", directories)
	return leader, monitor
}

// PublishRoster signs the next roster of a generated network, and waits until the running nodes have activated it.
func (network *Network) PublishRoster(edit func(*roster.Parameters, []roster.Member)) {
	network.Helper()
	newest, err := network.generated.ReadRoster()
	network.CheckNoError(err)
	header, members := newest.Header, make([]roster.Member, newest.MemberCount())
	for index := range members {
		members[index] = newest.Member(roster.Index(index))
	}
	header.Serial++
	header.ActivationRound = schedule.NewTimetable(newest.Parameters).GetRound(clock.Network(time.Now().Add(network.clockOffset + 5*time.Second).UnixNano()))
	edit(&header.Parameters, members)
	operator, err := config.ReadOperatorKey(filepath.Join(network.generated.Directory, "operator.key"))
	network.CheckNoError(err)
	signed, err := roster.Sign(operator, header, members)
	network.CheckNoError(err)
	network.CheckNoError(diskio.WriteFileAtomically(network.Nodes[0].Config.RosterFile, signed.Bytes(), 0o600))
	for _, node := range network.Nodes.Filter((*Node).IsRunning) {
		network.WaitUntil(SetupTimeout, node.Name+" has the new roster", func() bool { return node.GetStatus().RosterSerial == header.Serial })
	}
}
