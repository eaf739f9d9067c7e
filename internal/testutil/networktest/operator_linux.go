package networktest

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
	"treecast/internal/testutil/apitest"
)

const (
	// maxDeskCount is the number of desks for which StartOperator reserves ports.
	maxDeskCount = 10
	// hangTimeout only ends a test that has hung.
	hangTimeout = 3 * time.Minute

	operatorKeyName = "operator.key"
)

// StartOperator starts the service of a network without desks, outside a Scenario. It needs no privilege, and records no reader.
func StartOperator(t *testing.T, serveFlags ...string) *Network {
	ctx, cancel := context.WithTimeout(t.Context(), 2*hangTimeout)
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
	if node.Program == PresentProgram { // An earlier release lacks the parameter.
		node.Run("operator", "set", "not_anonymous=1")
	}
	node.Connect(".treecast-operator/directory/node.toml")
	network.CheckNoError(os.Link(filepath.Join(network.GetStateDirectory(), operatorKeyName), filepath.Join(network.directory, operatorKeyName)))
	network.LaunchService()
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
	apiURL := node.Config.APIURL()
	if node.Program != PresentProgram { // The client always uses TLS, which earlier releases lack.
		apiURL = apitest.StartServer(node.Network.T, node.Config.APIToken, node.NewAPIProxy()).URL
	}
	node.Client = client.New(apiURL, node.Config.APIToken)
}

// NewAPIProxy forwards requests to the node, and aborts those that it does not answer.
func (node *Node) NewAPIProxy() http.Handler {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.Config.APIAddress.String()})
	proxy.Transport = &http.Transport{DisableKeepAlives: true}
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	return proxy
}

// JoinDesk joins a new desk and launches its node.
func (network *Network) JoinDesk(name, invitation string, flags ...string) *Node {
	network.Helper()
	desk := network.JoinStoppedDesk(name, invitation, flags...)
	desk.Launch()
	return desk
}

// JoinStoppedDesk joins a new desk, and does not start its node.
func (network *Network) JoinStoppedDesk(name, invitation string, flags ...string) *Node {
	network.Helper()
	desk := network.NewUser(name, "node")
	desk.Port = network.TakePort()
	var err error
	network.Poll(SetupTimeout, func() bool {
		_, err = desk.TryRun(append([]string{"join", invitation, "--port", strconv.Itoa(desk.Port)}, flags...)...)
		return err == nil || desk.Program == PresentProgram || !IsUploadRefusal(err.Error())
	})
	network.CheckNoError(err)
	desk.Connect(".treecast/node.toml")
	if network.EditNewConfig != nil {
		desk.EditConfig(network.EditNewConfig)
	}
	return desk
}

// AdmitDesk is JoinDesk with a new invitation.
func (network *Network) AdmitDesk(name string, flags ...string) *Node {
	network.Helper()
	return network.JoinDesk(name, network.Operator.Run("operator", "invite", name), flags...)
}

// AdmitDesks is LaunchDesks, and waits until the added desks are ready.
func (network *Network) AdmitDesks(relayCount, deskCount int) Group {
	network.Helper()
	added := network.LaunchDesks(relayCount, deskCount)
	network.WaitForMembers(len(network.Nodes)+1, added...)
	return added
}

// LaunchDesks adds relays and desks that do not relay to Nodes.
func (network *Network) LaunchDesks(relayCount, deskCount int) (added Group) {
	network.Helper()
	for index := range relayCount + deskCount {
		name := fmt.Sprint("desk-", len(network.Nodes))
		invitation := network.Operator.Run("operator", "invite", "--domain", name, name)
		desk := network.JoinDesk(name, invitation, "--relay", map[bool]string{true: "yes", false: "no"}[index < relayCount])
		desk.startRecording()
		added, network.Nodes = append(added, desk), append(network.Nodes, desk)
	}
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

// GetHealth waits until the service answers.
func (network *Network) GetHealth() operator.Health {
	network.Helper()
	return network.WaitForHealth("the service answers", func(operator.Health) bool { return true })
}

// WaitForNewestRoster waits until the service has published every change, and that roster is in force at the ready desks.
func (network *Network) WaitForNewestRoster(desks ...*Node) {
	network.Helper()
	time.Sleep(500 * time.Millisecond) // The service polls its registry every 250 ms.
	var health operator.Health
	isInForce := network.Poll(100*time.Second, func() bool {
		health = network.GetHealth()
		return health.IsReady && !health.HasUnpublishedChanges && health.SerialInForce == health.PublishedSerial &&
			!slices.ContainsFunc(desks, func(desk *Node) bool {
				status := desk.GetStatus()
				return !status.IsReady || status.RosterSerial != health.PublishedSerial
			})
	})
	network.Check(isInForce, "the newest roster is not in force at all desks; the service has %+v", health)
}

// RunOperator returns the output of an operator's command, which must succeed.
func (network *Network) RunOperator(arguments ...string) string {
	network.Helper()
	return network.Operator.Run(append([]string{"operator"}, arguments...)...)
}

// LaunchService starts the operator's service, and waits until it answers.
func (network *Network) LaunchService() {
	network.Helper()
	network.Operator.Launch()
	network.GetHealth()
}

// SetActivationDelay applies from the service's next start on.
func (network *Network) SetActivationDelay(delay time.Duration) {
	network.Operator.Service = append(network.Operator.Service, "--activation-delay", delay.String())
}

// NewPath returns a path that does not exist yet.
func (network *Network) NewPath() string { return filepath.Join(network.directory, rand.Text()) }

// BackUpState returns the directory that "operator backup" has written.
func (network *Network) BackUpState() string {
	network.Helper()
	path := network.NewPath()
	network.RunOperator("backup", path)
	return path
}

// CopyDirectory returns the path of a copy of source.
func (network *Network) CopyDirectory(source string) string {
	network.Helper()
	path := network.NewPath()
	network.RunProgram("cp", "-aT", source, path)
	return path
}

// ReplaceState kills the service, and moves directory to its state directory. It returns the new path of the replaced state.
func (network *Network) ReplaceState(directory string) (replaced string) {
	network.Helper()
	network.Operator.Kill()
	replaced = network.NewPath()
	network.CheckNoError(errors.Join(os.Rename(network.GetStateDirectory(), replaced), os.Rename(directory, network.GetStateDirectory())))
	return replaced
}

// GetOperatorKeyFlag names a copy of the operator key outside the state directory.
func (network *Network) GetOperatorKeyFlag() string {
	return "--operator-key=" + filepath.Join(network.directory, operatorKeyName)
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
