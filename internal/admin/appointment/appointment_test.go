package appointment

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/transporttest"
)

const relayCount = 7

// fakeNetwork has real transports, behind which each relay holds an epoch and a list of checkpoints.
type fakeNetwork struct {
	rostertest.Network
	t          *testing.T
	record     Record
	transports []*transport.Transport
	// missesCall, if not nil, selects the calls that time out.
	missesCall atomic.Pointer[func(roster.Index, Request) bool]

	mutex  sync.Mutex
	relays [relayCount]fakeRelay
	// withheld, if not nil, is a position that most relays never get, so no later one is replicated.
	withheld *chain.Position
}

type fakeRelay struct {
	report      Report
	epoch       *chain.Epoch
	checkpoints []*chain.Checkpoint
	// clockOffset is its network time minus the operator's clock.
	clockOffset time.Duration
	// prepareHandover runs before the relay checks a handover. If it is nil, the relay knows no handovers.
	prepareHandover func()
	// isLoaded: it signs two checkpoints before each answer, until isPaused.
	isLoaded, isPaused bool
	// editReport, if not nil, changes each answer.
	editReport func(*Report)
}

func getDirectoryKey(member roster.Index) (ed25519.PrivateKey, chain.DirectoryKey) {
	private := ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), byte(member)))
	return private, chain.DirectoryKey(private.Public().(ed25519.PublicKey))
}

func checkNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v; expected one with %q", err, expected)
	}
}

// startFakeNetwork returns a network in epoch 1, whose single directory is member 0.
func startFakeNetwork(t *testing.T) *fakeNetwork {
	addresses := transporttest.FindFreeAddresses(t, relayCount)
	network := &fakeNetwork{t: t, record: Record(t.TempDir())}
	network.Network = rostertest.NewNetwork(t, relayCount, func(_ *roster.Parameters, members []roster.Member) {
		for index := range members {
			members[index].Keys, members[index].Address = keys.NewMemberPrivate([keys.Size]byte{byte(index)}).Public(), addresses[index]
		}
	})
	first := network.signEpoch(nil, chain.Header{})
	for member := range roster.Index(relayCount) {
		network.relays[member].epoch = first
		listener, err := transport.Listen(t.Context(), transport.Config{Roster: network.Roster, Self: member, Keys: keys.NewMemberPrivate([keys.Size]byte{byte(member)})})
		checkNoError(t, err)
		listener.SetOperatorHandler(func(session *tls.Conn) {
			AnswerCall(session, network.Roster, func(request Request) (Report, error) {
				if missesCall := network.missesCall.Load(); missesCall != nil && (*missesCall)(member, request) {
					_, _ = session.Read(make([]byte, 1)) // It returns at the call's timeout.
					time.Sleep(time.Second)
				}
				return network.answerRequest(member, request)
			})
		})
		listener.Start()
		t.Cleanup(listener.Close)
		network.transports = append(network.transports, listener)
	}
	return network
}

// signEpoch records an epoch, and gives it to no relay.
func (network *fakeNetwork) signEpoch(previous *chain.Epoch, base chain.Header) *chain.Epoch {
	_, key := getDirectoryKey(0)
	recorded, _ := network.record.Read(network.Operator.Public())
	epoch, err := chain.SignEpoch(network.Operator, recorded.ID()+1, previous, base, chain.IndexInherited, []chain.Directory{{Key: key}})
	checkNoError(network.t, err)
	checkNoError(network.t, network.record.write(epoch))
	return epoch
}

func (network *fakeNetwork) answerRequest(member roster.Index, request Request) (report Report, err error) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	relay := &network.relays[member]
	if request.NeedsKey {
		_, relay.report.Key = getDirectoryKey(member)
	}
	if relay.isPaused = relay.isPaused || request.PausesChain; relay.isLoaded && !relay.isPaused {
		network.appendCheckpoint(relay, 'a')
		network.appendCheckpoint(relay, 'a')
	}
	if request.Handover != nil && relay.prepareHandover != nil {
		relay.prepareHandover()
		next, err := chain.ParseEpoch(request.Handover, network.Operator.Public())
		if err == nil && CanHandOver(relay.epoch, next, relay.checkpoints[len(relay.checkpoints)-1].ReplicatedEnd) {
			request.Epoch = request.Handover
		}
	}
	if request.Epoch != nil {
		if relay.epoch, err = chain.ParseEpoch(request.Epoch, network.Operator.Public()); err != nil {
			return report, err
		}
		relay.checkpoints = nil
		network.appendCheckpoint(relay, 0)
	}
	report = relay.report
	report.Epoch, report.Time = relay.epoch.Bytes(), clock.Network(time.Now().Add(relay.clockOffset).UnixNano())
	for _, checkpoint := range relay.checkpoints {
		if request.Position == nil || checkpoint.Listed.Contains(*request.Position) {
			report.Checkpoint = checkpoint.Bytes()
		}
	}
	if relay.editReport != nil {
		relay.editReport(&report)
	}
	return report, nil
}

// appendCheckpoint lists one message of a branch, and calls the previous checkpoint replicated.
func (network *fakeNetwork) appendCheckpoint(relay *fakeRelay, branch byte) {
	previous := relay.epoch.Base
	if count := len(relay.checkpoints); count > 0 {
		previous = relay.checkpoints[count-1].Header
	}
	header := chain.Header{
		Epoch: relay.epoch.ID(), Height: previous.Height + 1, Previous: previous.ComputeHash(), HistoryHash: previous.ExtendHistoryHash(),
		Listed: chain.Range{First: previous.Listed.End}, IndexHash: (&chain.IndexRecord{ID: message.ID{branch}}).ExtendHash(previous.IndexHash),
		ReplicatedHeight: previous.Height, ReplicatedEnd: previous.Listed.End, ReplicatedHash: previous.ExtendHistoryHash(),
	}
	if network.withheld != nil && header.ReplicatedEnd > *network.withheld {
		header.ReplicatedHeight, header.ReplicatedEnd, header.ReplicatedHash = previous.ReplicatedHeight, previous.ReplicatedEnd, previous.ReplicatedHash
	}
	checkpoint := chain.NewCheckpoint(header, []chain.Listing{{ID: message.ID{branch}}}, nil)
	var signatures []chain.Signature
	for signer, directory := range relay.epoch.GetTerm().Directories[:relay.epoch.GetTerm().GetQuorum()] {
		private, _ := getDirectoryKey(directory.Member)
		signatures = append(signatures, checkpoint.Sign(network.Roster.NetworkID(), signer, private))
	}
	relay.checkpoints = append(relay.checkpoints, checkpoint.WithSignatures(signatures))
}

// setChains gives each relay one checkpoint per letter, which names its branch, and member 0 an index.
func (network *fakeNetwork) setChains(indexEnd chain.Position, chains ...string) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.relays[0].report.Index.End = indexEnd
	_, network.relays[0].report.Key = getDirectoryKey(0)
	for member, branches := range chains {
		for _, branch := range []byte(branches) {
			network.appendCheckpoint(&network.relays[member], branch)
		}
	}
}

func (network *fakeNetwork) publishEpoch(members ...roster.Index) (*chain.Epoch, error) {
	ctx, cancel := context.WithTimeout(network.t.Context(), time.Minute)
	defer cancel()
	return network.newAppointment(members...).Publish(ctx)
}

func (network *fakeNetwork) newAppointment(members ...roster.Index) Appointment {
	return Appointment{
		Roster: network.Roster, Operator: network.Operator, Record: network.record,
		ChooseMembers:  func(_, _ []roster.Index) ([]roster.Index, error) { return members, nil },
		DescribeMember: func(member roster.Index) string { return fmt.Sprint("member ", member) },
	}
}

func TestEpochStartsFromTheNewestUndisputedCheckpoint(t *testing.T) {
	for name, test := range map[string]struct {
		indexEnd       chain.Position
		chains         []string
		expectedHeight chain.Height
		expectedSource chain.IndexSource
	}{
		"one relay is ahead":      {3, []string{"aa", "a", "aaa", "aa"}, 3, chain.IndexInherited},
		"the index is behind":     {2, []string{"aa", "a", "aaa", "aa"}, 3, chain.IndexFromFloor},
		"nothing is listed":       {0, nil, 0, chain.IndexInherited},
		"two branches":            {5, []string{"aaaaa", "aabbb", "aaaaa", "aabbbb"}, 2, chain.IndexInherited},
		"two branches from start": {2, []string{"aa", "bb"}, 0, chain.IndexInherited},
	} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			network.setChains(test.indexEnd, test.chains...)
			epoch, err := network.publishEpoch(1, 2, 3, 4)
			checkNoError(t, err)
			if epoch.Number() != 2 || epoch.Base.Height != test.expectedHeight || epoch.IndexSource != test.expectedSource {
				t.Errorf("epoch %d has base %d and index source %d; expected 2, %d and %d",
					epoch.Number(), epoch.Base.Height, epoch.IndexSource, test.expectedHeight, test.expectedSource)
			}
		})
	}
}

func TestForgedCheckpointIsNoBase(t *testing.T) {
	network := startFakeNetwork(t)
	network.relays[6].checkpoints = []*chain.Checkpoint{chain.NewCheckpoint(chain.Header{Epoch: 1, Height: 9}, nil, nil).WithSignatures([]chain.Signature{{}})}
	network.relays[6].report.HasConflict = true
	network.setChains(2, "aa", "aa")
	epoch, err := network.publishEpoch(1)
	if checkNoError(t, err); epoch.Base.Height != 2 {
		t.Errorf("the base has height %d; expected 2", epoch.Base.Height)
	}
}

func TestUnpublishedEpochIsSupersededAndVoidsNothing(t *testing.T) {
	network := startFakeNetwork(t)
	unpublished := network.signEpoch(network.relays[0].epoch, chain.Header{})
	network.setChains(3, "aaa", "aaa")
	epoch, err := network.publishEpoch(1)
	if checkNoError(t, err); epoch.ID() <= unpublished.ID() || epoch.GetValidEnd(1) != 3 {
		t.Errorf("epoch %d keeps %d positions of epoch 1; expected an ID above %d and 3 positions", epoch.ID(), epoch.GetValidEnd(1), unpublished.ID())
	}
}

// TestPositionsOfAnAbandonedBranchAreUndone has the side of a node that has applied them.
func TestListingsOfAnEpochThatOnlyAMinorityHasAreVoid(t *testing.T) {
	network := startFakeNetwork(t)
	network.setChains(4, "aaaa", "aaaa")
	cutOff := fakeRelay{epoch: network.signEpoch(network.relays[0].epoch, network.relays[0].checkpoints[0].Header)}
	network.appendCheckpoint(&cutOff, 'b')
	for range 2 {
		epoch, err := network.publishEpoch(0)
		if checkNoError(t, err); epoch.GetValidEnd(1) != 4 {
			t.Errorf("epoch %d keeps %d positions of epoch 1; expected 4", epoch.ID(), epoch.GetValidEnd(1))
		}
		checkErrorText(t, epoch.VerifyCheckpoint(network.Roster.NetworkID(), cutOff.checkpoints[0]), "is not part of")
	}
}

// The minority's chain is the longer one, and the same directory signs both.
func TestLaterOfTwoEpochsWithOneNumberIsContinued(t *testing.T) {
	network := startFakeNetwork(t)
	network.setChains(9, "a")
	first := network.relays[0].epoch
	cutOff, repeated := network.signEpoch(first, network.relays[0].checkpoints[0].Header), network.signEpoch(first, chain.Header{})
	for member := range network.relays {
		network.relays[member].epoch, network.relays[member].checkpoints = repeated, nil
	}
	network.relays[2].epoch = cutOff
	network.setChains(9, "aaa", "aaa", "bbbbbb")
	expected := network.relays[0].checkpoints[2].Header
	epoch, err := network.publishEpoch(0)
	if checkNoError(t, err); epoch.Number() != 3 || epoch.Base != expected {
		t.Errorf("epoch %d has the base %+v; expected epoch 3 and %+v", epoch.Number(), epoch.Base, expected)
	}
}

func TestEpochHasAGapUnlessTheRelaysRuleOutALoss(t *testing.T) {
	for name, test := range map[string]struct {
		isErased       bool
		restartedCount int
		heldEnd        chain.Position
		expectsGap     bool
		expectedEnd    chain.Position
	}{
		"only the directory is lost":   {true, 3, 2, false, 2},
		"all relays have restarted":    {false, relayCount, 2, false, 3},
		"most may have been restored":  {true, 4, 2, true, 2},
		"a message has no holder left": {true, 0, 1, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t)
			network.setChains(3, "aaa", "aaa")
			network.mutex.Lock()
			if network.relays[1].report.Held = []chain.Range{{End: test.heldEnd}}; test.isErased {
				network.relays[0].report = Report{}
			}
			for member := range test.restartedCount {
				network.relays[member].report.FollowedSince = clock.Network(time.Now().UnixNano())
			}
			network.mutex.Unlock()
			epoch, err := network.publishEpoch(1)
			if checkNoError(t, err); epoch.Gap.Until != 0 != test.expectsGap || epoch.Base.Listed.End != test.expectedEnd {
				t.Errorf("the epoch has the gap %+v and %d positions; expected a gap: %t, and %d", epoch.Gap, epoch.Base.Listed.End, test.expectsGap, test.expectedEnd)
			}
		})
	}
}

func TestEpochAndItsGapHaveTheTimeOfMostRelays(t *testing.T) {
	for _, offset := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		network := startFakeNetwork(t)
		network.setChains(3, "aaa", "aaa")
		network.mutex.Lock()
		network.relays[0].report = Report{}
		for member, clockOffset := range [relayCount]time.Duration{100 * offset, offset, offset, 100 * offset, offset, offset, 100 * offset} {
			network.relays[member].clockOffset = clockOffset
		}
		network.mutex.Unlock()
		start := time.Now().Add(offset).Truncate(time.Microsecond)
		epoch, err := network.publishEpoch(1)
		checkNoError(t, err)
		for name, actual := range map[string]time.Time{"ID": time.UnixMicro(int64(epoch.ID())), "Gap.Until": time.Unix(0, int64(epoch.Gap.Until))} {
			if actual.Before(start) || actual.After(time.Now().Add(offset)) {
				t.Errorf("with a clock offset of %v, %s is %v after the network time of the appointment's start", offset, name, actual.Sub(start))
			}
		}
	}
}

func TestNothingIsSignedWithoutAMajorityOrAKey(t *testing.T) {
	network := startFakeNetwork(t)
	for _, stopped := range network.transports[4:] {
		stopped.Close()
	}
	_, err := network.publishEpoch(1, 2, 3, 4)
	checkErrorText(t, err, "cannot get the directory key of member 4")
	network.transports[3].Close()
	_, err = network.publishEpoch(1)
	checkErrorText(t, err, "only 3 of 7 relays answer")
	if recorded, err := network.record.Read(network.Operator.Public()); recorded.ID() != 1 {
		t.Errorf("epoch %d is recorded, with error %v; expected 1", recorded.ID(), err)
	}
}

func TestRegistryVersionNeedsAQuorumOfTheEpoch(t *testing.T) {
	network := startFakeNetwork(t)
	epoch, err := network.publishEpoch(1, 2, 3, 4)
	checkNoError(t, err)
	caller, listed := Caller{Roster: network.Roster, Signer: NewOfflineSigner(network.Operator)}, chain.RegistryVersion{Serial: 2}
	reportVersion := func(version chain.RegistryVersion, members ...roster.Index) (chain.RegistryVersion, error) {
		network.mutex.Lock()
		for _, member := range members {
			network.relays[member].report.Registry = &version
		}
		network.mutex.Unlock()
		return ExchangeRegistry(t.Context(), caller, epoch, nil)
	}
	_, err = reportVersion(chain.RegistryVersion{Serial: 1}, 0, 1, 2)
	checkErrorText(t, err, "2 of 4 agree")
	_, err = reportVersion(listed, 3, 4)
	checkErrorText(t, err, "2 of 4 agree")
	if actual, err := reportVersion(listed, 2); err != nil || actual != listed {
		t.Errorf("the version is %v, with error %v; expected %v", actual, err, listed)
	}
	_, err = network.publishEpoch(1, 2, 3, 4)
	checkNoError(t, err)
	_, err = reportVersion(listed)
	checkErrorText(t, err, "0 of 4 agree")
}

func TestOnlyTheOperatorKeyCreatesADatabase(t *testing.T) {
	network := startFakeNetwork(t)
	online := Caller{Roster: network.Roster, Signer: roster.NewSigner(network.Operator, keys.NewSigningPrivate([keys.Size]byte{1}), network.Roster.Serial)}
	_, err := online.CallRelay(t.Context(), 1, Request{NeedsKey: true})
	checkErrorText(t, err, "only the operator key")
	_, err = Caller{Roster: network.Roster, Signer: NewOfflineSigner(keys.NewOperatorPrivate([keys.Size]byte{99}))}.CallRelay(t.Context(), 1, Request{})
	checkErrorText(t, err, "not signed by this network's operator")

	// Member 2 passes on a request that it has received.
	signer, replayed := NewOfflineSigner(network.Operator), signedRequest{Request: []byte(`{"needs_key":true}`)}
	var report Report
	checkNoError(t, transport.CallRelay(t.Context(), network.Roster, 2, func(session *tls.Conn) error {
		digest, err := computeDigest(session, replayed.Request)
		replayed.Delegation, replayed.Signature = signer.Delegation, signer.Key.Sign(digest)
		return err
	}))
	checkNoError(t, transport.CallRelay(t.Context(), network.Roster, 1, func(session *tls.Conn) error {
		checkNoError(t, json.NewEncoder(session).Encode(replayed))
		return json.NewDecoder(session).Decode(&report)
	}))
	if report.Error == "" {
		t.Error("a replayed request was answered")
	}
	if report, err = online.CallRelay(t.Context(), 1, Request{}); err != nil || report.Key != (chain.DirectoryKey{}) {
		t.Errorf("the report has the key %x and the error %v; expected neither", report.Key, err)
	}
}
