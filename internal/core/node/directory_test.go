package node_test

import (
	"slices"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/sim"
	"treecast/internal/testutil/scenariotest"
)

// noSigner stands for a time without a current bitmap.
const noSigner = -1

// statusTap keeps the status of its core's latest tick.
type statusTap struct {
	node.Core
	config node.Config
	status node.Status
	// signers has one element for each change of the current bitmap's signer since the first bitmap.
	signers []int
	// editBitmap, if not nil, replaces each bitmap item that the core sends.
	editBitmap func(tap *statusTap, link wire.LinkID) []byte
}

func (tap *statusTap) Tick(now clock.Local) {
	tap.Core.Tick(now)
	if tap.status = tap.GetStatus(now); tap.status.HasBitmap {
		tap.signers = slices.Compact(append(tap.signers, int(tap.status.BitmapSigner)))
	} else if len(tap.signers) > 0 {
		tap.signers = slices.Compact(append(tap.signers, noSigner))
	}
}

func (tap *statusTap) TakeActions() node.Actions {
	actions := tap.Core.TakeActions()
	for index, sent := range actions.Frames {
		if tap.editBitmap != nil && len(tap.signers) > 0 && sent.Frame.Bitmap != nil {
			actions.Frames[index].Frame = new(*sent.Frame)
			actions.Frames[index].Frame.Bitmap = tap.editBitmap(tap, sent.Link)
		}
	}
	return actions
}

// simulateMonitor returns the latest process of each of 20 peers. editBitmap applies to the first monitor, which is peer 0.
func simulateMonitor(t *testing.T, scenario string, editBitmap func(*statusTap, wire.LinkID) []byte) []*statusTap {
	t.Helper()
	t.Parallel()
	plan := scenariotest.ParsePlan(t, `
		peers = 20
		cipher_suite = "fast"
		warm_up_s = 15
		network = {round_trip_ms = [30, 160]}
		`+scenario)
	taps := make([]*statusTap, len(plan.Peers))
	result, err := sim.Run(t.Context(), plan, sim.Options{WorkerCount: 1, WrapCore: func(core node.Core, config node.Config) node.Core {
		if taps[config.Self] = (&statusTap{Core: core, config: config}); config.Self == 0 {
			taps[0].editBitmap = editBitmap
		}
		return taps[config.Self]
	}})
	if err != nil || len(result.Report.Violations) > 0 {
		t.Fatalf("the run gave %v and %+v", err, result)
	}
	return taps
}

func checkSigners(t *testing.T, taps []*statusTap, expected ...int) {
	t.Helper()
	for _, tap := range taps {
		if !slices.Equal(tap.signers, expected) {
			t.Fatalf("peer %d has used the bitmaps of %v, and warns %v; expected %v", tap.config.Self, tap.signers, tap.status.Warnings, expected)
		}
	}
}

func TestNodesAgreeUnderAMonitorThatGivesEachLinkItsOwnBitmap(t *testing.T) {
	taps := simulateMonitor(t, `phase = [{duration_s = 50, rate = 1, payload_size = 8}]`, func(tap *statusTap, link wire.LinkID) []byte {
		return availability.SignBitmap(tap.config.Roster, tap.config.Identity, availability.Findings{
			Epoch: 1, IssuedAt: tap.status.Time.Network, Absent: []roster.Index{roster.Index(link % 19)},
		}).Bytes()
	})
	for _, tap := range taps {
		if absence := tap.status.Absence; !tap.status.HasBitmap || absence.CountAbsent() != 1 || !slices.Equal(absence, taps[1].status.Absence) {
			t.Errorf("peer %d leaves out %b, and peer 1 %b; expected the same single relay", tap.config.Self, absence, taps[1].status.Absence)
		}
	}
}

func TestMonitorThatPublishesNoBitmapIsReplaced(t *testing.T) {
	taps := simulateMonitor(t, `phase = [{duration_s = 35, rate = 1, payload_size = 8}]`, func(*statusTap, wire.LinkID) []byte { return nil })
	checkSigners(t, taps[1:], 0, noSigner, 1)
}

func TestBitmapsStayCurrentWhileTheMonitorFailsAndReturns(t *testing.T) {
	taps := simulateMonitor(t, `
		fault = [{kind = "directory_loss", at_s = 1, duration_s = 12}]
		phase = [{duration_s = 65, rate = 1, payload_size = 8}]`, nil)
	checkSigners(t, taps[1:], 0, 1, 0)
}

func TestNewEpochReplacesARunningMonitor(t *testing.T) {
	taps := simulateMonitor(t, `
		fault = [{kind = "directory_replacement", at_s = 1, count = 1}]
		phase = [{duration_s = 25, rate = 1, payload_size = 8}]`, nil)
	checkSigners(t, taps, 0, 1)
}

func TestSuccessorIssuesTokensToNodesThatHaveNone(t *testing.T) {
	taps := simulateMonitor(t, `
		parameters = {token_threshold_percent = 0}
		fault = [{kind = "restart_all", at_s = 0, duration_s = 1}, {kind = "directory_loss", at_s = 1.1}]
		phase = [{duration_s = 15}, {duration_s = 5, rate = 2, payload_size = 8}]`, nil)
	if status := taps[1].status; status.Counters[counter.TokenBatchIssued] == 0 || status.Chain.Head.ReplicatedEnd < 5 {
		t.Errorf("the successor has issued %d batches, and %d messages are replicated", status.Counters[counter.TokenBatchIssued], status.Chain.Head.ReplicatedEnd)
	}
}

func TestNodeThatStartsWithoutDirectoriesGetsTheSuccessorsLastBitmap(t *testing.T) {
	taps := simulateMonitor(t, `
		drain_limit_s = 1
		fault = [{kind = "directory_loss", at_s = 0}, {kind = "directory_loss", at_s = 20, count = 5}, {kind = "crash", at_s = 22, share = 0.1, duration_s = 1, disk = "empty"}]
		phase = [{duration_s = 1, rate = 2, payload_size = 8}, {duration_s = 50}]`, nil)
	for _, tap := range taps[6:] {
		if tap.status.BitmapSigner != 1 || !tap.status.Absence.Contains(0) {
			t.Errorf("peer %d does not use the last bitmap", tap.config.Self)
		}
	}
}

func TestRosterWithoutADirectoryHasNoBitmap(t *testing.T) {
	checkSigners(t, simulateMonitor(t, `
		no_directory = true
		phase = [{duration_s = 25, rate = 1, payload_size = 8}]`, nil))
}

// The monitor is down for a moment only so that the second fault spares it.
func TestMonitorAndOneOtherDirectoryKeepBitmapsCurrent(t *testing.T) {
	taps := simulateMonitor(t, `
		drain_limit_s = 1
		allow_pending = true
		fault = [{kind = "directory_loss", at_s = 0, duration_s = 0.5}, {kind = "directory_loss", at_s = 0.1, count = 4}]
		phase = [{duration_s = 40, rate = 1, payload_size = 8}]`, nil)
	if checkSigners(t, taps[5:], 0); taps[19].status.Chain.IsFresh {
		t.Error("checkpoints still arrive; expected no quorum")
	}
}
