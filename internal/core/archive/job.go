package archive

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
)

// A job fetches what its goal lacks in passes from the newest position down. It fetches a window of pieces at once, and applies them in that
// order, so each piece is the anchor of the next. After a piece that no holder supplies, it skips a random distance that grows
// with each further one. A pass thus crosses a hole of any size, or the end of the archive, in few requests, and a crowd of readers disperses.

const (
	maxWindowLength = 24
	// A task tries up to attemptsPerGroup holders, and then as many fallbacks.
	attemptsPerGroup = 8
	// The delay between two passes doubles while they supply nothing.
	maxFirstRetryDelay, maxRetryDelay = 10 * time.Second, time.Hour
	// maxSkipExponent keeps a skip below chain.MaxPosition.
	maxSkipExponent = 24
)

// goal is what a job fetches pieces for.
type goal interface {
	// findTarget returns the position after the last one before end that is needed, or 0.
	findTarget(end chain.Position) chain.Position
	// matchesAnchors reports whether a verified piece is of the branch that the node knows.
	matchesAnchors(fetched *piece.Piece) bool
	// applyPiece takes a piece that contains the position before target.
	applyPiece(fetched *piece.Piece, target chain.Position) error
	mayRun() bool
}

type job struct {
	goal goal
	// isMetered: its downloads count toward Config.MonthlyLimit.
	isMetered bool

	// cursor is the end of what the pass has yet to search, or 0.
	cursor       chain.Position
	tasks        []*task
	windowLength int
	// skipExponent counts the tasks that have failed in a row.
	skipExponent int
	// needsPass: something may be needed that the present pass will not fetch. The next starts at nextPassAt.
	needsPass  bool
	nextPassAt clock.Local
	retryDelay time.Duration
	// isCapped: the last attempt was refused for Config.MonthlyLimit.
	isCapped bool
	// err is the failure of the latest applyPiece.
	err error
}

// task is the fetch of one piece.
type task struct {
	job    *job
	target chain.Position
	// holders and fallbacks have not been tried, and are in random order.
	holders, fallbacks []roster.Index
	attemptCount       int
	// oversizeCount holders have announced more than piece.UsualMaxSize.
	oversizeCount int
	transfer      *transfer
	result        *piece.Piece
	supplier      roster.Index
}

func (j *job) requestPass() { j.needsPass = true }

// restartPass abandons the present pass and its delay.
func (j *job) restartPass(f *fetcher) {
	j.cancelTasks(f)
	j.cursor, j.needsPass, j.nextPassAt, j.retryDelay = 0, true, 0, 0
}

func (j *job) cancelTasks(f *fetcher) {
	for _, cancelled := range j.tasks {
		if cancelled.transfer != nil {
			f.closeTransfer(cancelled.transfer)
		}
	}
	j.tasks = nil
}

func (j *job) isRunning() bool { return j.cursor > 0 || len(j.tasks) > 0 }

// listCandidates returns the relays that the task may try next. The task has failed if there are none.
func (t *task) listCandidates() *[]roster.Index {
	switch {
	case t.attemptCount >= 2*attemptsPerGroup:
		return new([]roster.Index)
	case len(t.fallbacks) == 0 || len(t.holders) > 0 && t.attemptCount < attemptsPerGroup:
		return &t.holders
	}
	return &t.fallbacks
}

// finishTasks applies the results at the start of the window.
func (j *job) finishTasks(f *fetcher) {
	for len(j.tasks) > 0 {
		first := j.tasks[0]
		if first.result != nil && !j.goal.matchesAnchors(first.result) {
			first.result = nil
			f.recordOutcome(first.supplier, false)
		}
		if first.result == nil && (first.transfer != nil || len(*first.listCandidates()) > 0) {
			return
		}
		j.tasks = slices.Delete(j.tasks, 0, 1)
		if first.result == nil {
			j.handleUnavailable(f)
		} else if j.err = j.goal.applyPiece(first.result, first.target); j.err != nil {
			j.cancelTasks(f)
			j.cursor, j.needsPass = 0, true
		} else {
			j.windowLength, j.skipExponent, j.retryDelay = min(j.windowLength+1, maxWindowLength), 0, 0
			// A holder may have supplied only a part of the piece.
			j.needsPass = j.needsPass || first.result.First%piece.Length != 0
		}
		if !j.isRunning() {
			j.endPass(f)
		}
	}
}

func (j *job) handleUnavailable(f *fetcher) {
	if j.windowLength, j.needsPass = 1, true; len(j.tasks) == 0 {
		j.cursor -= min(j.cursor, chain.Position(f.Random.Uint64N(1<<(2*j.skipExponent)))*piece.Length)
		j.skipExponent = min(j.skipExponent+1, maxSkipExponent)
	}
}

func (j *job) endPass(f *fetcher) {
	minDelay := f.getCopyDelay()
	if j.isMetered { // A reader waits for it.
		minDelay = min(minDelay, maxFirstRetryDelay)
	}
	if j.retryDelay = min(max(2*j.retryDelay, minDelay), maxRetryDelay); !j.needsPass {
		j.retryDelay = minDelay
	}
	j.nextPassAt = f.now.Add(j.retryDelay)
}

// addTasks fills the window.
func (j *job) addTasks(f *fetcher) {
	if !j.isRunning() && j.needsPass && f.now >= j.nextPassAt {
		j.cursor, j.needsPass, j.windowLength, j.skipExponent = chain.MaxPosition, false, 1, 0
	}
	for j.cursor > 0 && len(j.tasks) < j.windowLength {
		target := j.goal.findTarget(j.cursor)
		if j.cursor = 0; target > 0 {
			j.cursor = piece.GetNumber(target - 1).GetSpan().First
			holders, fallbacks := f.assignment.ListHolders(piece.GetRangeNumber(target - 1))
			j.tasks = append(j.tasks, &task{job: j, target: target, holders: f.shuffleOthers(holders), fallbacks: f.shuffleOthers(fallbacks)})
		} else if len(j.tasks) == 0 {
			j.endPass(f)
		}
	}
}
