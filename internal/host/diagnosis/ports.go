package diagnosis

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/roster"
	"treecast/internal/host/transport"
	"treecast/internal/host/wait"
)

const (
	// surveySize relays give the share of closed ports with a standard error of at most 5 points.
	surveySize = 100
	// surveySpacing keeps the survey's handshakes from delaying the node's cells.
	surveySpacing = 100 * time.Millisecond
)

// PortSurvey describes the relays that are online, but that no new peer can reach.
type PortSurvey struct {
	// ClosedAddresses are those in the sample, in ascending order. ClosedShare is their share of it.
	ClosedAddresses []netip.AddrPort
	ClosedShare     float64
	// UndetectedShare is the part of ClosedShare that the availability bitmap does not leave out.
	UndetectedShare float64
}

// repeatWhileRelaying calls test every workingInterval until ctx ends. isWorking is false while the
// node is no public relay, or has a fault that would falsify a port test.
func (diagnoser *Diagnoser) repeatWhileRelaying(ctx context.Context, test func(members *roster.Roster, isWorking bool)) {
	for wait.Sleep(ctx, workingInterval) == nil {
		members, status := diagnoser.GetState()
		test(members, status.IsRelay && members.IsPublicRelay(diagnoser.Self) && !status.MayBeCutOff())
	}
}

func (diagnoser *Diagnoser) monitorOwnPort(ctx context.Context) {
	diagnoser.repeatWhileRelaying(ctx, func(members *roster.Roster, isWorking bool) {
		var warning *node.Warning
		var isUDPClosed bool
		if isWorking {
			warning, isUDPClosed = diagnoser.testOwnPort(ctx, members)
		}
		diagnoser.closedPort.Store(warning)
		if diagnoser.RecordPortTest != nil {
			diagnoser.RecordPortTest(isUDPClosed)
		}
	})
}

// testOwnPort returns nil unless the testers agree that the port is closed. It asks more of them only while they say so.
func (diagnoser *Diagnoser) testOwnPort(ctx context.Context, members *roster.Roster) (warning *node.Warning, isUDPClosed bool) {
	testers := diagnoser.sampleRelays(members)
	if diagnoser.closedPort.Load() == nil && !diagnoser.isPortSuspected(ctx, testers) {
		return nil, false
	}
	results, isAnswered := make([]transport.PortTestResult, len(testers)), make([]bool, len(testers))
	var requests sync.WaitGroup
	for index, tester := range testers {
		requests.Go(func() { results[index], isAnswered[index] = diagnoser.Network.RequestPortTest(ctx, tester) })
	}
	requests.Wait()
	answerCount, closedCounts := 0, map[string]int{}
	for index, result := range results {
		if !isAnswered[index] {
			continue
		}
		if answerCount++; result.IsTCPClosed {
			closedCounts["TCP"]++
		}
		if result.IsUDPClosed {
			closedCounts["UDP"]++
		}
	}
	protocols := slices.DeleteFunc([]string{"TCP", "UDP"}, func(protocol string) bool {
		return !hasAgreement(closedCounts[protocol], answerCount, len(testers))
	})
	if len(protocols) == 0 {
		return nil, false
	}
	return newWarning(client.WarningPortClosed, fmt.Sprintf(
		"other members cannot reach this relay at %s by %s, so their tips are delayed; restore the port forwarding "+
			"or firewall rule, or ask for a new invitation and join with --relay no",
		members.Member(diagnoser.Self).Address, strings.Join(protocols, " or "))), slices.Contains(protocols, "UDP")
}

// isPortSuspected asks random testers in turn, until one finds the port open or minWitnessCount find it closed.
func (diagnoser *Diagnoser) isPortSuspected(ctx context.Context, testers []roster.Index) bool {
	closedCount := 0
	for _, index := range rand.Perm(len(testers)) {
		result, isAnswered := diagnoser.Network.RequestPortTest(ctx, testers[index])
		if !isAnswered {
			continue
		}
		if closedCount++; !result.IsClosed() || closedCount == minWitnessCount {
			return result.IsClosed()
		}
	}
	return false
}

func (diagnoser *Diagnoser) monitorRelayPorts(ctx context.Context) {
	diagnoser.repeatWhileRelaying(ctx, func(members *roster.Roster, isWorking bool) {
		var survey PortSurvey
		if isWorking {
			survey = diagnoser.surveyPorts(ctx, members)
		}
		diagnoser.RecordPortSurvey(survey)
	})
}

// surveyPorts tests a new sample of relays. A port counts as closed once it has failed twice.
func (diagnoser *Diagnoser) surveyPorts(ctx context.Context, members *roster.Roster) (survey PortSurvey) {
	relays := diagnoser.drawRelays(members, surveySize, rand.IntN)
	isClosed := make([]bool, len(relays))
	failsTest := func(relay roster.Index) bool {
		result := diagnoser.Network.TestPort(ctx, relay)
		return result.IsOnline && result.IsClosed()
	}
	var tests sync.WaitGroup
	for index, relay := range relays {
		tests.Go(func() {
			if failsTest(relay) {
				isClosed[index] = failsTest(relay)
			}
		})
		_ = wait.Sleep(ctx, surveySpacing) // The tests end with ctx.
	}
	tests.Wait()
	_, status := diagnoser.GetState()
	undetectedCount := 0
	for index, relay := range relays {
		if isClosed[index] {
			survey.ClosedAddresses = append(survey.ClosedAddresses, members.Member(relay).Address)
			if !status.Absence.Contains(relay) {
				undetectedCount++
			}
		}
	}
	slices.SortFunc(survey.ClosedAddresses, netip.AddrPort.Compare)
	survey.ClosedShare = float64(len(survey.ClosedAddresses)) / float64(len(relays))
	survey.UndetectedShare = float64(undetectedCount) / float64(len(relays))
	return survey
}
