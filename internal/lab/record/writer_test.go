package record

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/lab/checker"
)

// observedFile calls onSync in place of each sync.
type observedFile struct {
	outputFile
	onSync func()
}

func (file observedFile) Sync() error {
	file.onSync()
	return nil
}

// If each waiting caller synced the events of later ones, a slow disk would delay submissions without a bound.
func TestSyncWaitsOnlyForEarlierEvents(t *testing.T) {
	const callerCount = 200
	f := newFixture(t)
	writer := f.startHost(f.otherHost, 0)
	var appended, callers sync.WaitGroup
	var syncCount atomic.Int32
	appended.Add(callerCount)
	writer.file = observedFile{writer.file, func() {
		appended.Wait()
		syncCount.Add(1)
		writer.Append(Event{Kind: KindHeartbeat})
	}}
	for range callerCount {
		callers.Go(func() {
			writer.Append(Event{Kind: KindHeartbeat})
			appended.Done()
			if err := writer.Sync(); err != nil {
				t.Error(err)
			}
		})
	}
	if callers.Wait(); syncCount.Load() > callerCount/10 {
		t.Errorf("%d concurrent callers have caused %d syncs; expected about 2", callerCount, syncCount.Load())
	}
}

func TestUnreachableSenderIsJudgedAtTheTimeOfTheRequest(t *testing.T) {
	const killedAt = 12 * time.Second
	for requestedAt, isViolationExpected := range map[time.Duration]bool{time.Second: true, killedAt + time.Second: false} {
		f := newFixture(t)
		f.directory = t.TempDir()
		sender, writer := f.plan.Submissions[0].Sender, f.startHost(f.senderHost, -20*time.Second)
		writer.Append(Event{Kind: KindSubmit, At: time.Second, Peer: sender})
		writer.Append(Event{Kind: KindBeginAbsence, At: killedAt, Peer: sender, Absence: checker.AbsenceDown})
		writer.Append(Event{Kind: KindSkip, At: requestedAt, Peer: sender})
		f.finishHost(writer)
		f.finishHost(f.startHost(f.otherHost, -20*time.Second))
		merged, err := Merge(f.plan, f.directory, nil)
		if err != nil {
			t.Fatal(err)
		}
		if summary := merged.Report.FormatSummary(); strings.Contains(summary, "was unreachable") != isViolationExpected {
			t.Errorf("a request at %v to a sender that was killed at %v gives:\n%s", requestedAt, killedAt, summary)
		}
	}
}
