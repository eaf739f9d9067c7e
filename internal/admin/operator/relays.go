package operator

import (
	"context"
	"errors"
	"regexp"
	"strings"
	"sync"

	"treecast/internal/admin/appointment"
	"treecast/internal/core/schedule"
	"treecast/internal/format/roster"
)

// maxRelayCallCount concurrent calls stay below the usual limit of 1,024 open files.
const maxRelayCallCount = 768

// RelayStatus says whether senders can use a relay now.
type RelayStatus string

// The values of RelayStatus.
const (
	RelayOnline   RelayStatus = "online"
	RelayOffline  RelayStatus = "offline"  // it does not answer this host
	RelayExcluded RelayStatus = "excluded" // it answers, but the monitor's bitmap leaves it out
	RelayOutdated RelayStatus = "outdated" // it runs a release that does not know the operator's call
)

// versionPattern keeps a relay's report from controlling a terminal.
var versionPattern = regexp.MustCompile(`^[\w(][\w.+()-]{0,63}$`)

// RelayReport describes one relay. Version is the relay's own claim, and empty if it has made none.
type RelayReport struct {
	Status  RelayStatus `json:"status,omitempty"`
	Version string      `json:"version,omitempty"`
}

// RelaySurvey describes the relays of the newest roster at one moment. It is never stored,
// because a history of uptime would help to name senders.
type RelaySurvey struct {
	Reports map[roster.Index]RelayReport
	// HasBitmap: the operator's node has a current bitmap, without which no relay is RelayExcluded.
	HasBitmap bool
}

// SurveyRelays calls every relay and standby that has an address. The result is empty before the first roster.
func (operator *Operator) SurveyRelays(ctx context.Context) (RelaySurvey, error) {
	caller, err := operator.newCaller()
	if errors.Is(err, errNotStarted) {
		return RelaySurvey{}, nil
	} else if err != nil {
		return RelaySurvey{}, err
	}
	// Only the operator's own node is trusted to have verified the bitmap. The loop reports its failure.
	own, _ := caller.CallRelay(ctx, directoryIndex, appointment.Request{NeedsAbsence: true})
	survey := RelaySurvey{Reports: map[roster.Index]RelayReport{}, HasBitmap: own.Absence != nil}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	permits := make(chan struct{}, maxRelayCallCount)
	for relay := range roster.Index(caller.Roster.MemberCount()) {
		if !caller.Roster.GetListenAddress(relay).IsValid() {
			continue
		}
		permits <- struct{}{}
		calls.Go(func() {
			report, err := caller.CallRelay(ctx, relay, appointment.Request{IsVersionOnly: true})
			<-permits
			mutex.Lock()
			defer mutex.Unlock()
			survey.Reports[relay] = describeRelay(report, err, schedule.Absence(own.Absence).Contains(relay))
		})
	}
	calls.Wait()
	return survey, ctx.Err()
}

func describeRelay(report appointment.Report, callErr error, isAbsent bool) RelayReport {
	switch {
	case callErr == nil || report.Error != "": // A refusal, as of a retired signing key, is an answer.
	case strings.HasSuffix(callErr.Error(), "tls: no application protocol"): // crypto/tls exports no value for this alert.
		return RelayReport{Status: RelayOutdated}
	default:
		return RelayReport{Status: RelayOffline}
	}
	described := RelayReport{RelayOnline, report.Version}
	if isAbsent {
		described.Status = RelayExcluded
	}
	if report.Version != "" && !versionPattern.MatchString(report.Version) {
		described.Version = "(invalid)"
	}
	return described
}
