package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"treecast/client"
	"treecast/internal/testutil/environment"
	"treecast/internal/testutil/networktest"
)

// namespace is a network namespace with a home directory. It has no route to anything outside the test.
type namespace struct {
	t    *testing.T
	ctx  context.Context
	home string
	// executable runs in place of "treecast". A host takes that of its segment.
	executable string
	// calls run on the thread that is in the namespace. Its child processes inherit that.
	calls    chan func()
	threadID int
}

// newNamespace skips the test without the privilege or the tools.
func newNamespace(ctx context.Context, t *testing.T) *namespace {
	for _, tool := range []string{"ip", "nft"} {
		if _, err := exec.LookPath(tool); err != nil {
			environment.SkipOrFail(t, "%v", err)
		}
	}
	created := &namespace{t: t, ctx: ctx, home: t.TempDir(), executable: "treecast", calls: make(chan func())}
	started := make(chan error)
	go created.runCalls(started)
	t.Cleanup(func() { close(created.calls) })
	if err := <-started; err != nil {
		environment.SkipOrFail(t, "cannot create a network namespace: %v", err)
	}
	created.runScript("ip link set lo up")
	return created
}

// runCalls locks a thread and later unlocks it. Other tests may have started processes on that
// thread, and its exit would kill them through their parent death signal.
func (space *namespace) runCalls(started chan<- error) {
	runtime.LockOSThread()
	space.threadID = syscall.Gettid()
	original, err := os.Open("/proc/thread-self/ns/net")
	if err == nil {
		defer original.Close()
		err = syscall.Unshare(syscall.CLONE_NEWNET)
	}
	started <- err
	for call := range space.calls {
		call()
	}
	if err != nil || unix.Setns(int(original.Fd()), unix.CLONE_NEWNET) == nil {
		runtime.UnlockOSThread()
	}
}

func (space *namespace) startCommand(output *os.File, name string, arguments ...string) *exec.Cmd {
	if name == "treecast" {
		name = space.executable
	}
	command, started := exec.Command(name, arguments...), make(chan error)
	command.Dir, command.Env = space.home, []string{"HOME=" + space.home, "PATH=" + os.Getenv("PATH"), "GOMAXPROCS=1"}
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, &syscall.SysProcAttr{
		Pdeathsig: syscall.SIGKILL,
	}
	space.calls <- func() { started <- command.Start() }
	checkNoError(space.t, <-started)
	return command
}

// tryRun returns the standard output and the standard error together.
func (space *namespace) tryRun(name string, arguments ...string) (string, error) {
	output, err := os.CreateTemp(space.home, "output")
	checkNoError(space.t, err)
	defer os.Remove(output.Name())
	defer output.Close()
	command := space.startCommand(output, name, arguments...)
	defer context.AfterFunc(space.ctx, func() { _ = command.Process.Kill() })()
	runErr := command.Wait()
	text, err := os.ReadFile(output.Name())
	checkNoError(space.t, err)
	return string(text), runErr
}

func (space *namespace) run(name string, arguments ...string) string {
	space.t.Helper()
	output, err := space.tryRun(name, arguments...)
	if err != nil {
		space.t.Fatalf("%s %.200q: %v: %s", name, arguments, err, output)
	}
	return output
}

func (space *namespace) runScript(script string) string {
	space.t.Helper()
	return space.run("sh", "-ec", script)
}

// segment is a bridge. Its ports drop a packet above their MTU, and send no ICMP error.
type segment struct {
	*namespace
	prefix    netip.Prefix
	portMTU   int
	hostCount atomic.Int32
}

func newSegment(ctx context.Context, t *testing.T, prefix string, portMTU int) *segment {
	created := &segment{namespace: newNamespace(ctx, t), prefix: netip.MustParsePrefix(prefix), portMTU: portMTU}
	if output, err := created.tryRun("sh", "-ec", `
		ip link add name bridge0 type bridge mcast_snooping 0
		ip link add name test0 type veth
		ip address add ::2 dev test0
		nft 'add table inet test; add chain inet test chain0; add rule inet test chain0 ct state established'
		nft flush ruleset
		ip link set bridge0 up`); err != nil {
		environment.SkipOrFail(t, "the kernel lacks a bridge, veth, IPv6 or connection tracking: %s", output)
	}
	return created
}

// host is a namespace on a segment. Its interface, eth0, has an MTU of 1,500 bytes.
type host struct {
	*namespace
	segment *segment
	port    string
	// The system selects primaryIP as the source. addSecondIP assigns secondIP.
	primaryIP, secondIP netip.Addr
	service             *exec.Cmd
}

// addHost makes a host whose failures go to t.
func (segment *segment) addHost(t *testing.T) *host {
	number := segment.hostCount.Add(1)
	added := &host{
		namespace: newNamespace(segment.ctx, t), segment: segment, port: fmt.Sprint("port", number),
		primaryIP: segment.getIP(byte(number)), secondIP: segment.getIP(byte(100 + number)),
	}
	added.executable = segment.executable
	segment.runScript(fmt.Sprintf(`
		ip link add name %[1]s mtu %[2]d type veth peer name eth0 mtu 1500 netns %[3]d
		ip link set %[1]s master bridge0 up`, added.port, segment.portMTU, added.threadID))
	// With segmentation offload, packets of any size would pass the bridge.
	added.runScript("echo 0 > /proc/sys/net/ipv6/conf/eth0/accept_dad; ip link set eth0 gso_max_segs 1 up")
	added.changeIP("add", added.primaryIP, "")
	t.Cleanup(func() {
		added.stop()
		if log, _ := os.ReadFile(filepath.Join(added.home, "log")); t.Failed() {
			t.Logf("%s:\n%s", added.primaryIP, log[max(0, len(log)-2000):])
		}
	})
	return added
}

func (segment *segment) getIP(lastByte byte) netip.Addr {
	encoded := segment.prefix.Addr().AsSlice()
	encoded[len(encoded)-1] = lastByte
	ip, _ := netip.AddrFromSlice(encoded)
	return ip
}

func (host *host) changeIP(verb string, ip netip.Addr, flags string) {
	host.runScript(fmt.Sprintf("ip address %s %s/%d dev eth0 %s", verb, ip, host.segment.prefix.Bits(), flags))
}

// addSecondIP marks the address as deprecated, so that IPv6 does not select it either.
func (host *host) addSecondIP() { host.changeIP("add", host.secondIP, "preferred_lft 0") }

func (host *host) setPortMTU(mtu int) {
	host.segment.run("ip", "link", "set", host.port, "mtu", strconv.Itoa(mtu))
}

// setFirewall replaces the rules with those of one hook, input or output. Loopback stays open.
func (host *host) setFirewall(hook, rules string) {
	host.run("nft", fmt.Sprintf("flush ruleset; table inet test { chain chain0 { type filter hook %s priority 0; "+
		"oif lo accept; iif lo accept; %s }; }", hook, rules))
}

func (host *host) start(arguments ...string) {
	log, err := os.OpenFile(filepath.Join(host.home, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	checkNoError(host.t, err)
	defer log.Close()
	host.service = host.startCommand(log, "treecast", arguments...)
}

func (host *host) stop() {
	if host.service != nil {
		_ = host.service.Process.Kill()
		_ = host.service.Wait()
	}
	host.service = nil
}

// terminate ends the service as systemd does, and expects a clean exit.
func (host *host) terminate() {
	checkNoError(host.t, errors.Join(host.service.Process.Signal(syscall.SIGTERM), host.service.Wait()))
}

var operatorArguments = []string{"operator", "serve", "--activation-delay", "3s", "--canary-interval", "0"}

func (host *host) startOperator(ip netip.Addr, flags ...string) {
	host.run("treecast", append([]string{"operator", "init", "--address", ip.String()}, flags...)...)
	if host.executable == "treecast" { // An earlier release lacks the parameter.
		host.run("treecast", "operator", "set", "not_anonymous=1")
	}
	host.start(operatorArguments...)
	host.waitForOutput("{", "operator", "status", "--json")
}

func (host *host) inviteDesk(desk *host) string {
	return findInvitation(host.t, host.run("treecast", "operator", "invite", desk.port))
}

func findInvitation(t *testing.T, output string) string {
	for field := range strings.FieldsSeq(output) {
		if strings.HasPrefix(field, "treecast-invitation") {
			return field
		}
	}
	t.Fatalf("the operator printed no invitation: %s", output)
	return ""
}

// joinAndStart returns the output of the join.
func (host *host) joinAndStart(operator *host, flags ...string) string {
	arguments := append([]string{"join", operator.inviteDesk(host)}, flags...)
	output, err := host.tryRun("treecast", arguments...)
	for err != nil && host.executable != "treecast" && networktest.IsUploadRefusal(output) && host.ctx.Err() == nil {
		time.Sleep(time.Second)
		output, err = host.tryRun("treecast", arguments...)
	}
	if err != nil {
		host.t.Fatalf("treecast %.200q: %v: %s", arguments, err, output)
	}
	host.start("node")
	return output
}

func (host *host) waitForOutput(expected string, arguments ...string) {
	host.t.Helper()
	for {
		output, _ := host.tryRun("treecast", arguments...)
		if strings.Contains(output, expected) {
			return
		}
		if time.Sleep(500 * time.Millisecond); host.ctx.Err() != nil {
			host.t.Fatalf("%q at %s prints %.2000q; expected %.50q", arguments, host.primaryIP, output, expected)
		}
	}
}

func (host *host) waitForStatus(description string, condition func(client.Status) bool) (status client.Status) {
	host.t.Helper()
	for {
		output, err := host.tryRun("treecast", "status", "--json")
		if err == nil && json.Unmarshal([]byte(output), &status) == nil && condition(status) {
			return status
		}
		if time.Sleep(500 * time.Millisecond); host.ctx.Err() != nil {
			host.t.Fatalf(
				"timed out waiting until %s %s; its warnings are %v",
				host.primaryIP,
				description,
				status.Warnings,
			)
		}
	}
}

// waitUntilWorking waits until the desk is ready in a roster of memberCount, and has no warning but that of its size.
func (host *host) waitUntilWorking(memberCount int) client.Status {
	host.t.Helper()
	return host.waitForStatus("works", func(status client.Status) bool {
		return status.IsReady && status.MemberCount == memberCount &&
			status.Warnings[0].Code == client.WarningNetworkTooSmall
	})
}
