package diagnosis

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/transport"
	"treecast/internal/host/wait"
	"treecast/internal/testutil/rostertest"
)

var (
	relayAddress = netip.MustParseAddrPort("192.0.2.1:7400")

	silent         = transport.CheckResult{}
	connected      = transport.CheckResult{Stage: transport.CheckConnected}
	older          = transport.CheckResult{Stage: transport.CheckAnswered, Version: wire.Version - 1}
	newer          = transport.CheckResult{Stage: transport.CheckAnswered, Version: wire.Version + 1}
	unlisted       = transport.CheckResult{Stage: transport.CheckAnswered, Version: wire.Version}
	listed         = newListedResult(relayAddress.Addr(), false)
	moved          = newListedResult(relayAddress.Addr().Next(), false)
	storageFailing = transport.CheckResult{Stage: transport.CheckAnswered, Version: wire.Version, IsListed: true, IsStorageFailing: true}
	truncated      = newListedResult(relayAddress.Addr(), true)
)

func newListedResult(observedIP netip.Addr, isPaddingLost bool) transport.CheckResult {
	return transport.CheckResult{
		Stage:         transport.CheckAnswered,
		Version:       wire.Version,
		IsListed:      true,
		ObservedIP:    observedIP,
		IsPaddingLost: isPaddingLost,
	}
}

func findCode(observed evidence) string {
	if cause := observed.findCause(); cause != nil {
		return cause.Code
	}
	return ""
}

func TestEachCauseIsNamedWhateverOneRelayClaims(t *testing.T) {
	for _, test := range []struct {
		result   transport.CheckResult
		observed evidence
		expected string
	}{
		{silent, evidence{answeredProbeCount: 100}, client.WarningTCPBlocked},
		{connected, evidence{answeredProbeCount: 100}, client.WarningTCPBlocked},
		{truncated, evidence{answeredProbeCount: 100}, client.WarningMTUTooSmall},
		{listed, evidence{answeredProbeCount: 100, newerNeighborCount: 2}, client.WarningUpgradeRequired},
		{silent, evidence{}, client.WarningNetworkUnreachable},
		{listed, evidence{}, client.WarningUDPBlocked},
		{listed, evidence{relayAddress: relayAddress}, client.WarningUDPBlocked},
		{moved, evidence{relayAddress: relayAddress, isRelayIPLocal: true}, client.WarningUDPBlocked},
		{moved, evidence{relayAddress: relayAddress}, client.WarningAddressChanged},
		{unlisted, evidence{}, client.WarningNotListed},
		{storageFailing, evidence{}, client.WarningRelayStorageFailed},
		{listed, evidence{roundTrips: []time.Duration{1100 * time.Millisecond, 2 * time.Second}}, client.WarningRoundTripTooLong},
		{listed, evidence{roundTrips: []time.Duration{2 * time.Second}}, client.WarningUDPBlocked},
		{older, evidence{}, client.WarningPeersOutdated},
		{older, evidence{answeredProbeCount: 30}, client.WarningPeersOutdated},
		{newer, evidence{}, client.WarningUpgradeRequired},
		// A node that is catching up, and one in a minority.
		{listed, evidence{answeredProbeCount: 100, newerNeighborCount: 1}, ""},
		{listed, evidence{answeredProbeCount: 100, outboundLinkCount: 6, newerNeighborCount: 2}, ""},
		{listed, evidence{answeredProbeCount: 30}, ""},
		{silent, evidence{answeredProbeCount: 30}, ""},
	} {
		for _, size := range []int{roster.MinRelayCount - 1, sampleSize} {
			for _, lie := range []transport.CheckResult{silent, connected, older, newer, unlisted, listed, moved, truncated} {
				observed := test.observed
				observed.sentProbeCount = 100
				observed.results = append(
					[]transport.CheckResult{lie},
					slices.Repeat([]transport.CheckResult{test.result}, size-1)...)
				if code := findCode(observed); code != test.expected {
					t.Errorf("%+v has the cause %q; expected %q", observed, code, test.expected)
				}
			}
		}
	}
}

func TestNoSampleOfLiarsBlamesTheNetworkOfANodeWithProbesAndLinks(t *testing.T) {
	for _, lie := range []transport.CheckResult{silent, connected, older, newer, unlisted, moved, truncated} {
		observed := evidence{
			results: slices.Repeat([]transport.CheckResult{lie}, sampleSize), relayAddress: relayAddress,
			sentProbeCount: 100, answeredProbeCount: 65, outboundLinkCount: 5,
		}
		if code := findCode(observed); code != "" {
			t.Errorf("a sample of %+v has the cause %q; expected none", lie, code)
		}
	}
}

// noteRelays keeps every note. If it lies, it returns each earlier one in turn.
type noteRelays struct {
	Network
	mutex          sync.Mutex
	notes          map[roster.Index][]transport.Note
	isLying        bool
	checkCount     atomic.Int64
	smallOnlyCount atomic.Int32
}

func (relays *noteRelays) CheckRelay(
	_ context.Context,
	relay roster.Index,
	request transport.CheckRequest,
) transport.CheckResult {
	relays.mutex.Lock()
	defer relays.mutex.Unlock()
	relays.checkCount.Add(1)
	stored := append([]transport.Note{{}}, relays.notes[relay]...)
	if !relays.isLying {
		stored = stored[len(stored)-1:]
	}
	var next transport.Note
	for _, note := range stored {
		next = request.ReplaceNote(note)
	}
	relays.notes[relay] = append(relays.notes[relay], next)
	return listed
}

func (relays *noteRelays) ProbeDatagramSize(context.Context, []roster.Index) int {
	return int(relays.smallOnlyCount.Load())
}

func (*noteRelays) MeasureRoundTrips(ctx context.Context, _ []roster.Index, timeout time.Duration) []time.Duration {
	_ = wait.Sleep(ctx, timeout)
	return nil
}

func (*noteRelays) TakeNewerNeighborCount() int { return 0 }

// workingStatus is not ready, for a reason that the rate of checks must not reveal.
var workingStatus = node.Status{OutboundLinkCount: 8, Warnings: []node.Warning{{Code: node.WarningCheckingChannels}}}

func startCopy(
	t *testing.T,
	network rostertest.Network,
	self roster.Index,
	relays *noteRelays,
	status node.Status,
) (diagnoser *Diagnoser, stop func()) {
	diagnoser, err := New(Config{
		Self: self, Key: network.Keys[self].Transport, Network: relays, Logger: slog.New(slog.DiscardHandler),
		GetState: func() (*roster.Roster, node.Status) { return network.Roster, status },
	})
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	go diagnoser.Run(ctx)
	return diagnoser, stop
}

func TestBothCopiesWarnUntilOneHasStopped(t *testing.T) {
	checkBothCopiesWarn(t, workingStatus)
	// The copy of a relay gets no datagrams, and so checks more often than the original.
	checkBothCopiesWarn(t, node.Status{})
}

func checkBothCopiesWarn(t *testing.T, duplicateStatus node.Status) {
	network := rostertest.NewNetwork(t, 100, nil)
	synctest.Test(t, func(t *testing.T) {
		relays := &noteRelays{notes: map[roster.Index][]transport.Note{}}
		original, _ := startCopy(t, network, 7, relays, workingStatus)
		time.Sleep(time.Hour + time.Second)
		if synctest.Wait(); relays.checkCount.Load() != sampleSize*int64(time.Hour/workingInterval) {
			t.Errorf(
				"a working node ran %d checks in an hour; expected %d per %v",
				relays.checkCount.Load(),
				sampleSize,
				workingInterval,
			)
		}
		duplicate, stopDuplicate := startCopy(t, network, 7, relays, duplicateStatus)
		time.Sleep(workingInterval + pollInterval)
		for range 100 {
			time.Sleep(7 * time.Second)
			for _, diagnoser := range []*Diagnoser{original, duplicate} {
				if warnings := diagnoser.ListWarnings(
					workingStatus,
				); !slices.Equal(
					warnings,
					[]node.Warning{warningDuplicate},
				) {
					t.Fatalf("the warnings are %v; expected that of a second copy", warnings)
				}
			}
		}
		stopDuplicate()
		time.Sleep(proofLifetime)
		if warnings := original.ListWarnings(workingStatus); warnings != nil {
			t.Errorf("the warnings are %v after the copy has stopped; expected none", warnings)
		}
	})
}

func TestReplayedNotesOfEarlierRunsAndOtherDesksProveNoCopy(t *testing.T) {
	network := rostertest.NewNetwork(t, 4, nil)
	synctest.Test(t, func(t *testing.T) {
		relays := &noteRelays{notes: map[roster.Index][]transport.Note{}, isLying: true}
		startCopy(t, network, 1, relays, workingStatus)
		for range 4 {
			diagnoser, stop := startCopy(t, network, 0, relays, workingStatus)
			for range 100 {
				if time.Sleep(time.Second); diagnoser.ListWarnings(workingStatus) != nil {
					t.Fatal("a restart counts as a second copy")
				}
			}
			stop()
		}
	})
}

func TestLossOfLargeDatagramsNeedsTwoRelaysAndEndsWithOneAnswer(t *testing.T) {
	network := rostertest.NewNetwork(t, 10, nil)
	synctest.Test(t, func(t *testing.T) {
		relays := &noteRelays{notes: map[roster.Index][]transport.Note{}}
		diagnoser, _ := startCopy(t, network, 0, relays, workingStatus)
		for _, step := range []struct{ smallOnlyCount, expectedWarningCount int }{{0, 0}, {1, 0}, {2, 1}, {0, 0}} {
			relays.smallOnlyCount.Store(int32(step.smallOnlyCount))
			time.Sleep(workingInterval + pollInterval)
			if warnings := diagnoser.ListWarnings(workingStatus); len(warnings) != step.expectedWarningCount {
				t.Errorf("%+v: the warnings are %v", step, warnings)
			}
		}
	})
}

func TestOnlyTheOperatorsRefusalMakesAnUnlistedDeskRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isRefused, requestCount := false, 0
		diagnoser := &Diagnoser{Config: Config{IsKeyRefused: func(context.Context) bool {
			requestCount++
			return isRefused
		}}}
		checkCode := func(cause, expected string, expectedRequestCount int) {
			t.Helper()
			actual := diagnoser.confirmRevocation(t.Context(), newWarning(cause, "")).Code
			if actual != expected || requestCount != expectedRequestCount {
				t.Errorf("%s became %s after %d requests; expected %s after %d",
					cause, actual, requestCount, expected, expectedRequestCount)
			}
		}
		checkCode(client.WarningUDPBlocked, client.WarningUDPBlocked, 0)
		checkCode(client.WarningNotListed, client.WarningNotListed, 1)
		isRefused = true
		checkCode(client.WarningNotListed, client.WarningNotListed, 1)
		time.Sleep(workingInterval)
		checkCode(client.WarningNotListed, client.WarningRevoked, 2)
	})
}
