package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/rotation"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/seedtest"
)

// Nothing is sent to these addresses, because the relay test is a mock.
var (
	testDirectoryAddress = netip.MustParseAddrPort("192.0.2.1:7410")
	testDeskIP           = netip.MustParseAddr("198.51.100.1")
)

type fixture struct {
	*Operator
	t        *testing.T
	nextPort uint16
}

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v; expected %q", err, expected)
	}
}

// newFixture returns a network with the relays "0" to "3" and a first roster.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Operator: New(t.TempDir()), t: t}
	_, err := f.Create(Addresses{Directory: testDirectoryAddress})
	checkNoError(t, err)
	for index := range 4 {
		f.admit(fmt.Sprint(index))
	}
	f.publishRoster()
	return f
}

func passRelayTest(context.Context, netip.AddrPort, enrollment.Secret) (float64, error) {
	return 50, nil
}

func (f *fixture) newRequest(issued Issued) enrollment.JoinRequest {
	f.nextPort++
	return enrollment.JoinRequest{
		Secret: issued.Invitation.Secret, Keys: enrollment.MemberKeys(keys.NewMemberPrivate(drawSeed()).Public()), Relay: &enrollment.RelayOffer{Port: f.nextPort},
	}
}

func (f *fixture) invite(name string, lifetime time.Duration) Issued {
	results, err := f.Invite([]Invitee{{Name: name}}, lifetime, false)
	checkNoError(f.t, err)
	return results[0]
}

func (f *fixture) tryJoin(request enrollment.JoinRequest) error {
	_, err := f.join(f.t.Context(), request, testDeskIP, passRelayTest)
	return err
}

func (f *fixture) joinAndCheckIn(request enrollment.JoinRequest) enrollment.JoinRequest {
	checkNoError(f.t, f.tryJoin(request))
	_, err := f.checkIn(request.Keys.Identity)
	checkNoError(f.t, err)
	return request
}

func (f *fixture) admit(name string) enrollment.JoinRequest {
	return f.joinAndCheckIn(f.newRequest(f.invite(name, time.Hour)))
}

func skipListing() error { return nil }

func (f *fixture) tryPublish() (*roster.Roster, error) {
	return f.publish(time.Now(), 0, &rotation.Queue{}, skipListing)
}

func (f *fixture) publishRoster() *roster.Roster {
	f.t.Helper()
	signed, err := f.tryPublish()
	checkNoError(f.t, err)
	return signed
}

func (f *fixture) set(assignments ...string) error {
	var changes []Override
	for _, text := range assignments {
		change, err := ParseOverride(text)
		if err != nil {
			return err
		}
		changes = append(changes, change)
	}
	return f.SetParameters(changes)
}

func TestInvitationAdmitsOneKeyOnce(t *testing.T) {
	f := newFixture(t)
	issued := f.invite("North", time.Hour)
	requests := make([]enrollment.JoinRequest, 8)
	var joins sync.WaitGroup
	var winner, successCount atomic.Int32
	for index := range requests {
		requests[index] = f.newRequest(issued)
		joins.Go(func() {
			// Each has its own Operator, as a process would.
			if _, err := New(f.path).join(t.Context(), requests[index], testDeskIP, passRelayTest); err == nil {
				successCount.Add(1)
				winner.Store(int32(index))
			}
		})
	}
	if joins.Wait(); successCount.Load() != 1 {
		t.Fatalf("%d joins succeeded; expected 1", successCount.Load())
	}
	// A lost answer can be asked for again, until the node has run.
	request := f.joinAndCheckIn(requests[winner.Load()])
	checkError(t, f.tryJoin(request), "already used")
	registry, err := os.ReadFile(f.getPath(registryFileName))
	checkNoError(t, err)
	if asJSON, _ := json.Marshal(request.Secret); bytes.Contains(registry, request.Secret[:]) || bytes.Contains(registry, asJSON) {
		t.Error("the registry holds the invitation's secret")
	}
}

func TestInvalidJoinsAreRefusedWithTheReason(t *testing.T) {
	f := newFixture(t)
	expired, revoked, replaced := f.invite("expired", time.Second), f.invite("revoked", time.Hour), f.invite("replaced", time.Hour)
	checkNoError(t, f.Revoke([]string{"Revoked"}))
	results, err := f.Invite([]Invitee{{Name: "revoked"}, {Name: "0"}, {Name: "replaced"}}, time.Hour, true)
	checkNoError(t, err)
	if results[0].Invitation != nil || results[1].Invitation != nil {
		t.Error("a renewal invited a revoked desk or a member")
	}
	checkError(t, f.tryJoin(f.newRequest(revoked)), "cancelled or replaced")
	checkError(t, f.tryJoin(f.newRequest(replaced)), "cancelled or replaced")
	checkError(t, f.tryJoin(enrollment.JoinRequest{}), "cancelled or replaced")
	request := f.newRequest(results[2])
	request.Keys.Onion = keys.OnionPublic{}
	checkError(t, f.tryJoin(request), "not a valid X25519 key")
	request.Keys.Onion = f.admit("other").Keys.Onion
	checkError(t, f.tryJoin(request), "registered before")
	time.Sleep(time.Until(expired.InvitationExpiry))
	checkError(t, f.tryJoin(f.newRequest(expired)), "expired at")
}

func TestOnlyAVerifiedAddressRelays(t *testing.T) {
	f := newFixture(t)
	failRelayTest := func(context.Context, netip.AddrPort, enrollment.Secret) (float64, error) {
		return 0, errors.New("too slow")
	}
	for reason, test := range seedtest.IterateMap(map[string]struct {
		source    string
		port      uint16
		testRelay relayTester
	}{
		"too slow":               {"198.51.100.1", 100, failRelayTest},
		"reach its address 10.0": {"10.0.0.1", 100, passRelayTest},
		"reach its address 127":  {"127.0.0.1", 100, passRelayTest},
		"reach its address 2001": {"2001:db8::1", 100, passRelayTest},
		"another relay has":      {"198.51.100.1", 1, passRelayTest},
		"its port is in use":     {"198.51.100.1", 0, passRelayTest},
	}) {
		request := f.newRequest(f.invite(reason, time.Hour))
		request.Relay = &enrollment.RelayOffer{Port: test.port, IsRequired: true}
		_, err := f.join(t.Context(), request, netip.MustParseAddr(test.source), test.testRelay)
		checkError(t, err, reason)
		request.Relay.IsRequired = false
		response, err := f.join(t.Context(), request, netip.MustParseAddr(test.source), test.testRelay)
		if err != nil || response.RelayAddress.IsValid() || !strings.Contains(response.NonRelayReason, reason) {
			t.Errorf("%s: got %+v and error %v; expected a non-relay", reason, response, err)
		}
	}
}

func TestRostersFollowRunningNodesOnly(t *testing.T) {
	f := newFixture(t)
	first := f.admit("North")
	listed := f.publishRoster()
	issued, err := f.Rotate("north", time.Hour)
	checkNoError(t, err)
	second := f.newRequest(issued)
	checkNoError(t, errors.Join(f.tryJoin(second), f.tryJoin(f.newRequest(f.invite("never started", time.Hour)))))
	if _, err := f.tryPublish(); !errors.Is(err, errUnchanged) {
		t.Fatalf("the error is %v; expected no roster before a node runs", err)
	}
	f.joinAndCheckIn(second)
	rotated := f.publishRoster()
	if rotated.MemberCount() != 6 || rotated.Member(5).Keys.Identity != second.Keys.Identity || rotated.Seed == listed.Seed {
		t.Error("expected the new key at the old index, and a new seed")
	}
	_, err = f.checkIn(first.Keys.Identity)
	checkError(t, err, "revoked or replaced")

	checkError(t, f.Revoke([]string{"0", "typo"}), `no desk is named "typo"`)
	checkError(t, f.Revoke([]string{"0", "1", "2"}), "would leave 3 relays")
	checkNoError(t, f.Revoke([]string{"North"}))
	if revoked := f.publishRoster(); revoked.IsActive(5) || revoked.ActiveCount() != 5 {
		t.Errorf("%d members are active; expected all but North", revoked.ActiveCount())
	}
	issued, err = f.Rotate("north", time.Hour)
	checkNoError(t, err)
	second.Secret = issued.Invitation.Secret
	checkError(t, f.tryJoin(second), "registered before")
	if f.joinAndCheckIn(f.newRequest(issued)); !f.publishRoster().IsActive(5) {
		t.Error("North has not returned with its third key")
	}
}

func TestUnsetParametersFollowTheNetworksSize(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.set("Max-Broadcast-Rate = 300", "max_channel_length=2"))
	checkNoError(t, f.set("max_channel_length=default"))
	checkParameters := func(signed *roster.Roster, minDelay time.Duration) {
		expected := roster.NewDefaultParameters(signed.ActiveCount())
		if signed.ActiveCount() >= roster.MinAnonymousMemberCount {
			expected.Fanout, expected.MergeLayer = append(expected.Fanout, 1, 1), expected.MergeLayer+2
			expected.MaxChannelLength = expected.ComputeChannelLimit(signed.ActiveCount(), signed.RelayCount())
			expected.MaxBurstSize = 1 // Almost none of the members relay.
		}
		if expected.MaxBroadcastRate = 300; !reflect.DeepEqual(signed.Parameters, expected) {
			t.Errorf("with %d members the parameters are %+v; expected %+v", signed.ActiveCount(), signed.Parameters, expected)
		}
		if activation := time.UnixMilli(int64(signed.ActivationRound * uint64(expected.RoundMs))); activation.Before(time.Now().Add(minDelay - time.Minute)) {
			t.Errorf("the activation is at %v; expected %v ahead", activation, minDelay)
		}
	}
	checkParameters(f.publishRoster(), smallNetworkActivationDelay)
	checkNoError(t, f.update(func(registry *registry) (err error) {
		for index := range 1000 {
			err = errors.Join(err, registry.activateEntry(&Desk{Name: fmt.Sprint("desk ", index)}, Entry{Keys: enrollment.MemberKeys{Identity: drawSeed()}}))
		}
		return err
	}))
	checkParameters(f.publishRoster(), largeNetworkActivationDelay)
}

func TestChannelLengthFallsWhenTheNetworkShrinks(t *testing.T) {
	network := Network{Overrides: []Override{{"max_channel_length", "18"}}}
	smallLimit := roster.NewDefaultParameters(roster.MinAnonymousMemberCount).MaxChannelLength
	for memberCount, expected := range map[int]uint32{designMemberCount: 18, roster.MinAnonymousMemberCount: smallLimit} {
		if parameters, err := network.resolveParameters(memberCount, memberCount); err != nil || parameters.MaxChannelLength != expected {
			t.Errorf("with %d members max_channel_length is %d, and the error %v; expected %d", memberCount, parameters.MaxChannelLength, err, expected)
		}
	}
}

func TestChannelLengthFallsWithTheShareOfRelays(t *testing.T) {
	full, err := Network{}.resolveParameters(designMemberCount, designMemberCount)
	checkNoError(t, err)
	half, err := Network{}.resolveParameters(designMemberCount, designMemberCount/2)
	checkNoError(t, err)
	if half.MaxChannelLength > full.MaxChannelLength/4 {
		t.Errorf("max_channel_length is %d if half of the members relay, and %d if all do",
			half.MaxChannelLength, full.MaxChannelLength)
	}
}

func TestOverridesOfTheFirstReleaseStayWithinThePromise(t *testing.T) {
	for _, override := range []Override{{"batch_size", "96"}, {"round_ms", "2800"}} {
		if err := (Network{Overrides: []Override{override}}).checkAnonymity(); err != nil {
			t.Errorf("%v: %v", override, err)
		}
	}
	twoPaths := Network{Overrides: []Override{{"fanout", "2,1,1,1,1,1,1,1,1,1,1,2"}}}
	checkError(t, twoPaths.checkAnonymity(), "would name the sender of")
	shortSlots := Network{Overrides: []Override{{"batch_size", "96"}, {"slot_ms", "360"}}}
	checkError(t, shortSlots.checkAnonymity(), "slot_ms is 360")
}

func TestRefusedParametersChangeNothing(t *testing.T) {
	f := newFixture(t)
	for assignment, expected := range seedtest.IterateMap(map[string]string{
		"fanout=3,3,3":            "would name the sender of",
		"retry_delay_ms=500":      "a retry would reveal",
		"max_channel_length=15":   "it would break the anonymity promise",
		"parity_fragments=2":      "running nodes cannot apply it",
		"batch_size=0":            "expected 1 to 1024",
		"batch_size=1,000":        "expected a number",
		"batch_size=9999999999":   "expected a number",
		"fault_bound=0,3":         "a point before any decimals",
		"batch_size=1\nslot_ms=1": "expected a number",
		"batchsize=1":             "no parameter is named",
		"batch_size":              "not NAME=VALUE",
	}) {
		checkError(t, f.set("max_broadcast_rate=300", assignment), expected)
	}
	if _, err := f.tryPublish(); !errors.Is(err, errUnchanged) {
		t.Errorf("the error is %v; expected no change", err)
	}
}

// passRoster gives the directory node of target the roster of source, as gossip would.
func passRoster(t *testing.T, source, target *fixture) {
	encoded, err := os.ReadFile(source.getPath(rosterFileName))
	checkNoError(t, err)
	directory := target.getPath("directory/data/rosters")
	checkNoError(t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "1.roster"), encoded, 0o600)))
}

func (f *fixture) restoreBackup() *fixture {
	path := filepath.Join(f.t.TempDir(), "backup")
	checkNoError(f.t, f.Backup(path))
	return &fixture{Operator: New(path), t: f.t, nextPort: 1000}
}

func TestRestoredRegistryAdoptsTheNetworksRoster(t *testing.T) {
	f := newFixture(t)
	issued := f.invite("North", time.Hour)
	restored := f.restoreBackup()
	north := f.joinAndCheckIn(f.newRequest(issued))
	checkNoError(t, f.Revoke([]string{"0"}))
	newest := f.publishRoster()
	passRoster(t, f, restored)
	_, err := restored.tryPublish()
	checkError(t, err, "did not sign")
	checkNoError(t, restored.Revoke([]string{"1"}))
	_, err = restored.Recover(false)
	checkNoError(t, err)
	checkError(t, restored.tryJoin(restored.newRequest(issued)), "cancelled or replaced")
	next := restored.publishRoster()
	checkNoError(t, newest.CheckUpdate(next.Certificate()))
	if next.IsActive(1) || next.IsActive(2) || next.Member(5) != newest.Member(5) || next.Member(5).Keys.Identity != north.Keys.Identity {
		t.Error("a revocation or the admission since the backup is lost")
	}
}

func TestStolenSigningKeyIsRetiredAndUndone(t *testing.T) {
	f := newFixture(t)
	thief := f.restoreBackup()
	checkError(t, thief.RotateSigningKey(thief.GetOperatorKeyFile()), "read key file")
	thief.admit("spy")
	checkNoError(t, thief.Revoke([]string{"0"}))
	var offers rotation.Queue
	listed, onionKey := thief.publishRoster(), keys.OnionPublic{9}
	checkNoError(t, offers.Add(listed, 2, rotation.Offer{Listed: listed.Member(2).Keys.Onion, Next: onionKey}))
	forged, err := thief.publish(time.Now(), 0, &offers, skipListing)
	checkNoError(t, err)
	passRoster(t, thief, f)

	checkNoError(t, f.RotateSigningKey(f.GetOperatorKeyFile()))
	_, err = f.Recover(false)
	checkNoError(t, err)
	_, err = f.Readmit([]string{"0"})
	checkNoError(t, err)
	next := f.publishRoster()
	checkNoError(t, forged.CheckUpdate(next.Certificate()))
	if !next.IsActive(1) || next.IsActive(5) {
		t.Error("the forged revocation or admission is still in force")
	}
	if next.Member(2).Keys.Onion != onionKey {
		t.Error("the roster lists an onion key that its relay has erased")
	}
	thief.admit("second spy")
	checkError(t, next.CheckUpdate(thief.publishRoster().Certificate()), "expected more than")
}

func TestConcurrentCommandsAllTakeEffect(t *testing.T) {
	f := newFixture(t)
	var commands sync.WaitGroup
	for index := range 16 {
		commands.Go(func() {
			if _, err := New(f.path).Invite([]Invitee{{Name: fmt.Sprint("desk ", index)}}, time.Hour, false); err != nil {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	if desks, err := f.ListDesks(); len(desks) != 5+16 {
		t.Errorf("got %d desks and error %v; expected 21", len(desks), err)
	}
	_, err := f.Create(Addresses{Directory: testDirectoryAddress})
	checkError(t, err, "already holds a network")
	checkNoError(t, f.update(func(registry *registry) error {
		registry.Version++
		return nil
	}))
	_, err = f.ListDesks()
	checkError(t, err, "has format version 2")
}

func TestAlarmFollowsLastingFaultsOnly(t *testing.T) {
	f := newFixture(t)
	network, err := f.ReadNetwork()
	checkNoError(t, err)
	newest, err := f.readRoster(network.Operator)
	checkNoError(t, err)
	server := &server{operator: New(t.TempDir())}
	server.state.Store(&publication{network: network, newest: newest})
	for _, phase := range []struct {
		sampleCount                   int
		reachableShare, excludedShare float64
		expected                      string
	}{{300, 0.9, 0.1, "0"}, {5, 0.5, 0.1, "0"}, {300, 0.9, 0.2, "1"}, {300, 0.9, 0, "0"}, {300, 0.7, 0, "1"}} {
		for range phase.sampleCount {
			server.health.recordStatus(client.Status{MemberCount: 5, HasBitmap: true, HopSuccess: 1, ReachableShare: phase.reachableShare, ExcludedShare: phase.excludedShare})
		}
		if metrics := string(formatMetrics(server.describeHealth())); !strings.Contains(metrics, "\ntreecast_operator_fault_bound_near "+phase.expected) {
			t.Errorf("after %+v the metrics are:\n%s", phase, metrics)
		}
	}
}

func TestAlertRulesAndGuideNameRealMetrics(t *testing.T) {
	metrics := string(formatMetrics(Health{Directories: DirectoryHealth{IsKnown: true}}))
	for _, path := range []string{"../../../deploy/alerts.yml", "../../../docs/operator.md"} {
		text, err := os.ReadFile(path)
		checkNoError(t, err)
		for _, name := range regexp.MustCompile(`treecast_operator_\w+`).FindAllString(string(text), -1) {
			if !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s names the metric %s, which does not exist", path, name)
			}
		}
	}
}

const (
	smallNetworkActivationDelay = 20 * time.Second
	largeNetworkActivationDelay = 15 * time.Minute
)
