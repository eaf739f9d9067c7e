package record

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// maxTime bounds the times of a record, so that the checker's arithmetic cannot overflow.
const maxTime = 30 * 24 * time.Hour

// replayer passes the events of one host to a checker. It touches only that host's
// peers and their submissions, so the replayers of a run can work concurrently.
type replayer struct {
	plan    *scenario.Plan
	checker *checker.Checker
	// header is what every file's header must be.
	header Header
	// outsideChanges has the absences that faults from outside begin and end, in time order.
	outsideChanges []Event

	// messages belongs to the current file.
	messages   []*checker.Message
	startCount int
	lastAt     time.Duration
	// stopTimes has the time of the last event of each file that has no KindEnd.
	stopTimes       []time.Duration
	cursors         map[roster.Index]string
	pendingReceipts map[int]Event
	failures        []string
	timeline        timeline
	// usage and originUnixMs are zero until the KindEnd event.
	usage        *Usage
	originUnixMs int64
}

func newReplayer(plan *scenario.Plan, target *checker.Checker, header Header, outsideChanges []Event) *replayer {
	return &replayer{
		plan: plan, checker: target, header: header, outsideChanges: outsideChanges, lastAt: math.MinInt64,
		cursors: map[roster.Index]string{}, pendingReceipts: map[int]Event{}, timeline: timeline{},
	}
}

// replayFiles takes all nodes of the host as down from the end of each unfinished file.
func (replay *replayer) replayFiles(paths []string) error {
	for _, path := range paths {
		startCount := replay.startCount
		if err := readFile(path, replay.applyEvent); err != nil {
			return err
		}
		if replay.usage == nil && replay.startCount > startCount {
			replay.stopTimes = append(replay.stopTimes, replay.lastAt)
			replay.applyOutsideChanges(replay.lastAt)
			replay.changeAllPeers(Event{Kind: KindBeginAbsence, At: replay.lastAt, Absence: checker.AbsenceDown})
			replay.changeAllPeers(Event{Kind: KindEndAbsence, At: replay.lastAt, Absence: checker.AbsencePaused})
		}
	}
	return nil
}

func (replay *replayer) getResumption() Resumption {
	return Resumption{replay.startCount > 0, replay.lastAt, maps.Clone(replay.cursors), maps.Clone(replay.pendingReceipts)}
}

func (replay *replayer) applyEvent(event Event) error {
	switch {
	case event.At.Abs() > maxTime:
		return fmt.Errorf("the time is beyond %s", maxTime)
	case replay.usage != nil:
		return errors.New("it follows the end of the run")
	case replay.startCount == 0 && event.Kind != KindHeader:
		return errors.New("it precedes the header")
	case event.Kind == KindMessage: // It has no time.
		return replay.defineMessage(event)
	}
	replay.lastAt = max(replay.lastAt, event.At)
	switch {
	case event.Kind == KindHeader && event.Header != nil:
		return replay.beginFile(*event.Header)
	case event.Kind == KindHeartbeat:
	case event.Kind == KindSample && event.Sample != nil:
		replay.timeline.getRow(event.At).sample = *event.Sample
	case event.Kind == KindEnd && event.Usage != nil:
		replay.applyOutsideChanges(event.At)
		replay.usage, replay.originUnixMs = event.Usage, event.OriginUnixMs
	default:
		return replay.applyPeerEvent(event)
	}
	return nil
}

func (replay *replayer) beginFile(header Header) error {
	switch expected := replay.header; {
	case header.PlanDigest != expected.PlanDigest:
		return errors.New("the record is of another scenario, or of other values for its flags")
	case header.Host.HasDirectoryHost != expected.Host.HasDirectoryHost:
		return errors.New("only some records are of a run with --directory-host")
	case header.Host != expected.Host:
		return fmt.Errorf("the record is of host %d of %d; expected %d of %d", header.Host.Index, header.Host.Count, expected.Host.Index, expected.Host.Count)
	case header.OriginUnixMs != expected.OriginUnixMs:
		return fmt.Errorf("the record's warm-up ended at %s; expected %s", time.UnixMilli(header.OriginUnixMs).UTC(), time.UnixMilli(expected.OriginUnixMs).UTC())
	}
	replay.startCount++
	replay.messages = nil
	return nil
}

func (replay *replayer) defineMessage(event Event) error {
	id, tag, err := event.Identity.Parse()
	if err != nil {
		return err
	}
	if event.Number == checker.ColluderNumber {
		replay.messages = append(replay.messages, replay.checker.ResolveColluderMessage(tag, event.Identity.Sequence))
		return nil
	}
	var payload []byte
	if event.Number != scenario.None {
		if event.Number < 0 || event.Number >= len(replay.plan.Submissions) {
			return fmt.Errorf("the plan has no submission %d", event.Number)
		}
		payload = replay.plan.BuildPayload(event.Number)
	}
	replay.messages = append(replay.messages, replay.checker.Resolve(id, tag, event.Identity.Sequence, payload))
	return nil
}

func (replay *replayer) applyPeerEvent(event Event) error {
	if int64(event.Peer) >= int64(replay.plan.PeerCount) || !replay.header.Host.Runs(replay.plan.Peers[event.Peer]) {
		return fmt.Errorf("peer %d does not run on this host", event.Peer)
	}
	recorder := replay.checker.GetRecorder(event.Peer)
	if event.Cursor != "" {
		replay.cursors[event.Peer] = event.Cursor
	}
	switch event.Kind {
	case KindFailure:
		replay.failures = append(replay.failures, fmt.Sprintf("node %d at %.1f s: %s", event.Peer, event.At.Seconds(), event.Text))
	case KindBeginAbsence, KindEndAbsence:
		replay.applyOutsideChanges(event.At)
		changePresence(recorder, event)
	case KindBeginLog:
		recorder.BeginLog(event.At)
		delete(replay.cursors, event.Peer)
		maps.DeleteFunc(replay.pendingReceipts, func(_ int, receipt Event) bool { return receipt.Peer == event.Peer })
	case KindDeliveries:
		return replay.applyDeliveries(recorder, event)
	case KindChannelGap:
		tag, err := message.ParseID(event.Identity.Tag)
		recorder.RecordChannelGap(message.Tag(tag), event.Identity.Sequence)
		return err
	case KindTimeGap:
		recorder.RecordTimeGap(event.From, event.Until)
	case KindBlockedGap:
		recorder.RecordBlockedGap()
	case KindRetentionGap:
		recorder.RecordRetentionGap(event.At)
	default:
		return replay.applySubmissionEvent(event)
	}
	return nil
}

func (replay *replayer) applyDeliveries(recorder *checker.Recorder, event Event) error {
	if len(event.IndexDeltas) != len(event.TimeDeltasMs) {
		return fmt.Errorf("it has %d indexes and %d times", len(event.IndexDeltas), len(event.TimeDeltasMs))
	}
	messageIndex, at := 0, event.At
	for position, deltaMs := range event.TimeDeltasMs {
		if messageIndex += event.IndexDeltas[position]; messageIndex < 0 || messageIndex >= len(replay.messages) {
			return fmt.Errorf("message %d is not defined", messageIndex)
		}
		if deltaMs < 0 || deltaMs > (maxTime-at).Milliseconds() {
			return fmt.Errorf("the time difference of %d ms is out of range", deltaMs)
		}
		at += time.Duration(deltaMs) * time.Millisecond
		recorder.RecordDelivery(at, replay.messages[messageIndex])
	}
	replay.timeline.getRow(event.At).deliveryCount += len(event.IndexDeltas)
	return nil
}

func (replay *replayer) applySubmissionEvent(event Event) error {
	number, row := event.Number, replay.timeline.getRow(event.At)
	if number < 0 || number >= len(replay.plan.Submissions) || replay.plan.Submissions[number].Sender != event.Peer {
		return fmt.Errorf("peer %d has no submission %d", event.Peer, number)
	}
	delete(replay.pendingReceipts, number)
	switch {
	case event.Kind == KindSubmit:
		replay.checker.RecordSubmit(number, event.At)
		row.submittedCount++
	case event.Kind == KindRestore:
		replay.checker.RecordRestore(number, event.At)
	case event.Kind == KindSkip:
		replay.checker.RecordSkip(number, event.At)
	case event.Kind == KindRefusal && event.Refusal <= checker.RefusalExpired:
		replay.checker.RecordRefusal(number, event.At, event.Refusal)
		row.refusedCount++
	case event.Kind == KindReceipt:
		id, tag, err := event.Identity.Parse()
		if err != nil {
			return err
		}
		receipt := outbox.Receipt{ID: id, Tag: tag, Sequence: event.Identity.Sequence, State: event.State, Remaining: 1}
		if event.HasNoRemaining {
			receipt.Remaining = 0
		}
		replay.checker.RecordReceipt(number, event.At, receipt)
		switch event.State {
		case outbox.StatePending:
			replay.pendingReceipts[number] = event
		case outbox.StateAccepted:
			row.acceptedCount++
		default:
		}
	default:
		return errors.New("its kind or a value is unknown")
	}
	return nil
}

// applyOutsideChanges keeps each recorder's absences in time order.
func (replay *replayer) applyOutsideChanges(until time.Duration) {
	for ; len(replay.outsideChanges) > 0 && replay.outsideChanges[0].At <= until; replay.outsideChanges = replay.outsideChanges[1:] {
		replay.changeAllPeers(replay.outsideChanges[0])
	}
}

func (replay *replayer) changeAllPeers(change Event) {
	for index, peer := range replay.plan.Peers {
		if replay.header.Host.Runs(peer) {
			changePresence(replay.checker.GetRecorder(roster.Index(index)), change)
		}
	}
}

func changePresence(recorder *checker.Recorder, change Event) {
	switch {
	case change.Absence == 0:
	case change.Kind == KindBeginAbsence:
		recorder.BeginAbsence(change.At, change.Absence)
	default:
		recorder.EndAbsence(change.At, change.Absence)
	}
}
