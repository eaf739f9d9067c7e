package record

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
	"treecast/internal/testutil/scenariotest"
)

const (
	hostCount = 2
	endTime   = 100 * time.Second
)

func expandPlan(t testing.TB) *scenario.Plan {
	t.Helper()
	return scenariotest.ParsePlan(t, "peers = 8\npeers_per_host = 4\nphase = [{duration_s = 1, burst_share = 0.125}]")
}

// fixture writes a run in which the plan's one submission is accepted at 5 s.
type fixture struct {
	testing.TB
	plan      *scenario.Plan
	directory string
	identity  Identity
	// senderHost and otherHost are host indexes.
	senderHost, otherHost int
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t, plan: expandPlan(t), directory: t.TempDir(), identity: Identity{strings.Repeat("1", 64), strings.Repeat("2", 64), 1}}
	sender := f.plan.Submissions[0].Sender
	f.senderHost = Host{Count: hostCount}.FindIndex(f.plan.Peers[sender])
	f.otherHost = 1 - f.senderHost
	writer := f.startHost(f.senderHost, -20*time.Second)
	writer.Append(Event{Kind: KindSubmit, At: time.Second, Peer: sender})
	f.deliver(writer, f.senderHost, 4*time.Second, 0)
	writer.Append(Event{Kind: KindReceipt, At: 5 * time.Second, Peer: sender, State: outbox.StateAccepted, Identity: f.identity})
	f.finishHost(writer)
	return f
}

func (f *fixture) buildHeader(hostIndex int) Header {
	return Header{Host: Host{Index: hostIndex, Count: hostCount}, PlanDigest: ComputePlanDigest(f.plan)}
}

func listPeers(hostIndex int) []roster.Index {
	first := roster.Index(4 * hostIndex)
	return []roster.Index{first, first + 1, first + 2, first + 3}
}

func (f *fixture) startHost(hostIndex int, at time.Duration) *Writer {
	writer, err := Open(f.directory, f.plan, f.buildHeader(hostIndex), at)
	if err != nil {
		f.Fatal(err)
	}
	for _, peer := range listPeers(hostIndex) {
		writer.Append(Event{Kind: KindEndAbsence, At: at, Peer: peer, Absence: checker.AbsenceDown})
	}
	return writer
}

func (f *fixture) deliver(writer *Writer, hostIndex int, at time.Duration, number int) {
	messageIndex := writer.DefineMessage(number, f.identity)
	for _, peer := range listPeers(hostIndex) {
		writer.AppendDelivery(peer, at, messageIndex, fmt.Sprint("cursor-", peer))
	}
}

func (f *fixture) stopHost(writer *Writer, last Event) {
	writer.Append(last)
	if err := writer.Close(); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) finishHost(writer *Writer) {
	f.stopHost(writer, Event{Kind: KindEnd, At: endTime, Usage: &Usage{}})
}

func TestMergeFindsViolationsOnAnotherHost(t *testing.T) {
	const partition, powerLoss = `fault = [{kind = "partition", hosts = [%d], at_s = 2, duration_s = 48}]`, `fault = [{kind = "power_loss", hosts = [%d], at_s = 2}]`
	const briefPartition = `fault = [{kind = "partition", hosts = [%d], at_s = 20, duration_s = 0.01}]`
	deliverAt := func(numbers []int, at time.Duration) func(*fixture, *Writer) *Writer {
		return func(f *fixture, writer *Writer) *Writer {
			for _, number := range numbers {
				f.deliver(writer, f.otherHost, at, number)
			}
			return writer
		}
	}
	restart := func(numbers []int) func(*fixture, *Writer) *Writer {
		return func(f *fixture, writer *Writer) *Writer {
			f.stopHost(writer, Event{Kind: KindHeartbeat, At: 2 * time.Second})
			return deliverAt(numbers, 51*time.Second)(f, f.startHost(f.otherHost, 50*time.Second))
		}
	}
	for _, test := range []struct {
		name, faults, expected string
		write                  func(*fixture, *Writer) *Writer
	}{
		{"on time", "", "", deliverAt([]int{0}, 34*time.Second)},
		{"late", "", "after more than 30 s", deliverAt([]int{0}, 36*time.Second)},
		{"lost", "", "never reached", deliverAt(nil, 0)},
		{"duplicate", "", "repeated deliveries", deliverAt([]int{0, 0}, 4*time.Second)},
		{"corrupt", "", "bytes that nobody submitted", deliverAt([]int{0, scenario.None}, 4*time.Second)},
		{"caught up after a partition", partition, "", deliverAt([]int{0}, 51*time.Second)},
		{"behind after a partition", partition, "neither caught up", deliverAt(nil, 0)},
		{"caught up after a power loss", powerLoss, "", restart([]int{0})},
		{"behind after a power loss", powerLoss, "neither caught up", restart(nil)},
		{"too many copies", "", "uploaded 9 copies", func(f *fixture, writer *Writer) *Writer {
			writer.Append(Event{Kind: KindSample, Sample: &Sample{MaxSenderCopies: 9}})
			return deliverAt([]int{0}, 4*time.Second)(f, writer)
		}},
		{"late despite a brief partition", briefPartition, "after more than 30 s", deliverAt([]int{0}, 36*time.Second)},
		{"unexplained stop", "", "no power_loss fault explains it", restart([]int{0})},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.finishHost(test.write(f, f.startHost(f.otherHost, -20*time.Second)))
			faults, err := ParseOutsideFaults([]byte(strings.ReplaceAll(test.faults, "%d", fmt.Sprint(f.otherHost))))
			if err != nil {
				t.Fatal(err)
			}
			merged, err := Merge(f.plan, f.directory, faults)
			if err != nil {
				t.Fatal(err)
			}
			violations := merged.Report.Violations
			if merged.Report.Accepted != 1 || len(violations) != min(len(test.expected), 1) ||
				len(violations) == 1 && !strings.Contains(violations[0].Message, test.expected) {
				t.Errorf("expected the violation %q:\n%s", test.expected, merged.Report.FormatSummary())
			}
		})
	}
}

func TestMergeNeedsEveryHost(t *testing.T) {
	f := newFixture(t)
	if _, err := Merge(f.plan, f.directory, nil); err == nil || !strings.Contains(err.Error(), fmt.Sprint("no record of host ", f.otherHost)) {
		t.Errorf("Merge returned %v; expected an error that names host %d", err, f.otherHost)
	}
}

func TestOpenRefusesAFinishedRun(t *testing.T) {
	f := newFixture(t)
	if _, err := Open(f.directory, f.plan, f.buildHeader(f.senderHost), 0); err == nil || !strings.Contains(err.Error(), "finished run") {
		t.Errorf("Open returned %v; expected a refusal", err)
	}
}

// A delivery without its cursor would be read again and look like a duplicate.
func TestTornWriteLosesDeliveriesTogetherWithTheirCursors(t *testing.T) {
	f := newFixture(t)
	writer := f.startHost(f.otherHost, 0)
	f.deliver(writer, f.otherHost, time.Second, 0)
	f.stopHost(writer, Event{Kind: KindHeartbeat, At: time.Second})
	content, err := os.ReadFile(filepath.Join(f.directory, getFileName(f.otherHost, 0)))
	if err != nil {
		t.Fatal(err)
	}
	for size := range len(content) + 1 {
		torn := slices.Concat(content[:size], bytes.Repeat([]byte{0xa5}, 64))
		replay := newReplayer(f.plan, checker.New(f.plan), f.buildHeader(f.otherHost), nil)
		if err := readEvents(bytes.NewReader(torn), replay.applyEvent); err != nil {
			t.Fatalf("%d of %d bytes: %v", size, len(content), err)
		}
		expectedCount := 4 * (size / len(content))
		if deliveryCount := replay.timeline.getRow(0).deliveryCount; deliveryCount != expectedCount || len(replay.cursors) != expectedCount {
			t.Fatalf("%d of %d bytes gave %d deliveries and %d cursors; expected %d", size, len(content), deliveryCount, len(replay.cursors), expectedCount)
		}
	}
}

// FuzzRecord takes uncompressed lines, because mutated gzip data fails its checksum.
func FuzzRecord(fuzz *testing.F) {
	f := newFixture(fuzz)
	file, err := os.Open(filepath.Join(f.directory, getFileName(f.senderHost, 0)))
	if err != nil {
		fuzz.Fatal(err)
	}
	defer file.Close()
	var seed bytes.Buffer
	if decompressor, err := gzip.NewReader(file); err != nil {
		fuzz.Fatal(err)
	} else if _, err := seed.ReadFrom(decompressor); err != nil {
		fuzz.Fatal(err)
	}
	fuzz.Add(seed.Bytes())
	fuzz.Fuzz(func(t *testing.T, lines []byte) {
		var member bytes.Buffer
		compressor, _ := gzip.NewWriterLevel(&member, gzip.NoCompression)
		_, _ = compressor.Write(lines)
		_ = compressor.Close()
		replay := newReplayer(f.plan, checker.New(f.plan), f.buildHeader(f.senderHost), nil)
		if readEvents(&member, replay.applyEvent) != nil {
			return
		}
		if report := replay.checker.BuildReport(checker.Measurements{End: endTime}); report.Submitted+report.Skipped != 1 {
			t.Errorf("the plan has 1 submission:\n%s", report.FormatSummary())
		}
	})
}

func FuzzParseOutsideFaults(fuzz *testing.F) {
	fuzz.Add([]byte("\uFEFF[[fault]]\r\nkind = 'partition'\r\nhosts = [0, 3]\r\nat_s = 1.5\r\nduration_s = 20\r\n"))
	fuzz.Add([]byte(`fault = [{kind = "full_disk", hosts = [0], at_s = nan}]`))
	fuzz.Fuzz(func(t *testing.T, document []byte) {
		faults, _ := ParseOutsideFaults(document)
		for _, change := range listOutsideChanges(faults, 0) {
			if change.At < 0 || change.At > 2*maxTime {
				t.Errorf("a change at %s was accepted", change.At)
			}
		}
	})
}
