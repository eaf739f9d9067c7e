package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/host/config"
	"treecast/internal/host/devnet"
)

const maxDeskCount = 10

// managedNetwork is a network that only the documented commands have touched.
type managedNetwork struct {
	t        *testing.T
	ctx      context.Context
	nextPort int
	operator *user
}

// user runs commands with a home directory of its own, and so with no --config.
type user struct {
	devnet.Node
	network *managedNetwork
	name    string
	home    string
	// service holds the arguments of the long-running command.
	service []string
	process *exec.Cmd
}

// startManagedNetwork creates a network and starts its operator's service.
func startManagedNetwork(t *testing.T, serveFlags ...string) *managedNetwork {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	basePort, release, err := devnet.ReservePorts(2 + maxDeskCount)
	checkNoError(t, err)
	t.Cleanup(release)
	network := &managedNetwork{t: t, ctx: ctx, nextPort: basePort + 4}
	network.operator = network.newUser("operator", append([]string{"operator", "serve", "--activation-delay", "3s"}, serveFlags...)...)
	network.operator.run("operator", "init", "--address", fmt.Sprintf("127.0.0.1:%d", basePort))
	network.operator.connect(".treecast-operator/directory/node.toml")
	network.operator.start()
	network.waitForHealth("the service answers", func(operator.Health) bool { return true })
	return network
}

func (network *managedNetwork) newUser(name string, service ...string) *user {
	created := &user{network: network, name: name, home: network.t.TempDir(), service: service}
	created.LogFile = filepath.Join(created.home, "log")
	network.t.Cleanup(func() {
		if created.process != nil {
			_ = created.process.Process.Kill()
			_ = created.process.Wait()
		}
		if network.t.Failed() {
			network.t.Log(name, created.ReadLogTail())
		}
	})
	return created
}

// joinDesk joins a new desk and starts its node.
func (network *managedNetwork) joinDesk(name, invitation string, flags ...string) *user {
	desk := network.newUser(name, "node")
	desk.run(append([]string{"join", invitation, "--port", strconv.Itoa(network.nextPort)}, flags...)...)
	network.nextPort += 2
	desk.connect(".treecast/node.toml")
	desk.start()
	return desk
}

func (network *managedNetwork) admitDesk(name string, flags ...string) *user {
	return network.joinDesk(name, network.operator.run("operator", "invite", name), flags...)
}

func (network *managedNetwork) waitForHealth(description string, condition func(operator.Health) bool) (health operator.Health) {
	network.t.Helper()
	waitUntil(network.ctx, network.t, description, func() bool {
		time.Sleep(250 * time.Millisecond)
		output, err := network.operator.tryRun("operator", "status", "--json")
		return err == nil && json.Unmarshal([]byte(output), &health) == nil && condition(health)
	})
	return health
}

// waitUntilReady waits until each desk is ready with a roster of memberCount members.
func (network *managedNetwork) waitUntilReady(memberCount int, desks ...*user) {
	network.t.Helper()
	for _, desk := range desks {
		desk.waitForStatus("it is ready", func(status client.Status) bool {
			return status.IsReady && status.MemberCount == memberCount && !hasWarning(status.Warnings, "key_pending")
		})
	}
}

func (user *user) connect(configFile string) {
	var err error
	user.Config, err = config.Load(filepath.Join(user.home, configFile))
	checkNoError(user.network.t, err)
	user.Client = client.New(user.Config.APIURL(), user.Config.APIToken)
}

func (user *user) newCommand(arguments []string) *exec.Cmd {
	command := exec.Command("treecast", arguments...)
	command.Dir, command.Env = user.home, []string{"HOME=" + user.home, "GOMAXPROCS=1"}
	return command
}

// tryRun returns the standard output, and an error that holds the standard error.
func (user *user) tryRun(arguments ...string) (string, error) {
	output, err := user.newCommand(arguments).Output()
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s ran %q: %w: %s", user.name, arguments, err, exitErr.Stderr)
	}
	return string(output), err
}

func (user *user) run(arguments ...string) string {
	user.network.t.Helper()
	output, err := user.tryRun(arguments...)
	checkNoError(user.network.t, err)
	return output
}

func (user *user) checkRefusal(expected string, arguments ...string) {
	user.network.t.Helper()
	if _, err := user.tryRun(arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		user.network.t.Fatalf("the error of %q is %v; expected %q", arguments, err, expected)
	}
}

func (user *user) waitForOutput(expected string, arguments ...string) {
	user.network.t.Helper()
	waitUntil(user.network.ctx, user.network.t, fmt.Sprintf("%q of %s prints %q", arguments, user.name, expected), func() bool {
		time.Sleep(250 * time.Millisecond)
		output, _ := user.tryRun(arguments...)
		return strings.Contains(output, expected)
	})
}

func (user *user) waitForStatus(description string, condition func(client.Status) bool) {
	user.network.t.Helper()
	waitUntil(user.network.ctx, user.network.t, user.name+": "+description, func() bool {
		status, err := user.Client.GetStatus(user.network.ctx)
		return err == nil && condition(status)
	})
}

func (user *user) start() {
	logFile, err := os.OpenFile(user.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	checkNoError(user.network.t, err)
	defer logFile.Close()
	user.process = user.newCommand(user.service)
	user.process.Stderr, user.process.SysProcAttr = logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	checkNoError(user.network.t, user.process.Start())
}

// stop ends the service as systemd does, and expects a clean exit.
func (user *user) stop() {
	user.network.t.Helper()
	checkNoError(user.network.t, errors.Join(user.process.Process.Signal(syscall.SIGTERM), user.process.Wait()))
}

func (user *user) readKeys() config.MemberSecrets {
	secrets, err := config.ReadMemberSecrets(user.Config.KeyFile)
	checkNoError(user.network.t, err)
	return secrets
}

func hasWarning(warnings []client.Warning, code string) bool {
	return slices.ContainsFunc(warnings, func(warning client.Warning) bool { return warning.Code == code })
}

// startLoad makes each sender submit to a channel of its own, without a pause for
// acceptance. finish waits until every stored tip is accepted, and returns them.
func (network *managedNetwork) startLoad(interval time.Duration, senders ...*user) (finish func() payloadSet) {
	loadCtx, stop := context.WithCancel(network.ctx)
	var workers sync.WaitGroup
	var mutex sync.Mutex
	stored := payloadSet{}
	for _, sender := range senders {
		workers.Go(func() {
			for tipIndex := 0; loadCtx.Err() == nil; time.Sleep(interval) {
				// A failed submission is repeated under its key, so none has an unknown outcome.
				text := fmt.Sprintf("tip %d of %s", tipIndex, sender.name)
				submission := client.Submission{Payload: []byte(text), Channel: "load", IsUnlimited: true, IdempotencyKey: text}
				receipt, err := sender.Client.StoreSubmission(network.ctx, submission)
				if err != nil {
					continue
				}
				tipIndex++
				mutex.Lock()
				stored[receipt.ID] = text
				mutex.Unlock()
				workers.Go(func() {
					// Only the idempotency key finds an accepted tip after a restart.
					for ; receipt.State != client.StateAccepted && network.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
						receipt, _ = sender.Client.Submit(network.ctx, submission, time.Minute)
					}
					if receipt.State != client.StateAccepted {
						network.t.Errorf("%s is %q; expected accepted", text, receipt.State)
					}
				})
			}
		})
	}
	network.t.Cleanup(workers.Wait)
	return func() payloadSet {
		stop()
		workers.Wait()
		return stored
	}
}

func listNodes(users []*user) (nodes []devnet.Node) {
	for index, user := range users {
		user.Index = index
		nodes = append(nodes, user.Node)
	}
	return nodes
}
