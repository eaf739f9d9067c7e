package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/admin/appointment"
	"treecast/internal/core/node"
	"treecast/internal/host/desk"
	"treecast/internal/host/diagnosis"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	sampleInterval = time.Second
	// smoothingSampleCount is the time constant of the fault share, in samples. One
	// sample rests on a few dozen probes, and alone would raise false alarms.
	smoothingSampleCount = 60
	// From minSmoothingSampleCount samples until then, the fault share is their mean.
	minSmoothingSampleCount = 10
	// warmUpSampleCount samples after the directory node's start are skipped, because
	// its own averages start from zero.
	warmUpSampleCount = 15
	// alarmShareOfBound is the share of fault_bound from which the alarm is on.
	alarmShareOfBound = 0.8
	// maxMembersPerRelay keeps cover traffic under a quarter of the slowest relay's upload.
	maxMembersPerRelay = 4
	// minClosedPortShare of the relays cause a warning, so that a large network does not always have it.
	// The warning lists up to maxListedAddressCount of them.
	minClosedPortShare    = 0.05
	maxListedAddressCount = 10
	healthTimeout         = 10 * time.Second
)

// Health describes the network as its directory node sees it. Nothing in it depends
// on who sends.
type Health struct {
	// HasStarted: a roster exists. IsReady: the directory node takes broadcasts.
	HasStarted bool             `json:"started"`
	IsReady    bool             `json:"ready"`
	Warnings   []client.Warning `json:"warnings"`
	// IsConnected: the directory node has reached the network, and has a link that can carry a roster.
	IsConnected bool `json:"connected"`
	// IsCutOff: the directory node has no link or no proven majority, and that is not due to its start or to a brief loss.
	IsCutOff bool `json:"cut_off"`
	// LacksQuorum: too few directories have answered the latest attempt to list a change.
	LacksQuorum bool `json:"lacks_quorum"`
	// HasSpread: the relays are known to have the roster that was published last.
	HasSpread bool `json:"spread"`
	// AnsweredProbeCount counts the answers of relays since the service started, apart from those without a proven majority.
	AnsweredProbeCount uint64 `json:"probes_answered"`
	// ProofAge is the time since the probes of the latest proof of a majority began, or 0 without one.
	ProofAge time.Duration `json:"proof_age_ns"`
	// Revision counts the changes of the registry that the service has examined.
	Revision uint64 `json:"registry_revision"`

	// These describe the roster that was published last, which may be pending.
	PublishedSerial       uint64    `json:"published_serial"`
	ActivationTime        time.Time `json:"activation_time,omitzero"`
	MemberCount           int       `json:"member_count"`
	RelayCount            int       `json:"relay_count"`
	StandbyCount          int       `json:"standby_count"`
	FaultBound            float64   `json:"fault_bound"`
	HasUnpublishedChanges bool      `json:"unpublished_changes"`
	// HasUnlistedChanges: the chain has yet to list a roster, revocation or cancellation.
	HasUnlistedChanges bool `json:"unlisted_changes"`
	// SerialInForce is the roster that the directory node uses.
	SerialInForce uint64 `json:"serial_in_force"`
	// KnownSerial is the newest roster of which the directory node has heard.
	KnownSerial uint64 `json:"known_serial"`
	// NeighborSerial is the newest that half of its outbound neighbors claim to have. They offer a pending roster only after the one in force.
	NeighborSerial uint64 `json:"neighbor_serial"`

	// FaultShare estimates the share of relays that are offline, unreachable or drop cells.
	FaultShare           float64      `json:"fault_share"`
	ReachableShare       float64      `json:"reachable_share"`
	ExcludedShare        float64      `json:"excluded_share"`
	ClosedPortShare      float64      `json:"closed_port_share"`
	HopSuccess           float64      `json:"hop_success"`
	BroadcastRate        float64      `json:"broadcast_rate"`
	AdmissionProbability float64      `json:"admission_probability"`
	Canaries             CanaryReport `json:"canaries"`

	Directories DirectoryHealth `json:"directory_set"`
}

// findWarning returns the first warning that has one of codes.
func (health Health) findWarning(codes ...string) (warning client.Warning, exists bool) {
	index := slices.IndexFunc(health.Warnings, func(warning client.Warning) bool { return slices.Contains(codes, warning.Code) })
	if index < 0 {
		return warning, false
	}
	return health.Warnings[index], true
}

var (
	// omittedWarningCodes do not describe the network. All but the first two depend on the directory node's outbox.
	omittedWarningCodes = []string{client.WarningJoining, client.WarningUptimeTooLow, node.WarningCheckingChannels, "broadcast_deferred", "broadcast_withheld"}
	// outageWarningCodes are the diagnoses of a node that cannot reach the relays.
	outageWarningCodes = []string{client.WarningNetworkUnreachable, client.WarningTCPBlocked, client.WarningUDPBlocked, client.WarningAddressChanged}
)

// healthMonitor holds the part of Health that comes from the directory node.
type healthMonitor struct {
	mutex       sync.Mutex
	health      Health
	sampleCount int
	portSurvey  diagnosis.PortSurvey
}

func (monitor *healthMonitor) editHealth(edit func(*Health)) {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	edit(&monitor.health)
}

func (monitor *healthMonitor) getHealth() (health Health) {
	monitor.editHealth(func(current *Health) { health = *current })
	return health
}

func (monitor *healthMonitor) recordPortSurvey(survey diagnosis.PortSurvey) {
	monitor.editHealth(func(health *Health) { monitor.portSurvey, health.ClosedPortShare = survey, survey.ClosedShare })
}

func describeClosedPorts(survey diagnosis.PortSurvey) client.Warning {
	return client.Warning{Code: "relay_ports_closed", Message: fmt.Sprintf(
		"about %.0f%% of relays are online, but desks cannot reach them, among them %s; \"treecast operator list\" has their names. "+
			"Ask them to restore their port forwarding or firewall rule",
		100*survey.ClosedShare, survey.ClosedAddresses[:min(len(survey.ClosedAddresses), maxListedAddressCount)])}
}

func (monitor *healthMonitor) recordStatus(status client.Status) {
	monitor.editHealth(func(health *Health) {
		_, isCheckingChannels := status.FindWarning(node.WarningCheckingChannels) // That depends on the node's outbox.
		health.IsReady, health.Warnings = status.IsReady || isCheckingChannels, status.Warnings
		if status.MemberCount == 0 {
			return // The node has no roster, or is not running.
		}
		if monitor.portSurvey.ClosedShare >= minClosedPortShare {
			health.Warnings = append(health.Warnings, describeClosedPorts(monitor.portSurvey))
		}
		health.HasStarted, health.SerialInForce = true, status.RosterSerial
		health.ReachableShare, health.ExcludedShare, health.HopSuccess = status.ReachableShare, status.ExcludedShare, status.HopSuccess
		health.BroadcastRate, health.AdmissionProbability = status.BroadcastRate, status.AdmissionProbability
		if monitor.sampleCount++; monitor.sampleCount > warmUpSampleCount {
			sample := estimateFaultShare(status, monitor.portSurvey.UndetectedShare)
			health.FaultShare = addFaultSample(health.FaultShare, sample, monitor.sampleCount-warmUpSampleCount)
		}
	})
}

// addFaultSample returns the average after the sample with the number sampleCount, which starts at 1.
func addFaultSample(average, sample float64, sampleCount int) float64 {
	if sampleCount <= minSmoothingSampleCount {
		return average + sample/minSmoothingSampleCount
	}
	return average + (sample-average)/float64(min(sampleCount, smoothingSampleCount))
}

// estimateFaultShare counts the relays that are offline, those that are excluded for
// dropping, the further closedShare that desks cannot reach, and the losses among the rest. Without a bitmap, those losses include
// the offline relays.
func estimateFaultShare(status client.Status, closedShare float64) float64 {
	if !status.HasBitmap {
		return 1 - min(max(status.ReachableShare-closedShare, 0), status.HopSuccess)
	}
	return 1 - max(status.ReachableShare-status.ExcludedShare-closedShare, 0)*status.HopSuccess
}

func (health Health) isNearFaultBound() bool {
	return health.FaultShare >= alarmShareOfBound*health.FaultBound && health.FaultBound > 0
}

func (server *server) sampleHealth(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, sampleInterval) {
		status, _ := server.node.GetStatus(ctx) // A node that does not answer is not ready.
		server.health.recordStatus(status)
	}
}

// describeHealth adds the publisher's state to the directory node's.
func (server *server) describeHealth() Health {
	health, state := server.health.getHealth(), server.state.Load()
	contact := server.monitor.getContact()
	health.IsConnected, health.Revision = state.hasReachedNetwork && !contact.linkedSince.IsZero(), state.network.Revision
	health.KnownSerial, health.NeighborSerial, health.AnsweredProbeCount = contact.knownSerial, contact.claimedSerial, contact.answeredProbeCount
	if !contact.provenAt.IsZero() {
		health.ProofAge = time.Since(contact.provenAt)
	}
	hasUnreadChanges, _ := server.operator.isRolledBack(state.network.Revision) // The publisher may be waiting for the directories.
	health.HasUnpublishedChanges = hasUnreadChanges || state.revision != state.network.Revision || server.operator.areGrantsOutdated(state.newest)
	health.HasUnlistedChanges, health.LacksQuorum = state.hasUnlistedChanges(contact.chain), errors.Is(state.obstacle, appointment.ErrNoQuorum)
	if newest := state.newest; newest != nil {
		health.StandbyCount = newest.StandbyCount()
		health.HasSpread = contact.spreadSerial >= newest.Serial
		health.PublishedSerial, health.ActivationTime = newest.Serial, desk.GetActivationTime(newest.Header)
		health.MemberCount, health.RelayCount, health.FaultBound = newest.ActiveCount(), newest.RelayCount(), newest.Parameters.FaultBound
	}
	health.Warnings = slices.DeleteFunc(append([]client.Warning{}, health.Warnings...), func(warning client.Warning) bool { return slices.Contains(omittedWarningCodes, warning.Code) })
	_, hasOutage := health.findWarning(outageWarningCodes...)
	// After "recover --no-network", the next roster is what restores the majority.
	// A diagnosis outlasts its outage, so after the first contact only contactDeadline counts.
	health.IsCutOff = !state.isAlone && (contact.isCutOff() || hasOutage && !contact.hasReachedNetwork)
	warn := func(code, message string) {
		health.Warnings = append(health.Warnings, client.Warning{Code: code, Message: message})
	}
	if _, isWarned := health.findWarning("majority_unproven"); contact.isMajorityUnproven && !isWarned {
		warn("majority_unproven", "too few relays answer the directory node to rule out a partition")
	}
	if health.isNearFaultBound() {
		warn("fault_bound_near", fmt.Sprintf("about %.0f%% of relays are offline or drop cells; the promises hold below %.0f%%", 100*health.FaultShare, 100*health.FaultBound))
	}
	// In a network that is large enough to hide a sender, the leak budget makes the node warn much earlier.
	if _, isWarned := health.findWarning(client.WarningTooFewRelays); !isWarned && health.MemberCount > maxMembersPerRelay*health.RelayCount {
		warn(client.WarningTooFewRelays, fmt.Sprintf("only %d of %d members relay, so each relay carries over %d members' cover traffic, and a few colluders are a large share of them",
			health.RelayCount, health.MemberCount, maxMembersPerRelay))
	}
	if contact.knownSerial > state.network.Serial && contact.knownSerial > server.operator.signedSerial.Load() {
		warn("roster_unknown", newUnknownRosterError(contact.knownSerial).Error())
	} else if state.network.Listing.IsSuperseded {
		warn("roster_unknown", errSuperseded.Error())
	} else if state.obstacle != nil {
		warn("publication_blocked", "no roster can be published: "+state.obstacle.Error())
	}
	if state.overrideErr != nil {
		warn("parameters_ignored", state.overrideErr.Error())
	}
	if count := server.operator.omittedTreeRateCount.Load(); count > 0 {
		warn("tree_rates_ignored", fmt.Sprintf("rosters have no room for the raised tree rates of the last %d desks; "+
			"set as many to 1 with \"treecast operator tree-rate\"", count))
	}
	if state.network.IsRestored {
		warn("registry_restored", "the registry may have gone back to an earlier state, so its invitations admit nobody and "+
			"later changes are missing; run \"treecast operator recover\"")
	}
	if state.network.HasUnconfirmedInvitations {
		warn("invitations_unconfirmed", errUnconfirmedInvitations.Error())
	}
	if health.Canaries.Failure != "" {
		warn("canary_failed", "the last canary broadcast failed: "+health.Canaries.Failure)
	}
	health.Warnings = health.Directories.mergeWarnings(health.Warnings)
	return health
}

func (server *server) newHealthHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", func(writer http.ResponseWriter, request *http.Request) {
		// It names the directories. The check of Host keeps out a web page whose DNS name resolves to loopback.
		source, _ := netip.ParseAddrPort(request.RemoteAddr)
		if host, _ := netip.ParseAddrPort(request.Host); !source.Addr().IsLoopback() || !host.Addr().IsLoopback() {
			http.Error(writer, "/status is served only at a loopback address", http.StatusForbidden)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(server.describeHealth()) // It fails only if the client has gone.
	})
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		_, _ = writer.Write(formatMetrics(server.describeHealth()))
	})
	return mux
}

// FetchHealth asks the running service.
func (operator *Operator) FetchHealth() (health Health, err error) {
	network, err := operator.ReadNetwork()
	if err != nil {
		return health, err
	}
	return operator.fetchHealth(network.Addresses)
}

func (operator *Operator) fetchHealth(addresses Addresses) (health Health, err error) {
	httpClient := http.Client{Timeout: healthTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := httpClient.Get("http://" + addresses.GetMetricsAddress().String() + "/status")
	if err != nil {
		return health, fmt.Errorf("%w: %w", errServiceDown, errors.Unwrap(err))
	}
	defer response.Body.Close()
	// A service takes the lock before it listens, so this order cannot fail its start.
	if operator.isServeLockFree() {
		return health, fmt.Errorf("the service at %s does not use the state directory %s; pass its directory as --state-dir, "+
			"or restart it if you have replaced that directory", addresses.GetMetricsAddress(), operator.path)
	}
	return health, json.NewDecoder(response.Body).Decode(&health)
}

// isServeLockFree does not create the file, whose absence marks a backup of an earlier release.
func (operator *Operator) isServeLockFree() bool {
	path := operator.getPath(serveLockFileName)
	if _, err := os.Stat(path); err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	lock, err := diskio.LockFile(path)
	if err == nil {
		_ = lock.Close()
	}
	return err == nil
}
