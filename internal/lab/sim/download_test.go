package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/scenariotest"
)

// In budgetedNetwork, the tips take about three times what the slow peers' budget leaves for them.
const budgetedNetwork = `
	peers = 40
	peers_per_host = 4
	cipher_suite = "fast"
	parameters = {trees_per_round = 4, max_broadcast_rate = 30}
	network = {round_trip_ms = [30, 160], loss = 0.005, slow_share = 0.2, slow_download_mbit = 0.3}
	phase = [{duration_s = 40, rate = 25, payload_size = [8, 4096], channel_share = 0.4, channel_length = 3, channel_spacing_s = 0.5}]
	`

func TestBudgetedPeersDeliverOrReportEveryBroadcast(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]string{
		"no fault": "",
		"crashes":  `fault = [{kind = "crash", at_s = 28, duration_s = 3, share = 0.25}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runPlan(t, scenariotest.ParsePlan(t, faults+budgetedNetwork), Options{}).Report
			if assertPromisesHold(t, report); report.Skips == 0 {
				t.Errorf("expected skips:\n%s", report.FormatSummary())
			}
		})
	}
}

// spreadObserver counts the broadcasts of a peer, those that it has seen return by observedAt, and those of them that it has not fetched.
type spreadObserver struct {
	node.Core
	log        inbox.Log
	ids        []message.ID
	observedAt clock.Local
	counts     *[3]atomic.Int32
}

func (core *spreadObserver) Submit(now clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	receipt, err := core.Core.Submit(now, submission)
	if err == nil {
		core.ids = append(core.ids, receipt.ID)
	}
	return receipt, err
}

func (core *spreadObserver) Tick(now clock.Local) {
	for ; now >= core.observedAt && len(core.ids) > 0; core.ids = core.ids[1:] {
		core.counts[0].Add(1)
		if receipt, _ := core.GetReceipt(core.ids[0]); receipt.HasSpread {
			core.counts[1].Add(1)
			if found, _ := core.log.FindVersion(message.NewFingerprint(0, receipt.ID).Key(core.log.Salt()).Short, 0); !found.IsLogged && receipt.Sequence == 1 {
				core.counts[2].Add(1)
			}
		}
	}
	core.Core.Tick(now)
}

func TestBudgetedSenderEndsItsTreesWithoutDirectories(t *testing.T) {
	t.Parallel()
	var counts [3]atomic.Int32
	plan := scenariotest.ParsePlan(t, `fault = [{kind = "directory_loss", at_s = 0, duration_s = 70, count = 6}]`+budgetedNetwork)
	report := runPlan(t, plan, Options{WrapCore: func(core node.Core, config node.Config) node.Core {
		if config.DownloadMbitPerSecond == 0 {
			return core
		}
		return &spreadObserver{Core: core, log: config.Log, observedAt: clock.Local(epoch).Add(69 * time.Second), counts: &counts}
	}}).Report
	if assertPromisesHold(t, report); counts[2].Load() == 0 || counts[0].Load() < 100 || counts[1].Load() != counts[0].Load() {
		t.Errorf("%d of %d broadcasts have returned without a listing, %d of them unfetched; expected all and some", counts[1].Load(), counts[0].Load(), counts[2].Load())
	}
}

// skipEditingLog replaces each skip with the result of editSkip.
type skipEditingLog struct {
	inbox.Log
	editSkip func(inbox.Gap) []inbox.Gap
}

func (log skipEditingLog) AppendGap(gap inbox.Gap, appendTime clock.Network) {
	gaps := []inbox.Gap{gap}
	if gap.IsSkip() {
		gaps = log.editSkip(gap)
	}
	for _, edited := range gaps {
		log.Log.AppendGap(edited, appendTime)
	}
}

func TestCheckerCatchesBrokenBudgets(t *testing.T) {
	t.Parallel()
	editSkips := func(edit func(inbox.Gap) []inbox.Gap) func(*node.Config) {
		return func(config *node.Config) { config.Log = skipEditingLog{config.Log, edit} }
	}
	for expected, breakConfig := range map[string]func(*node.Config){
		"neither delivered nor reported as skipped": editSkips(func(inbox.Gap) []inbox.Gap { return nil }),
		"repeated skips":           editSkips(func(gap inbox.Gap) []inbox.Gap { return []inbox.Gap{gap, gap} }),
		"that no checkpoint lists": editSkips(func(gap inbox.Gap) []inbox.Gap { return []inbox.Gap{gap, inbox.NewSkip(gap.Hour, message.ID{})} }),
		"its download budget is":   func(config *node.Config) { config.DownloadMbitPerSecond *= 1.2 },
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			report := runPlan(t, scenariotest.ParsePlan(t, budgetedNetwork), Options{WrapCore: func(core node.Core, config node.Config) node.Core {
				if config.DownloadMbitPerSecond == 0 {
					return core
				}
				breakConfig(&config)
				return node.New(config, core.NextTick())
			}}).Report
			if !strings.Contains(report.FormatSummary(), expected) {
				t.Errorf("expected the violation %q:\n%s", expected, report.FormatSummary())
			}
		})
	}
}
