package runner

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/host/devnet"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/record"
	"treecast/internal/lab/scenario"
)

// newRecordingRunner returns a runner without processes, and an intact entry for it.
func newRecordingRunner(t testing.TB) (*runner, client.Entry) {
	t.Helper()
	parsed, err := scenario.Parse([]byte("peers = 8\nphase = [{duration_s = 1, rate = 20}]"), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	run := &runner{options: Options{RecordDirectory: t.TempDir()}, knownMessages: map[string]knownMessage{}}
	if run.plan, err = parsed.Expand(); err != nil {
		t.Fatal(err)
	}
	run.origin.Store(new(time.Now()))
	if run.writer, err = record.Open(run.options.RecordDirectory, run.plan, buildHeader(run.plan, run.options), 0); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = run.writer.Close() })
	return run, client.Entry{Cursor: "c", ReceivedAt: time.Now(), ID: strings.Repeat("a", 64), Tag: strings.Repeat("b", 64), Sequence: 1, Payload: run.plan.BuildPayload(0)}
}

// buildRecordReport ends the record of run after one minute, and checks it.
func buildRecordReport(t *testing.T, run *runner) *checker.Report {
	t.Helper()
	run.writer.Append(record.Event{Kind: record.KindEnd, At: time.Minute, Usage: &record.Usage{}})
	if err := run.writer.Sync(); err != nil {
		t.Fatal(err)
	}
	merged, err := record.Merge(run.plan, run.options.RecordDirectory, nil)
	if err != nil {
		t.Fatal(err)
	}
	return merged.Report
}

func TestDeliveryOfKnownIDIsStillChecked(t *testing.T) {
	for name, test := range map[string]struct {
		change                    func(*client.Entry)
		peerIndex                 int
		corruptCount, repeatCount int
	}{
		"intact":            {func(*client.Entry) {}, 1, 0, 0},
		"repeated":          {func(*client.Entry) {}, 0, 0, 1},
		"last payload byte": {func(entry *client.Entry) { entry.Payload[len(entry.Payload)-1]++ }, 1, 1, 0},
		"short payload":     {func(entry *client.Entry) { entry.Payload = entry.Payload[:4095] }, 1, 1, 0},
		"tag":               {func(entry *client.Entry) { entry.Tag = entry.ID }, 1, 1, 0},
		"sequence":          {func(entry *client.Entry) { entry.Sequence++ }, 1, 1, 0},
	} {
		run, entry := newRecordingRunner(t)
		for position, peerIndex := range []int{0, test.peerIndex} {
			target := &peer{Node: devnet.Node{Index: peerIndex}}
			entry.Cursor = fmt.Sprint("cursor-", position)
			encoded, _ := json.Marshal(entry)
			if err := run.recordEntry(target, encoded); err != nil || target.cursor != entry.Cursor {
				t.Fatalf("%s: recordEntry returned %v, and the cursor is %q; expected %q", name, err, target.cursor, entry.Cursor)
			}
			test.change(&entry)
		}
		if report := buildRecordReport(t, run); report.Deliveries != 2 || report.Corrupt != test.corruptCount || report.Duplicates != test.repeatCount {
			t.Errorf("%s: expected %d corrupt and %d repeated of 2 deliveries:\n%s", name, test.corruptCount, test.repeatCount, report.FormatSummary())
		}
	}
}

func BenchmarkRecordEntry(b *testing.B) {
	run, entry := newRecordingRunner(b)
	encoded, _ := json.Marshal(entry)
	target := &peer{}
	for b.Loop() {
		if err := run.recordEntry(target, encoded); err != nil {
			b.Fatal(err)
		}
	}
}
