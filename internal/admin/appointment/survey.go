package appointment

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// State says whether a directory counts toward the quorum.
type State string

// The values of State.
const (
	StateLive State = "live"
	// StateStarting: it answers, but still lacks the epoch or the index.
	StateStarting    State = "starting"
	StateUnreachable State = "unreachable"
	StateErased      State = "erased"
	StateStopped     State = "stopped"
	StateUnlisted    State = "unlisted" // revoked, or no longer a relay
)

// A live directory is at most this far behind the head. maxLagDuration exceeds the time between two answers of a survey.
const (
	maxLagCount    = 4
	maxLagDuration = 10 * time.Second
)

// Survey is what some relays know of the chain.
type Survey struct {
	// Epoch is the highest, or nil if no relay has one.
	Epoch *chain.Epoch
	// Head is the header of Epoch's newest checkpoint, or else its base.
	Head chain.Header
	// IsFresh: a relay with Epoch receives new checkpoints.
	IsFresh bool
	// HasConflict: the relays prove or most of them report two chains of Epoch.
	HasConflict bool

	caller  Caller
	reports map[roster.Index]Report
	errors  map[roster.Index]error
}

// ListMembers returns the members of an epoch's own term. epoch may be nil.
func ListMembers(epoch *chain.Epoch) (members []roster.Index) {
	if epoch != nil {
		for _, directory := range epoch.GetTerm().Directories {
			members = append(members, directory.Member)
		}
	}
	return members
}

// SampleRelays returns up to count distinct public relays.
func (caller Caller) SampleRelays(count int) (relays []roster.Index) {
	for _, rank := range rand.Perm(caller.Roster.PublicRelayCount())[:min(count, caller.Roster.PublicRelayCount())] {
		relays = append(relays, caller.Roster.Relay(rank))
	}
	return relays
}

// SurveyRelays asks relays, and then the directories of the highest epoch that they have.
func (caller Caller) SurveyRelays(ctx context.Context, relays []roster.Index) *Survey {
	survey := caller.newSurvey()
	survey.callRelays(ctx, relays, Request{})
	survey.callRelays(ctx, slices.DeleteFunc(ListMembers(survey.Epoch), func(member roster.Index) bool { return slices.Contains(relays, member) }), Request{})
	return survey
}

// SurveyEpoch asks the directories of a known epoch, which may be nil.
func (caller Caller) SurveyEpoch(ctx context.Context, known *chain.Epoch) *Survey {
	survey := caller.SurveyRelays(ctx, ListMembers(known))
	if known.ID() > survey.Epoch.ID() {
		survey.Epoch, survey.Head, survey.IsFresh, survey.HasConflict = known, known.Base, false, false
	}
	return survey
}

// CheckAnswered returns an error if no relay has answered.
func (survey *Survey) CheckAnswered() error {
	if len(survey.reports) > 0 || len(survey.errors) == 0 {
		return nil
	}
	first := slices.Min(slices.Collect(maps.Keys(survey.errors)))
	return fmt.Errorf("none of %d relays answers (member %d: %w)", len(survey.errors), first, survey.errors[first])
}

func (caller Caller) newSurvey() *Survey {
	return &Survey{caller: caller, reports: map[roster.Index]Report{}, errors: map[roster.Index]error{}}
}

// callRelays sends request to all relays at once, and adds their answers.
func (survey *Survey) callRelays(ctx context.Context, relays []roster.Index, request Request) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, relay := range slices.Compact(slices.Sorted(slices.Values(relays))) {
		calls.Go(func() {
			report, err := survey.caller.CallRelay(ctx, relay, request)
			mutex.Lock()
			defer mutex.Unlock()
			if survey.errors[relay] = err; err == nil {
				survey.reports[relay] = report
			}
		})
	}
	calls.Wait()
	if survey.findEpoch(); survey.Epoch != nil {
		survey.findHead()
	}
}

// repeatTimedOutCalls repeats request to those of relays whose call has timed out, until isSufficient holds or restartTimeout
// has passed. One call's timeout is short, so that a silent relay delays no step, and a busy relay can miss it.
func (survey *Survey) repeatTimedOutCalls(ctx context.Context, relays []roster.Index, request Request, isSufficient func() bool) {
	for deadline := time.Now().Add(restartTimeout); !isSufficient() && time.Now().Before(deadline); {
		timedOut := slices.DeleteFunc(slices.Clone(relays), func(relay roster.Index) bool { return !mayBeTimeout(survey.errors[relay]) })
		if len(timedOut) == 0 || wait.Sleep(ctx, pollInterval) != nil {
			return
		}
		survey.callRelays(ctx, timedOut, request)
	}
}

// mayBeTimeout also covers the relay's own timeout, at which it closes the connection.
func mayBeTimeout(err error) bool {
	return os.IsTimeout(err) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)
}

// findEpoch takes the highest epoch, as every node does.
func (survey *Survey) findEpoch() {
	for _, report := range survey.reports {
		if epoch, err := chain.ParseEpoch(report.Epoch, survey.caller.Roster.Operator()); err == nil && epoch.ID() > survey.Epoch.ID() {
			survey.Epoch, survey.Head = epoch, epoch.Base
		}
	}
	survey.IsFresh, survey.HasConflict = false, false
}

func (survey *Survey) findHead() {
	hashes, conflictCount := map[chain.Height]chain.Hash{}, 0
	for _, report := range survey.reports {
		checkpoint := survey.verifyCheckpoint(report)
		if checkpoint == nil || checkpoint.Epoch != survey.Epoch.ID() {
			continue
		}
		if checkpoint.Height > survey.Head.Height {
			survey.Head = checkpoint.Header
		}
		if report.HasConflict {
			conflictCount++
		}
		other, isKnown := hashes[checkpoint.Height]
		hashes[checkpoint.Height], survey.IsFresh = checkpoint.Hash(), survey.IsFresh || report.IsFresh
		survey.HasConflict = survey.HasConflict || isKnown && other != checkpoint.Hash() || 2*conflictCount > len(survey.reports)
	}
}

// getNetworkTime returns the median of the reported times, and needs a report. The clock of the host that
// has the offline key must not date an epoch, because a gap's end cannot be corrected.
func (survey *Survey) getNetworkTime() clock.Network {
	reports := slices.SortedFunc(maps.Values(survey.reports), func(a, b Report) int { return cmp.Compare(a.Time, b.Time) })
	return reports[len(reports)/2].Time
}

// verifyCheckpoint returns nil unless the report has the survey's epoch and a valid checkpoint.
func (survey *Survey) verifyCheckpoint(report Report) *chain.Checkpoint {
	checkpoint, err := chain.ParseCheckpoint(report.Checkpoint)
	if err != nil || !bytes.Equal(report.Epoch, survey.Epoch.Bytes()) || survey.Epoch.VerifyCheckpoint(survey.caller.Roster.NetworkID(), checkpoint) != nil {
		return nil
	}
	return checkpoint
}

// listAnswering returns those of relays whose latest call has succeeded.
func (survey *Survey) listAnswering(relays []roster.Index) []roster.Index {
	return slices.DeleteFunc(slices.Clone(relays), func(relay roster.Index) bool {
		err, isCalled := survey.errors[relay]
		return !isCalled || err != nil
	})
}

func (survey *Survey) listAllAnswering() []roster.Index {
	return survey.listAnswering(slices.Sorted(maps.Keys(survey.errors)))
}

// DirectoryStatus describes one directory of Survey.Epoch.
type DirectoryStatus struct {
	Member roster.Index `json:"index"`
	State  State        `json:"state"`
	// Cause explains StateUnreachable and StateStopped.
	Cause     string `json:"cause,omitempty"`
	IsLeader  bool   `json:"leader"`
	IsMonitor bool   `json:"monitor"`
}

// ListDirectories returns the directories in the order of the epoch.
func (survey *Survey) ListDirectories() (statuses []DirectoryStatus) {
	for index, member := range ListMembers(survey.Epoch) {
		report := survey.reports[member]
		status := DirectoryStatus{Member: member, IsMonitor: survey.Head.Epoch == survey.Epoch.ID() && survey.Head.Monitor == member}
		switch _, isRelay := survey.caller.Roster.RelayRank(member); {
		case !isRelay:
			status.State = StateUnlisted
		case survey.errors[member] != nil:
			status.State, status.Cause = StateUnreachable, survey.errors[member].Error()
		case report.Key != survey.Epoch.GetTerm().Directories[index].Key:
			status.State = StateErased
		case !bytes.Equal(report.Epoch, survey.Epoch.Bytes()):
			status.State = StateStarting
		case report.Failure != "":
			status.State, status.Cause = StateStopped, fmt.Sprintf("%.300q", report.Failure)
		case !report.IsSigning:
			status.State = StateStarting
		case survey.isLagging(report):
			status.State, status.Cause = StateStopped, fmt.Sprintf("it has signed nothing after checkpoint %d", report.ComputedHeight)
		case report.CannotReport:
			status.State, status.Cause = StateStopped, "its node has no confirmed time or no current checkpoint; see that node's status"
		default:
			status.State, status.IsLeader = StateLive, report.IsLeader
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// isLagging needs both limits, because heights pass quickly under load, and the time jumps after an outage.
func (survey *Survey) isLagging(report Report) bool {
	return report.ComputedTime != 0 && survey.Head.Height > report.ComputedHeight+maxLagCount && survey.Head.Time.Sub(report.ComputedTime) > maxLagDuration
}

// NeedsEpochAfter reports whether a directory of the latest epoch has lost its key, or all of them lack that epoch.
func (survey *Survey) NeedsEpochAfter(latest *chain.Epoch) bool {
	return slices.ContainsFunc(latest.GetTerm().Directories, func(directory chain.Directory) bool {
		report, hasAnswered := survey.reports[directory.Member]
		return hasAnswered && report.Key != directory.Key
	}) || survey.Epoch.ID() < latest.ID() && len(survey.reports) >= len(latest.GetTerm().Directories)
}
