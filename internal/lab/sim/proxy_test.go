package sim

import (
	"fmt"
	"slices"
	"testing"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

// blockObserver records what a process does while its status has IsUDPBlocked.
type blockObserver struct {
	node.Core
	isBlocked, wasReady bool
	// relayedCount counts its root cells and heartbeats.
	relayedCount int
}

func (observer *blockObserver) Tick(now clock.Local) {
	observer.Core.Tick(now)
	status := observer.GetStatus(now)
	observer.isBlocked = status.IsUDPBlocked
	observer.wasReady = observer.wasReady || status.IsUDPBlocked && status.IsReady && !status.IsCatchingUp
}

func (observer *blockObserver) TakeActions() node.Actions {
	actions := observer.Core.TakeActions()
	for _, sent := range actions.Packets {
		if observer.isBlocked && (sent.Packet.Heartbeat != nil || sent.Packet.Cell != nil && sent.Packet.Cell.Layer == 1) {
			observer.relayedCount++
		}
	}
	return actions
}

// The checker holds the blocked peers to P1 to P3. One of them is a directory, and all restart without UDP.
func TestPeersWithoutUDPReadAndDoNotRelay(t *testing.T) {
	for _, direction := range []scenario.Direction{scenario.DirectionBoth, scenario.DirectionInbound, scenario.DirectionOutbound} {
		t.Run(string(direction), func(t *testing.T) {
			t.Parallel()
			plan := scenariotest.ParsePlan(t, fmt.Sprintf(`
				peers = 40
				cipher_suite = "fast"
				warm_up_s = 20
				require_recovery = true
				network = {round_trip_ms = [30, 160], nat_share = 0.4}
				phase = [{duration_s = 90, rate = 1, payload_size = 8, channel_share = 0.5, channel_length = 3}]
				fault = [
					{kind = "udp_block", at_s = 1, duration_s = 75, share = 0.1, direction = %q},
					{kind = "crash", at_s = 25, duration_s = 1, share = 0.1},
				]`, direction))
			directory := plan.Directories[len(plan.Directories)-1]
			blocked := []roster.Index{directory}
			for index := roster.Index(plan.PeerCount - 1); len(blocked) < 4; index-- {
				if plan.Peers[index].IsBehindNAT == (len(blocked) > 1) && !slices.Contains(plan.Directories, index) {
					blocked = append(blocked, index)
				}
			}
			slices.Sort(blocked)
			for index := range plan.Events {
				plan.Events[index].Peers = blocked
			}
			for number := range plan.Submissions {
				if slices.Contains(blocked, plan.Submissions[number].Sender) {
					plan.Submissions[number].Sender = plan.Directories[0]
				}
			}
			observers := make([][]*blockObserver, plan.PeerCount)
			report := runPlan(t, plan, Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
				observer := &blockObserver{Core: core}
				observers[config.Self] = append(observers[config.Self], observer)
				return observer
			}}).Report
			if len(report.Violations) > 0 || report.Accepted != len(plan.Submissions) {
				t.Errorf("expected all tips to be accepted without a violation:\n%s", report.FormatSummary())
			}
			for index, processes := range observers {
				for _, observer := range processes {
					if observer.wasReady != slices.Contains(blocked, roster.Index(index)) || observer.relayedCount > 0 {
						t.Errorf("peer %d was ready without UDP: %t, and has sent %d root cells and heartbeats then", index, observer.wasReady, observer.relayedCount)
					}
				}
				if processes[len(processes)-1].isBlocked {
					t.Errorf("peer %d has not returned to UDP", index)
				}
			}
		})
	}
}
