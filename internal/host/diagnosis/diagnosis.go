// Package diagnosis names the cause when a node cannot work: a blocked protocol, another wire
// version, a changed address, a closed port, or a second running copy of the desk.
//
// It checks a few relays on a timer that depends only on the node's connection, never on its
// outbox or a status request. It only warns, except that the core learns of a closed port and of lost cells.
package diagnosis

import (
	"context"
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"treecast/client"
	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
	"treecast/internal/host/wait"
)

const (
	// sampleSize relays are checked at once. At the fault bound, 2 or more are honest
	// and online 95 times in 100.
	sampleSize = 5
	// confirmationSize relays decide once those have shown a cause. With 22% colluders, they are
	// most of the first sample 7 times in 100, and of this one once in 1,000.
	confirmationSize = 25
	// A working node checks every workingInterval, for the causes that show no symptom. Any other
	// checks after each pollInterval, and counts its probes for a further probeWindow.
	workingInterval = 30 * time.Second
	pollInterval    = 3 * time.Second
	probeWindow     = 3 * time.Second
	// sizeProbeCount probes in a row must show that large datagrams are lost, so that random loss does not.
	sizeProbeCount = 3
	// keyCheckTimeout bounds how long a silent operator's service delays a diagnosis.
	keyCheckTimeout = 5 * time.Second
)

// Network is a transport.Transport.
type Network interface {
	CheckRelay(ctx context.Context, relay roster.Index, request transport.CheckRequest) transport.CheckResult
	ProbeDatagramSize(ctx context.Context, relays []roster.Index) (smallOnlyCount int)
	MeasureRoundTrips(ctx context.Context, relays []roster.Index, timeout time.Duration) []time.Duration
	TakeNewerNeighborCount() int
	TestPort(ctx context.Context, relay roster.Index) transport.PortTestResult
	RequestPortTest(ctx context.Context, tester roster.Index) (result transport.PortTestResult, isAnswered bool)
}

// Config connects a Diagnoser to its node.
type Config struct {
	Self    roster.Index
	Key     keys.TransportPrivate
	Network Network
	// GetState returns the roster in force and the core's status.
	GetState func() (*roster.Roster, node.Status)
	// IsKeyRefused, if not nil, reports whether the operator's service refuses the node's key.
	IsKeyRefused func(context.Context) bool
	// ReportMove, if not nil, is called after each check that finds this relay at another IP address than the listed one.
	ReportMove func(context.Context)
	// RecordPortTest, if not nil, gets the result of each test of this relay's own port.
	RecordPortTest func(isUDPClosed bool)
	// RecordSizeProbe, if not nil, gets the result of each test of large datagrams.
	RecordSizeProbe func(areLargeDatagramsLost bool)
	// RecordPortSurvey, if not nil, makes the node test the ports of the other relays, and gets each result.
	RecordPortSurvey func(PortSurvey)
	Logger           *slog.Logger
}

// Diagnoser holds the latest diagnosis.
type Diagnoser struct {
	Config
	copies *copyDetector
	// cause is nil if the latest check found none.
	cause atomic.Pointer[rosterCause]
	// closedPort is nil unless other members cannot reach this relay.
	closedPort atomic.Pointer[node.Warning]
	// areLargeDatagramsLost: cells cannot leave, although the node may be ready.
	areLargeDatagramsLost atomic.Bool
	// wasKeyRefused is the result of IsKeyRefused at keyCheckedAt.
	wasKeyRefused bool
	keyCheckedAt  time.Time
}

// rosterCause applies only to the roster whose relays were checked, because the next may have others.
type rosterCause struct {
	node.Warning
	rosterSerial uint64
}

// New returns a Diagnoser that has not checked yet.
func New(config Config) (*Diagnoser, error) {
	copies, err := newCopyDetector(deriveSecret(config.Key, "treecast check note"))
	return &Diagnoser{Config: config, copies: copies}, err
}

func deriveSecret(key keys.TransportPrivate, purpose string) [sha256.Size]byte {
	return sha256.Sum256(append([]byte(purpose), key[:]...))
}

// Run checks until ctx ends.
func (diagnoser *Diagnoser) Run(ctx context.Context) {
	var portMonitors sync.WaitGroup
	defer portMonitors.Wait()
	portMonitors.Go(func() { diagnoser.monitorOwnPort(ctx) })
	if diagnoser.RecordPortSurvey != nil {
		portMonitors.Go(func() { diagnoser.monitorRelayPorts(ctx) })
	}
	var checkedAt time.Time
	var loggedWarnings []node.Warning
	for wait.SleepAligned(ctx, pollInterval) == nil {
		members, status := diagnoser.GetState()
		if cause := diagnoser.cause.Load(); cause != nil && isRepeatedByCore(cause.Warning, status) && time.Since(checkedAt) < workingInterval {
			continue // Such a desk reads, and can stay so for years.
		}
		if status.MayBeCutOff() || time.Since(checkedAt) >= workingInterval {
			checkedAt = time.Now()
			var found *rosterCause
			if cause := diagnoser.diagnose(ctx, members, status); cause != nil {
				found = &rosterCause{*cause, status.RosterSerial}
			}
			diagnoser.cause.Store(found)
			if found != nil && found.Code == client.WarningAddressChanged && diagnoser.ReportMove != nil {
				diagnoser.ReportMove(ctx)
			}
			diagnoser.checkDatagramSize(ctx, members)
		} else if diagnoser.cause.Store(nil); diagnoser.suspectsNewLoss(ctx, members) {
			diagnoser.checkDatagramSize(ctx, members)
		}
		warnings := diagnoser.listCauses(status)
		for _, warning := range warnings {
			if !slices.Contains(loggedWarnings, warning) {
				diagnoser.Logger.Warn(warning.Message, "code", warning.Code)
			}
		}
		loggedWarnings = warnings
	}
}

// ListWarnings returns the causes that apply to a node with this status, and that it does not name. It may be called during Run.
func (diagnoser *Diagnoser) ListWarnings(status node.Status) []node.Warning {
	return slices.DeleteFunc(diagnoser.listCauses(status), func(cause node.Warning) bool { return isRepeatedByCore(cause, status) })
}

func isRepeatedByCore(cause node.Warning, status node.Status) bool {
	return cause.Code == client.WarningUDPBlocked && status.IsUDPBlocked
}

func (diagnoser *Diagnoser) listCauses(status node.Status) []node.Warning {
	// A second copy also explains why datagrams do not arrive.
	if diagnoser.copies.isOtherRunning() {
		return []node.Warning{warningDuplicate}
	}
	if cause := diagnoser.cause.Load(); cause != nil && cause.rosterSerial == status.RosterSerial && status.MayBeCutOff() {
		return []node.Warning{cause.Warning}
	}
	if diagnoser.areLargeDatagramsLost.Load() {
		return []node.Warning{warningMTU}
	}
	if closedPort := diagnoser.closedPort.Load(); closedPort != nil {
		return []node.Warning{*closedPort}
	}
	return nil
}

// diagnose returns the cause or nil. It checks the larger sample only for a cause that it has seen.
func (diagnoser *Diagnoser) diagnose(ctx context.Context, members *roster.Roster, before node.Status) *node.Warning {
	relays := diagnoser.sampleRelays(members)
	isCauseKnown := diagnoser.cause.Load() != nil && before.MayBeCutOff()
	if len(relays) > sampleSize && !isCauseKnown && diagnoser.checkRelays(ctx, members, relays[:sampleSize], before) == nil {
		return nil
	}
	return diagnoser.confirmRevocation(ctx, diagnoser.checkRelays(ctx, members, relays, before))
}

// checkRelays runs one check, and returns the cause that it shows or nil.
func (diagnoser *Diagnoser) checkRelays(ctx context.Context, members *roster.Roster, relays []roster.Index, before node.Status) *node.Warning {
	diagnoser.Network.TakeNewerNeighborCount()
	request := transport.CheckRequest{
		ReplaceNote: diagnoser.copies.replaceNote,
		IsPadded:    before.OutboundLinkCount == 0,
	}
	results := make([]transport.CheckResult, len(relays))
	var checks sync.WaitGroup
	for index, relay := range relays {
		checks.Go(func() { results[index] = diagnoser.Network.CheckRelay(ctx, relay, request) })
	}
	checks.Wait()
	if !before.MayBeCutOff() {
		return nil
	}
	roundTrips := diagnoser.Network.MeasureRoundTrips(ctx, relays, probeWindow)
	if ctx.Err() != nil {
		return nil
	}
	_, after := diagnoser.GetState()
	observed := evidence{
		results:            results,
		roundTrips:         roundTrips,
		sentProbeCount:     after.Counters[counter.ProbeSent] - before.Counters[counter.ProbeSent],
		answeredProbeCount: after.Counters[counter.ProbeAnswered] - before.Counters[counter.ProbeAnswered],
		outboundLinkCount:  after.OutboundLinkCount,
		newerNeighborCount: diagnoser.Network.TakeNewerNeighborCount(),
	}
	if self := members.Member(diagnoser.Self); self.IsListening() {
		observed.relayAddress, observed.isRelayIPLocal = self.Address, transport.IsLocalIP(self.Address.Addr())
	}
	return observed.findCause()
}

// confirmRevocation replaces the cause not_listed if the operator refuses the key. Clients do not
// retry after a revocation, so the word of relays, which may collude, is not enough.
func (diagnoser *Diagnoser) confirmRevocation(ctx context.Context, cause *node.Warning) *node.Warning {
	if cause == nil || cause.Code != client.WarningNotListed || diagnoser.IsKeyRefused == nil {
		return cause
	}
	if time.Since(diagnoser.keyCheckedAt) >= workingInterval {
		ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
		defer cancel()
		diagnoser.wasKeyRefused, diagnoser.keyCheckedAt = diagnoser.IsKeyRefused(ctx), time.Now()
	}
	if !diagnoser.wasKeyRefused {
		return cause
	}
	return newWarning(client.WarningRevoked,
		"the operator has revoked or replaced this desk's key; ask for a new invitation")
}

// suspectsNewLoss reports whether one random relay answers only a small datagram. Lost cells are an outage that
// defers anonymous broadcasts, so a node of a large network cannot wait for workingInterval to notice it.
func (diagnoser *Diagnoser) suspectsNewLoss(ctx context.Context, members *roster.Roster) bool {
	return members.IsLarge() && !diagnoser.areLargeDatagramsLost.Load() &&
		diagnoser.Network.ProbeDatagramSize(ctx, diagnoser.drawRelays(members, 1, rand.IntN)) > 0
}

func (diagnoser *Diagnoser) checkDatagramSize(ctx context.Context, members *roster.Roster) {
	areLost := diagnoser.probeDatagramSize(ctx, members)
	if diagnoser.areLargeDatagramsLost.Store(areLost); diagnoser.RecordSizeProbe != nil && ctx.Err() == nil {
		diagnoser.RecordSizeProbe(areLost)
	}
}

// probeDatagramSize reports whether large datagrams are lost. One answer to a large one refutes that.
func (diagnoser *Diagnoser) probeDatagramSize(ctx context.Context, members *roster.Roster) bool {
	relays := diagnoser.sampleRelays(members)
	for range sizeProbeCount - 1 {
		if diagnoser.Network.ProbeDatagramSize(ctx, relays[:min(len(relays), sampleSize)]) < minWitnessCount {
			return false
		}
	}
	return diagnoser.Network.ProbeDatagramSize(ctx, relays) >= minWitnessCount
}

// sampleRelays returns the same relays in every copy of a desk. No other member can predict them.
func (diagnoser *Diagnoser) sampleRelays(members *roster.Roster) []roster.Index {
	random := rand.New(rand.NewChaCha8(deriveSecret(diagnoser.Key, "treecast check sample")))
	return diagnoser.drawRelays(members, confirmationSize, random.IntN)
}

// drawRelays returns up to count distinct public relays other than this node.
func (diagnoser *Diagnoser) drawRelays(members *roster.Roster, count int, drawRank func(relayCount int) int) (relays []roster.Index) {
	otherCount := members.PublicRelayCount()
	if members.IsPublicRelay(diagnoser.Self) {
		otherCount--
	}
	for len(relays) < min(count, otherCount) {
		if relay := members.Relay(drawRank(members.PublicRelayCount())); relay != diagnoser.Self && !slices.Contains(relays, relay) {
			relays = append(relays, relay)
		}
	}
	return relays
}
