package networktest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

const (
	// maxDeskCount is the number of desks for which StartOperator reserves ports.
	maxDeskCount = 10
	// hangTimeout only ends a test that has hung.
	hangTimeout = 3 * time.Minute
)

// StartOperator starts the service of a network without desks, outside a Scenario. It needs no privilege, and records no reader.
func StartOperator(t *testing.T, serveFlags ...string) *Network {
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	t.Cleanup(cancel)
	network := newNetwork(ctx, t, t.TempDir())
	firstPort, release, err := devnet.ReservePorts(2 + maxDeskCount)
	network.CheckNoError(err)
	t.Cleanup(release)
	network.nextPort = firstPort
	network.startOperator(serveFlags...)
	return network
}

// TakePort returns the first of two unused ports.
func (network *Network) TakePort() int {
	network.nextPort += 2
	return network.nextPort - 2
}

func (network *Network) startOperator(serveFlags ...string) {
	node := network.NewUser("directory", append([]string{"operator", "serve", "--activation-delay", "3s"}, serveFlags...)...)
	network.Operator, node.Port = node, network.TakePort()
	network.TakePort()
	node.Run("operator", "init", "--address", getPeerAddress(node.Port).String())
	node.Connect(".treecast-operator/directory/node.toml")
	node.Launch()
	network.WaitForHealth("the service answers", func(operator.Health) bool { return true })
}

// NewUser returns a node with an empty home directory, whose long-running command has the arguments service.
func (network *Network) NewUser(name string, service ...string) *Node {
	home, err := os.MkdirTemp(network.directory, "")
	network.CheckNoError(err)
	return network.newNode(name, home, service...)
}

// Connect loads configFile, which is relative to the home directory.
func (node *Node) Connect(configFile string) {
	var err error
	node.ConfigFile = filepath.Join(node.Home, configFile)
	node.Config, err = config.Load(node.ConfigFile)
	node.Network.CheckNoError(err)
	node.Client = client.New(node.Config.APIURL(), node.Config.APIToken)
}

// JoinDesk joins a new desk and launches its node.
func (network *Network) JoinDesk(name, invitation string, flags ...string) *Node {
	network.Helper()
	desk := network.NewUser(name, "node")
	desk.Port = network.TakePort()
	desk.Run(append([]string{"join", invitation, "--port", strconv.Itoa(desk.Port)}, flags...)...)
	desk.Connect(".treecast/node.toml")
	if network.EditNewConfig != nil {
		desk.EditConfig(network.EditNewConfig)
	}
	desk.Launch()
	return desk
}

// AdmitDesk is JoinDesk with a new invitation.
func (network *Network) AdmitDesk(name string, flags ...string) *Node {
	network.Helper()
	return network.JoinDesk(name, network.Operator.Run("operator", "invite", name), flags...)
}

// AdmitDesks adds relays and desks that do not relay to Nodes, and waits until they are ready.
func (network *Network) AdmitDesks(relayCount, deskCount int) (added Group) {
	network.Helper()
	for index := range relayCount + deskCount {
		name := fmt.Sprint("desk-", len(network.Nodes))
		invitation := network.Operator.Run("operator", "invite", "--domain", name, name)
		desk := network.JoinDesk(name, invitation, "--relay", map[bool]string{true: "yes", false: "no"}[index < relayCount])
		desk.startRecording()
		added, network.Nodes = append(added, desk), append(network.Nodes, desk)
	}
	network.WaitForMembers(len(network.Nodes)+1, added...)
	return added
}

// WaitForHealth polls "operator status" until condition holds.
func (network *Network) WaitForHealth(description string, condition func(operator.Health) bool) (health operator.Health) {
	network.Helper()
	network.WaitUntil(hangTimeout, description, func() bool {
		time.Sleep(200 * time.Millisecond)
		output, err := network.Operator.TryRun("operator", "status", "--json")
		return err == nil && json.Unmarshal([]byte(output), &health) == nil && condition(health)
	})
	return health
}

// WaitForMembers waits until each desk is ready with a roster of memberCount members.
func (network *Network) WaitForMembers(memberCount int, desks ...*Node) {
	network.Helper()
	for _, desk := range desks {
		desk.WaitForStatus("it is ready", func(status client.Status) bool {
			_, isKeyPending := status.FindWarning("key_pending")
			return status.IsReady && status.MemberCount == memberCount && !isKeyPending
		})
	}
}

// GetStateDirectory returns the directory of the operator's registry and keys.
func (network *Network) GetStateDirectory() string {
	return filepath.Join(network.Operator.Home, ".treecast-operator")
}
