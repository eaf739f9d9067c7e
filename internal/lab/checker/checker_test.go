package checker

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
)

const (
	testPeerCount = 1000
	second        = time.Second
	acceptTime    = 10 * second
	endTime       = 100 * second
	// Peer 0 sends everything: submissions 0 to 2 in one channel, and 3 alone.
	submissionCount = 4
	oneShot         = 3
)

// fixture builds the record of a run, step by step.
type fixture struct {
	*Checker
	receipts     []outbox.Receipt
	measurements Measurements
}

func newPlan(tb testing.TB, document string) *scenario.Plan {
	tb.Helper()
	parsed, err := scenario.Parse([]byte(document), scenario.Overrides{})
	if err != nil {
		tb.Fatal(err)
	}
	plan, err := parsed.Expand()
	if err != nil {
		tb.Fatal(err)
	}
	return plan
}

func newFixture(t *testing.T) *fixture {
	plan := newPlan(t, fmt.Sprintf("peers = %d\n[[phase]]\nduration_s = 10\n", testPeerCount))
	plan.ChannelCount = 1
	var receipts []outbox.Receipt
	for number := range submissionCount {
		plan.Submissions = append(plan.Submissions, scenario.Submission{Number: number, At: time.Duration(number) * second, PayloadSize: 100})
		receipts = append(receipts, outbox.Receipt{ID: message.ID{byte(number)}, Sequence: uint32(number + 1), Remaining: 1})
	}
	plan.Submissions[oneShot].Channel = scenario.None
	receipts[oneShot].Tag, receipts[oneShot].Sequence = message.Tag{1}, 1
	f := &fixture{New(plan), receipts, Measurements{End: endTime}}
	for peer := range f.recorders {
		f.recorders[peer].EndAbsence(-8*second, AbsenceDown)
	}
	return f
}

func (f *fixture) store(number int, state outbox.State) {
	at := f.plan.Submissions[number].At
	f.RecordSubmit(number, at)
	receipt := f.receipts[number]
	receipt.State = outbox.StatePending
	f.RecordReceipt(number, at+time.Millisecond, receipt)
	receipt.State = state
	f.RecordReceipt(number, acceptTime, receipt)
}

func (f *fixture) accept(numbers ...int) {
	for _, number := range numbers {
		f.store(number, outbox.StateAccepted)
	}
}

// deliver records deliveries at the peers from firstPeer up to endPeer.
func (f *fixture) deliver(firstPeer, endPeer int, at time.Duration, numbers ...int) {
	for _, number := range numbers {
		receipt := f.receipts[number]
		resolved := f.Resolve(receipt.ID, receipt.Tag, receipt.Sequence, f.plan.BuildPayload(number))
		for peer := firstPeer; peer < endPeer; peer++ {
			f.recorders[peer].RecordDelivery(at, resolved)
		}
	}
}

func (f *fixture) deliverToAll(numbers ...int) { f.deliver(0, testPeerCount, 8*second, numbers...) }

// missAt accepts a broadcast that peer 999 misses while it is absent.
func (f *fixture) missAt(cause Absence) *Recorder {
	f.accept(0)
	f.deliver(0, 999, 8*second, 0)
	f.recorders[999].BeginAbsence(second, cause)
	f.recorders[999].EndAbsence(20*second, cause)
	return &f.recorders[999]
}

// setAbsent records an absence of the first peerCount peers.
func (f *fixture) setAbsent(peerCount int, cause Absence, from, until time.Duration) {
	for peer := range peerCount {
		f.recorders[peer].BeginAbsence(from, cause)
		f.recorders[peer].EndAbsence(until, cause)
	}
}

// eraseLogs restarts the first peerCount peers together, with empty disks.
func (f *fixture) eraseLogs(peerCount int, at time.Duration) {
	f.setAbsent(peerCount, AbsenceDown, at-second, at)
	for peer := range peerCount {
		f.recorders[peer].BeginLog(at)
	}
}

// continueAfterDiskLoss accepts broadcast 0. Its sender then loses its disk, and
// numbers the next two broadcasts from 1 again, under tag.
func (f *fixture) continueAfterDiskLoss(tag message.Tag) {
	f.accept(0)
	f.recorders[0].BeginLog(acceptTime + second)
	for _, number := range []int{1, 2} {
		f.receipts[number].Tag, f.receipts[number].Sequence = tag, uint32(number)
		receipt, at := f.receipts[number], acceptTime+time.Duration(1+number)*second
		receipt.State = outbox.StateAccepted
		f.RecordSubmit(number, at)
		f.RecordReceipt(number, at, receipt)
	}
}

func TestReusedSequenceOfAnAcceptedBroadcastBreaksP3(t *testing.T) {
	f := newFixture(t)
	f.continueAfterDiskLoss(f.receipts[0].Tag)
	f.deliverToAll(0, 1, 2)
	if report := f.BuildReport(f.measurements); report.Reordered != testPeerCount+1 {
		t.Errorf("expected an inversion at each peer, and one misnumbered broadcast:\n%s", report.FormatSummary())
	}
}

type recordCase struct {
	name string
	// expected is the start of the only violation, or empty for none.
	expected string
	record   func(f *fixture)
}

func TestEachCheck(t *testing.T) {
	checkRecords(t, []recordCase{
		{"correct run", "", func(f *fixture) { f.accept(0, 1, 2, 3); f.deliverToAll(0, 3, 1, 2) }},
		{"exactly 99% at the deadline", "", func(f *fixture) { f.accept(0); f.deliver(0, 990, acceptTime+DeliveryDeadline, 0) }},
		{"one peer below 99%", "P1 accepted broadcasts that never", func(f *fixture) { f.accept(0); f.deliver(0, 989, second, 0) }},
		{"just after the deadline", "P1 accepted broadcasts that reached", func(f *fixture) {
			f.accept(0)
			f.deliver(0, 989, second, 0)
			f.deliver(989, 1000, acceptTime+DeliveryDeadline+1, 0)
		}},
		{"delay beyond 16 bits", "P1 accepted broadcasts that reached 99% of the peers that count after more than 30 s: 1 (first: broadcast 0, 990.0 s",
			func(f *fixture) { f.accept(0); f.deliver(0, 1000, 1000*second, 0); f.measurements.End = time.Hour }},
		{"run ends before the deadline", "", func(f *fixture) { f.accept(0); f.measurements.End = 39 * second }},
		{"adversarial and stopped peers do not count", "", func(f *fixture) {
			f.accept(0)
			f.deliver(0, 500, second, 0)
			for peer := 500; peer < 750; peer++ {
				f.recorders[peer].isHonest = false
				f.recorders[peer+250].BeginAbsence(39*second, AbsenceDown)
			}
		}},
		{"peers that stop after the deadline count", "P1 accepted broadcasts that never", func(f *fixture) {
			f.accept(0)
			f.deliver(0, 500, second, 0)
			for peer := 500; peer < 1000; peer++ {
				f.recorders[peer].BeginAbsence(41*second, AbsenceDown)
			}
		}},
		{"no peer counts and none delivers", "P1 accepted broadcasts that never", func(f *fixture) {
			f.accept(0)
			for peer := range f.recorders {
				f.recorders[peer].BeginAbsence(11*second, AbsenceDown)
			}
		}},
		{"late just below the fault bound", "P1 accepted broadcasts that reached", func(f *fixture) {
			f.accept(0)
			f.setAbsent(349, AbsencePaused, 20*second, 21*second)
			f.deliver(0, 1000, 50*second, 0)
		}},
		{"slow at the fault bound", "", func(f *fixture) {
			f.accept(0)
			f.setAbsent(350, AbsencePaused, 20*second, 30*second)
			f.deliver(0, 1000, 60*second, 0)
		}},
		{"late although the excess extends the deadline", "P1 accepted broadcasts that reached", func(f *fixture) {
			f.accept(0)
			f.setAbsent(350, AbsencePaused, 20*second, 30*second)
			f.deliver(0, 350, 50*second, 0)
			f.deliver(350, 1000, 60*second+1, 0)
		}},
		{"late despite a brief excess", "P1 accepted broadcasts that reached", func(f *fixture) {
			f.accept(0)
			f.setAbsent(350, AbsenceDown, 20*second, 20*second+10*time.Millisecond)
			f.deliver(0, 1000, 41*second, 0)
		}},
		{"late after an excess that ended before the acceptance", "P1 accepted broadcasts that reached", func(f *fixture) {
			f.accept(0)
			f.setAbsent(350, AbsenceDown, 2*second, 4*second)
			f.deliver(0, 350, 40*second, 0)
			f.deliver(350, 1000, 41*second, 0)
		}},
		{"late despite a brief pause of all peers", "P1 accepted broadcasts that reached", func(f *fixture) {
			f.accept(0)
			f.setAbsent(1000, AbsencePaused, 20*second, 20*second+10*time.Millisecond)
			f.deliver(0, 1000, 41*second, 0)
		}},
		{"slow with the relays at the fault bound", "", func(f *fixture) {
			for peer := 100; peer < 1000; peer++ {
				f.plan.Peers[peer].IsBehindNAT = true
			}
			f.accept(0)
			f.setAbsent(35, AbsencePaused, 20*second, 30*second)
			f.deliver(0, 1000, 60*second, 0)
		}},
		{"one peer never delivers beyond the fault bound", "P1 peers that returned", func(f *fixture) {
			f.accept(0)
			f.setAbsent(350, AbsencePaused, 20*second, 30*second)
			f.deliver(0, 999, 60*second, 0)
		}},
		{"every disk is lost without a gap", "P1 peers that returned", func(f *fixture) {
			f.accept(0)
			f.deliverToAll(0)
			f.eraseLogs(1000, 50*second)
		}},
		{"every disk is lost, and readers are told", "", func(f *fixture) {
			f.plan.RequiresRecovery = true
			f.accept(0)
			f.deliverToAll(0)
			f.eraseLogs(1000, 50*second)
			for peer := range f.recorders {
				f.recorders[peer].RecordTimeGap(-forever, 50*second)
			}
		}},
		{"gap after few disks are lost", "P1 gaps although", func(f *fixture) {
			f.plan.RequiresRecovery = true
			f.eraseLogs(300, 50*second)
			f.recorders[0].RecordTimeGap(-forever, 50*second)
		}},
		{"one disk survives", "P1 peers that returned", func(f *fixture) { f.accept(0); f.deliverToAll(0); f.eraseLogs(999, 50*second) }},
		{"the only disk that survives stays offline", "P1 peers that returned", func(f *fixture) {
			f.accept(0)
			f.deliverToAll(0)
			f.eraseLogs(999, 50*second)
			f.recorders[999].BeginAbsence(45*second, AbsenceDown)
		}},
		{"the only disk that survives returns", "P1 peers that returned", func(f *fixture) {
			f.accept(0)
			f.deliverToAll(0)
			f.eraseLogs(999, 50*second)
			f.recorders[999].BeginAbsence(45*second, AbsenceDown)
			f.recorders[999].EndAbsence(60*second, AbsenceDown)
		}},
		{"accepted in a minority", "P1 broadcasts accepted within a minority", func(f *fixture) {
			f.setAbsent(499, AbsenceCutOff, 0, 20*second)
			f.accept(0)
			f.deliver(0, 1000, 25*second, 0)
		}},
		{"accepted in a minority on old evidence", "P1 broadcasts accepted within a minority", func(f *fixture) {
			f.setAbsent(440, AbsenceCutOff, 4*second, 20*second)
			f.accept(0)
			f.deliverToAll(0)
		}},
		{"accepted in a minority just after a pause", "P1 broadcasts accepted within a minority", func(f *fixture) {
			f.setAbsent(440, AbsenceCutOff, 4*second, 20*second)
			f.setAbsent(440, AbsencePaused, 5*second, 10*second-time.Millisecond)
			f.accept(0)
			f.deliverToAll(0)
		}},
		{"decided before the partition, and reported after a pause", "", func(f *fixture) {
			f.setAbsent(440, AbsenceCutOff, 4*second, 20*second)
			f.accept(0)
			f.RecordReportDelay(0, acceptTime-3*second)
			f.deliverToAll(0)
		}},
		{"submitted before the partition", "", func(f *fixture) {
			f.setAbsent(349, AbsenceCutOff, 9*second, 20*second)
			f.accept(0)
			f.deliverToAll(0)
		}},
		{"failure without retention", "P5 broadcasts that failed", func(f *fixture) {
			f.plan.RequiresRecovery = true
			f.store(0, outbox.StateFailed)
		}},
		{"gap without retention", "P1 gaps although", func(f *fixture) {
			f.plan.RequiresRecovery = true
			f.missAt(AbsenceDown).RecordTimeGap(second, 20*second)
		}},
		{"no catch-up after a partition", "P1 peers that returned", func(f *fixture) { f.missAt(AbsenceCutOff) }},
		{"catch-up in 30 s", "", func(f *fixture) { f.missAt(AbsenceDown); f.deliver(999, 1000, 50*second, 0) }},
		{"slow catch-up", "P1 deliveries to a peer", func(f *fixture) { f.missAt(AbsenceDown); f.deliver(999, 1000, 51*second, 0) }},
		{"time gap", "", func(f *fixture) { f.missAt(AbsenceDown).RecordTimeGap(second, 20*second) }},
		{"channel gap", "", func(f *fixture) { f.missAt(AbsenceDown).RecordChannelGap(message.Tag{}, 1) }},
		{"gap of another time", "P1 peers that returned", func(f *fixture) { f.missAt(AbsenceDown).RecordTimeGap(-forever, -second) }},
		{"new log without old entries", "P1 peers that returned", func(f *fixture) {
			f.accept(0)
			f.deliverToAll(0)
			f.recorders[5].BeginLog(50 * second)
		}},
		{"duplicate", "P2 repeated", func(f *fixture) { f.accept(3); f.deliverToAll(3); f.deliver(5, 6, 50*second, 3) }},
		{"repeat in a new log", "", func(f *fixture) {
			f.accept(0, 1)
			f.deliverToAll(0, 1)
			f.eraseLogs(1, 50*second)
			f.deliver(0, 1, 60*second, 0, 1)
		}},
		{"changed byte", "P2 deliveries of bytes", func(f *fixture) {
			payload := f.plan.BuildPayload(0)
			payload[99]++
			f.recorders[5].RecordDelivery(second, f.Resolve(message.ID{}, message.Tag{}, 1, payload))
		}},
		{"changed tag", "P2 broadcasts delivered with another", func(f *fixture) { f.accept(3); f.receipts[3].Tag[0]++; f.deliverToAll(3) }},
		{"inversion after a gap", "P3 deliveries after a later", func(f *fixture) {
			f.accept(0, 1)
			f.deliver(0, 999, second, 0, 1)
			f.recorders[999].RecordChannelGap(message.Tag{}, 1)
			f.deliver(999, 1000, second, 1, 0)
		}},
		{"silent skip", "P3 deliveries that skip", func(f *fixture) {
			f.accept(0, 1)
			f.deliver(0, 999, second, 0)
			f.deliverToAll(1)
		}},
		{"delivery of what a gap ruled out", "P3 deliveries that skip", func(f *fixture) {
			f.recorders[5].RecordChannelGap(message.Tag{}, 1)
			f.accept(0)
			f.deliverToAll(0)
		}},
		{"skip after retention", "", func(f *fixture) { f.recorders[5].RecordRetentionGap(second); f.deliver(5, 6, second, 1) }},
		{"sequences against the order of storage", "P3 broadcasts whose tag or sequence", func(f *fixture) {
			f.receipts[0].Sequence, f.receipts[1].Sequence = 2, 1
			f.accept(0, 1)
			f.deliverToAll(1, 0)
		}},
		{"fork of a pending broadcast after a rollback", "", func(f *fixture) {
			f.recorders[0].BeginLog(1500 * time.Millisecond)
			f.receipts[2].Sequence = 2
			f.accept(0, 1, 2)
			f.deliverToAll(0, 2, 1)
		}},
		{"new tag after an erased disk", "", func(f *fixture) {
			f.continueAfterDiskLoss(message.Tag{2})
			f.deliverToAll(0, 1, 2)
		}},
		{"disorder within the new tag", "P3 deliveries that skip", func(f *fixture) {
			f.continueAfterDiskLoss(message.Tag{2})
			f.deliver(0, 999, second, 1)
			f.deliverToAll(0, 2)
		}},
		{"busy", "", func(f *fixture) { f.RecordSubmit(3, 0); f.RecordRefusal(3, 0, RefusalBusy) }},
		{"busy but delivered", "P5 refused submissions", func(f *fixture) {
			f.RecordSubmit(3, 0)
			f.RecordRefusal(3, 0, RefusalBusy)
			f.deliver(5, 6, second, 3)
		}},
		{"unexpected refusal", "P5 valid submissions", func(f *fixture) { f.RecordSubmit(3, 0); f.RecordRefusal(3, 0, RefusalInvalid) }},
		{"no answer", "P5 submissions that a running sender", func(f *fixture) { f.RecordSubmit(3, 0) }},
		{"no answer from a killed sender", "", func(f *fixture) { f.RecordSubmit(3, 0); f.recorders[0].BeginAbsence(1, AbsenceDown) }},
		{"pending at the end", "P5 broadcasts still pending", func(f *fixture) { f.store(3, outbox.StatePending) }},
		{"pending on a lost disk", "", func(f *fixture) { f.store(3, outbox.StatePending); f.recorders[0].BeginLog(5 * second) }},
		{"too many copies", "P5 a sender uploaded 200", func(f *fixture) { f.measurements.MaxSenderCopies = 200 }},
		{"b root cells", "", func(f *fixture) { f.measurements.MaxSenderCopies = f.plan.Parameters.Fanout[0] }},
		{"one more root cell", "P5 a sender uploaded", func(f *fixture) { f.measurements.MaxSenderCopies = f.plan.Parameters.Fanout[0] + 1 }},
		{"answer in an extended drain", "P5 broadcasts that were pending", func(f *fixture) {
			f.plan.DrainStart, f.plan.DrainLimit = 0, 5
			f.accept(3)
			f.deliverToAll(3)
		}},
		{"driver failure", "health node 1 exited", func(f *fixture) { f.measurements.Failures = []string{"node 1 exited"} }},
	})
}

func checkRecords(t *testing.T, tests []recordCase) {
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			test.record(f)
			violations := f.BuildReport(f.measurements).Violations
			if len(violations) != min(len(test.expected), 1) ||
				(len(violations) == 1 && !strings.HasPrefix(violations[0].Promise+" "+violations[0].Message, test.expected)) {
				t.Errorf("violations are %q; expected %q", violations, test.expected)
			}
		})
	}
}

func TestReportFigures(t *testing.T) {
	f := newFixture(t)
	f.accept(0, 3)
	f.deliver(0, 990, 6*second, 0)
	f.deliver(990, 1000, 50*second, 0) // after the measurement interval
	f.deliver(0, 1000, 12*second, 3)
	f.RecordSubmit(1, second)
	f.RecordRefusal(1, second, RefusalBusy)
	f.measurements.IngressBytes, f.measurements.CPU, f.measurements.RelayLoads = 1990*150, 1990*time.Millisecond, []uint64{1, 1, 4}
	encoded, err := json.Marshal(f.BuildReport(f.measurements))
	if err != nil {
		t.Fatal(err)
	}
	for field := range strings.FieldsSeq(`"peers":1000 "submitted":3 "accepted":2 "busy":1 "skipped":1 "deliveries":2000
		"lost":0 "late":0 "duplicates":0 "corrupt":0 "reordered":0 "submit_to_99_p50_s":6 "submit_to_99_p99_s":9
		"accept_to_99_max_s":2 "submit_to_accept_p50_s":7 "ingress_ratio":1.5 "upload_ratio":null "relay_load_max_over_mean":2
		"cpu_us_per_delivery":1000 "pss_max_mib":null "named_share":null "named_share_retried":null
		"named_share_by_estimator":null "named_share_by_channel_length":null "wall_s":0 "violations":[]`) {
		if !strings.Contains(string(encoded), field+",") {
			t.Errorf("the report lacks %s: %s", field, encoded)
		}
	}
}

func TestIsDrained(t *testing.T) {
	f := newFixture(t)
	checkDrained := func(state string, now time.Duration, expected bool) {
		t.Helper()
		if actual := f.IsDrained(now); actual != expected {
			t.Errorf("%s: IsDrained(%s) is %t", state, now, actual)
		}
	}
	checkDrained("during the load", 5*second, false)
	f.store(3, outbox.StatePending)
	checkDrained("pending", endTime, false)
	f.accept(3)
	f.deliver(0, 999, second, 3)
	checkDrained("one peer is within its deadline", 39*second, false)
	checkDrained("one peer has missed its deadline", 40*second, true)
	f.recorders[999].BeginAbsence(second, AbsencePaused)
	checkDrained("that peer is absent", 20*second, true)
	f.recorders[999].EndAbsence(20*second, AbsencePaused)
	checkDrained("that peer has returned", endTime, false)
	f.deliver(999, 1000, 21*second, 3)
	checkDrained("all have delivered", 21*second, true)
}

func TestFindSmallestAgreesWithSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		delays := make([]uint32, 1+random.IntN(50))
		for index := range delays {
			delays[index] = 1 + random.Uint32N(1<<random.IntN(24))
		}
		rank := 1 + random.IntN(len(delays))
		if actual, expected := findSmallest(delays, rank), slices.Sorted(slices.Values(delays))[rank-1]; actual != expected {
			t.Fatalf("findSmallest(%v, %d) is %d; expected %d", delays, rank, actual, expected)
		}
	}
}

// BenchmarkFullScale records and checks 50,000 peers x 10,000 broadcasts.
func BenchmarkFullScale(b *testing.B) {
	plan := newPlan(b, "peers = 50000\n[[phase]]\nduration_s = 50\nrate = 200\npayload_size = 8\n")
	for b.Loop() {
		checker := New(plan)
		var messages []*Message
		for number, planned := range plan.Submissions {
			checker.RecordSubmit(number, planned.At)
			checker.RecordReceipt(number, planned.At+acceptTime, outbox.Receipt{State: outbox.StateAccepted})
			messages = append(messages, checker.Resolve(message.ID{}, message.Tag{}, 0, plan.BuildPayload(number)))
		}
		forEachInParallel(plan.PeerCount, func() func(int) {
			return func(peer int) {
				recorder := checker.GetRecorder(roster.Index(peer))
				recorder.EndAbsence(-8*second, AbsenceDown)
				for _, delivered := range messages {
					recorder.RecordDelivery(delivered.plannedAt+time.Duration(peer)*100*time.Microsecond, delivered)
				}
			}
		})
		report := checker.BuildReport(Measurements{End: endTime})
		if len(report.Violations) > 0 || report.Deliveries != plan.PeerCount*len(messages) || *report.SubmitTo99MaxS != 4.95 {
			b.Fatal(report.FormatSummary())
		}
	}
}

func TestNewTagNeedsTheEndOfTheChannelAndIsCounted(t *testing.T) {
	for remainingCount := range 2 {
		f := newFixture(t)
		f.receipts[0].Remaining = remainingCount
		f.receipts[1].Tag, f.receipts[1].Sequence = message.Tag{2}, 1
		f.accept(0, 1)
		f.deliverToAll(0, 1)
		if report := f.BuildReport(f.measurements); report.Reordered != remainingCount || report.ChannelsEndedEarly != 1-remainingCount {
			t.Errorf("after a receipt with %d remaining broadcasts:\n%s", remainingCount, report.FormatSummary())
		}
	}
}
