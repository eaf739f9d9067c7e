package runner

import (
	"syscall"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/host/devnet"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/record"
)

func TestOnlyAStoppedSenderMayLeaveASubmissionUnhandled(t *testing.T) {
	for _, submitErr := range []error{&client.Error{Code: client.CodeSubmissionExpired}, syscall.ECONNREFUSED} {
		for isStopped, expectedCount := range map[bool]int{true: 0, false: 1} {
			run, _ := newRecordingRunner(t)
			sender := &peer{Node: devnet.Node{Index: int(run.plan.Submissions[0].Sender)}}
			run.recordEvent(sender, record.Event{Kind: record.KindEndAbsence, At: -11 * time.Second, Absence: checker.AbsenceDown})
			run.recordEvent(sender, record.Event{Kind: record.KindSubmit})
			if isStopped {
				run.recordEvent(sender, record.Event{Kind: record.KindBeginAbsence, Absence: checker.AbsenceDown})
			}
			run.origin.Store(new(time.Now().Add(-50 * time.Second)))
			run.recordError(sender, 0, run.now(), submitErr)
			if report := buildRecordReport(t, run); len(report.Violations) != expectedCount || report.Busy > 0 {
				t.Errorf("after %v with isStopped = %t, expected %d violations and no busy answer:\n%s",
					submitErr, isStopped, expectedCount, report.FormatSummary())
			}
		}
	}
}
