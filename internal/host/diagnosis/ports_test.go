package diagnosis

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
	"treecast/internal/testutil/rostertest"
)

// portTesters report isClosed, apart from liars, which report the opposite.
type portTesters struct {
	Network
	liars        []roster.Index
	isClosed     atomic.Bool
	requestCount atomic.Int32
}

func (testers *portTesters) RequestPortTest(_ context.Context, tester roster.Index) (transport.PortTestResult, bool) {
	testers.requestCount.Add(1)
	isClosed := testers.isClosed.Load() != slices.Contains(testers.liars, tester)
	return transport.PortTestResult{IsTCPClosed: isClosed, IsUDPClosed: isClosed}, true
}

// TestPort finds relay 1 closed, and relay 2 offline.
func (*portTesters) TestPort(_ context.Context, relay roster.Index) transport.PortTestResult {
	return transport.PortTestResult{IsOnline: relay != 2, IsTCPClosed: relay <= 2}
}

func newRelayDiagnoser(members *roster.Roster, network Network) *Diagnoser {
	return &Diagnoser{Config: Config{Network: network, GetState: func() (*roster.Roster, node.Status) {
		return members, node.Status{IsRelay: true, OutboundLinkCount: 1}
	}}}
}

func TestPortWarningFollowsThePortDespiteLiars(t *testing.T) {
	members := rostertest.NewNetwork(t, 100, nil).Roster
	for _, liarCount := range []int{0, confirmationSize / 3} {
		synctest.Test(t, func(t *testing.T) {
			const testCount = 50
			var testers portTesters
			diagnoser := newRelayDiagnoser(members, &testers)
			testers.liars = diagnoser.sampleRelays(members)[:liarCount]
			var isReportedClosed atomic.Bool
			diagnoser.RecordPortTest = isReportedClosed.Store
			go diagnoser.monitorOwnPort(t.Context())
			for step, isClosed := range []bool{false, true, false} {
				testers.isClosed.Store(isClosed)
				time.Sleep(testCount*workingInterval + time.Second)
				if warning := diagnoser.closedPort.Load(); (warning != nil) != isClosed || isReportedClosed.Load() != isClosed {
					t.Errorf("with %d liars and isClosed %t, the warning is %v", liarCount, isClosed, warning)
				}
				if count := testers.requestCount.Load(); step == 0 && liarCount == 0 && count != testCount {
					t.Errorf("%d tests of an open port took %d requests; expected one each", testCount, count)
				}
			}
		})
	}
}

func TestSurveyDoesNotCountOfflineRelays(t *testing.T) {
	members := rostertest.NewNetwork(t, 11, nil).Roster
	synctest.Test(t, func(t *testing.T) {
		survey := newRelayDiagnoser(members, &portTesters{}).surveyPorts(t.Context(), members)
		if len(survey.ClosedAddresses) != 1 || survey.ClosedShare != 0.1 || survey.UndetectedShare != 0.1 {
			t.Errorf("the survey is %+v; expected 1 of 10 relays", survey)
		}
	})
}
