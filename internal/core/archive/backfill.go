package archive

import (
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/piece"
)

const (
	// maxSpanCount bounds each list of a Progress. The oldest spans merge, which only causes needless downloads.
	maxSpanCount = 256
	// saveInterval bounds the downloads that a crash makes the node repeat.
	saveInterval = time.Second
)

// Span is consecutive positions that the node lacks.
type Span struct {
	chain.Range
	// They were listed between From and Until. From is 0 if it is unknown.
	From, Until clock.Network
	// Anchor is the result of piece.GetAnchor for End, or zero.
	Anchor chain.Hash
}

// Progress is the state of the backfill or of a search.
type Progress struct {
	// Missing is yet to be fetched, and Expired has left the archive before that. Both ascend.
	Missing, Expired []Span
	// FetchedCount positions have been fetched since Missing was last empty.
	FetchedCount uint64
}

// State is what an Archiver stores. It depends on nothing that the node sends.
type State struct {
	// The node's gaps and skips before ScannedEnd have been added to Gaps.
	ScannedEnd chain.Position
	Gaps       Progress
	// Search covers what was listed from Since on. Query is empty if there is no search.
	Query  string
	Since  clock.Network
	Search Progress
	// MonthSize bytes were downloaded in Month, which is a result of getMonth.
	Month     int32
	MonthSize int64
}

type backfill struct {
	*Archiver
	state        State
	gaps, search spanGoal
	// isNew: the node has no log yet, and state.ScannedEnd will be the first floor that it sees.
	isNew bool
	// scannedTime precedes the listings from state.ScannedEnd on.
	scannedTime clock.Network
	isChanged   bool
	nextSaveAt  clock.Local
}

// spanGoal is the goal of fetching the Missing of a Progress.
type spanGoal struct {
	*Progress
	backfill *backfill
	job      job
}

func (b *backfill) restoreState(archiver *Archiver) {
	b.Archiver = archiver
	b.gaps = spanGoal{&b.state.Gaps, b, job{goal: &b.gaps, isMetered: true, needsPass: true}}
	b.search = spanGoal{&b.state.Search, b, job{goal: &b.search, isMetered: true, needsPass: true}}
	if archiver.State != nil {
		b.state = *archiver.State
	} else {
		b.state.ScannedEnd = b.view.Progress.Done.FindMissing(0).First
		b.isNew = b.view.Progress.Head == nil
		b.isChanged = !b.isNew
	}
	b.scanProgress()
}

// updateSpans requires the network's head.
func (b *backfill) updateSpans() {
	if b.isNew {
		b.isNew, b.isChanged, b.state.ScannedEnd, b.scannedTime = false, true, b.view.Head.Floor, b.view.Head.FloorTime
	}
	b.scanProgress()
	b.gaps.expireSpans(0)
	b.search.expireSpans(b.state.Since)
	b.findAnchor()
	if month := getMonth(b.view.Head.Time); month != b.state.Month {
		b.state.Month, b.state.MonthSize = month, 0
	}
}

// getMonth returns the calendar months from January 1970 to a time before March 2100, in UTC.
func getMonth(at clock.Network) int32 {
	// Each year from March 1968 on ends with its leap day, and five months from March on have 153 days.
	day := int32(time.Duration(at)/(24*time.Hour)) + 671
	year := (4*day + 3) / 1461
	return 12*year + (5*(day-1461*year/4)+2)/153 - 22
}

// scanProgress adds the gaps and skips that the log has recorded since the last call. Of the skips it knows only the last, so it adds
// the delivered positions between them too. They are in the same pieces anyway.
func (b *backfill) scanProgress() {
	progress := b.view.Progress
	scanned := chain.Range{First: b.state.ScannedEnd, End: progress.Done.FindMissing(0).First}
	if scanned.End < scanned.First && b.view.Head.Floor <= scanned.End {
		b.state.ScannedEnd, b.isChanged = scanned.End, true // The log was rolled back, or a new epoch has voided positions.
	}
	if scanned.End < scanned.First {
		return
	}
	missed := slices.Clone(progress.Gaps)
	missed.Add(chain.Range{End: progress.SkipEnd})
	for _, span := range missed {
		if span = span.Intersect(scanned); !span.IsEmpty() {
			b.gaps.addSpan(Span{Range: span, From: b.scannedTime, Until: b.getTimeBound(span.End)})
		}
	}
	b.state.ScannedEnd, b.scannedTime = scanned.End, max(b.scannedTime, progress.CompleteUntil)
}

// getTimeBound returns a time by which the positions before end were listed.
func (b *backfill) getTimeBound(end chain.Position) clock.Network {
	if head := b.view.Head; end <= head.Floor {
		return head.FloorTime
	}
	return b.view.Head.Time
}

// findAnchor ties the newest gap to the node's own checkpoints. A later epoch can void those above the floor.
func (b *backfill) findAnchor() {
	if len(b.gaps.Missing) == 0 {
		return
	}
	newest, head := &b.gaps.Missing[len(b.gaps.Missing)-1], b.view.Head
	if newest.Anchor != (chain.Hash{}) || newest.End != head.Floor {
		return
	}
	if checkpoint, _ := b.Source.ReadCheckpoint(newest.End); checkpoint != nil { // The next tick repeats a failed read.
		newest.Anchor = piece.GetAnchor(checkpoint, newest.End)
	} else if newest.End == head.Listed.End {
		newest.Anchor = head.ExtendHistoryHash()
	}
	b.isChanged = b.isChanged || newest.Anchor != chain.Hash{}
}

// insertSpan returns spans with added, which absorbs those that it touches.
func insertSpan(spans []Span, added Span) []Span {
	spans = slices.DeleteFunc(spans, func(span Span) bool {
		if span.End < added.First || span.First > added.End {
			return false
		}
		added = joinSpans(span, added)
		return true
	})
	index := slices.IndexFunc(spans, func(span Span) bool { return span.First > added.First })
	if index < 0 {
		index = len(spans)
	}
	if spans = slices.Insert(spans, index, added); len(spans) > maxSpanCount {
		spans = slices.Replace(spans, 0, 2, joinSpans(spans[0], spans[1]))
	}
	return spans
}

func joinSpans(a, b Span) Span {
	if a.End > b.End {
		a, b = b, a
	}
	return Span{chain.Range{First: min(a.First, b.First), End: b.End}, min(a.From, b.From), max(a.Until, b.Until), b.Anchor}
}

func (goal *spanGoal) addSpan(added Span) {
	if len(goal.Missing) == 0 {
		goal.FetchedCount = 0
	}
	goal.Missing, goal.backfill.isChanged = insertSpan(goal.Missing, added), true
	goal.job.requestPass()
	goal.job.nextPassAt, goal.job.retryDelay = min(goal.job.nextPassAt, goal.backfill.now.Add(maxFirstRetryDelay)), 0
}

// expireSpans gives up what has left the archive, and drops what was listed before since.
func (goal *spanGoal) expireSpans(since clock.Network) {
	goal.Missing = slices.DeleteFunc(goal.Missing, func(span Span) bool {
		isExpired := span.Until < goal.backfill.getExpiryTime()
		if isExpired && span.Until >= since {
			goal.Expired = insertSpan(goal.Expired, span)
		}
		goal.backfill.isChanged = goal.backfill.isChanged || isExpired || span.Until < since
		return isExpired || span.Until < since
	})
}

// findTarget implements goal.
func (goal *spanGoal) findTarget(end chain.Position) chain.Position {
	for _, span := range slices.Backward(goal.Missing) {
		if span.First < end {
			return min(span.End, end)
		}
	}
	return 0
}

// matchesAnchors implements goal.
func (goal *spanGoal) matchesAnchors(fetched *piece.Piece) bool {
	return !slices.ContainsFunc(goal.Missing, func(span Span) bool {
		return fetched.GetSpan().Contains(span.End-1) && !piece.MatchesAnchor(fetched.FindCheckpoint(span.End-1), span.Anchor)
	})
}

// applyPiece implements goal.
func (goal *spanGoal) applyPiece(fetched *piece.Piece, target chain.Position) error {
	b, query, since := goal.backfill, "", clock.Network(0)
	if goal == &b.search {
		query, since = b.state.Query, b.state.Since
	}
	var tips []Tip
	var remaining []Span
	var fetchedCount uint64
	for _, span := range goal.Missing {
		covered := span.Intersect(chain.Range{First: fetched.First, End: target})
		if covered.IsEmpty() {
			remaining = append(remaining, span)
			continue
		}
		for position := covered.First; position < covered.End; position++ {
			// A search also needs what retention has removed.
			if checkpoint := fetched.FindCheckpoint(position); checkpoint.Time >= since && (query != "" || !b.Source.IsDelivered(checkpoint.GetListing(position))) {
				tips = append(tips, Tip{fetched.Messages[position-fetched.First], checkpoint.Time})
			}
		}
		if first := fetched.FindCheckpoint(covered.First); span.First < covered.First {
			remaining = append(remaining, Span{chain.Range{First: span.First, End: covered.First}, span.From, first.Time, piece.GetAnchor(first, covered.First)})
		}
		if covered.End < span.End {
			remaining = append(remaining, Span{chain.Range{First: covered.End, End: span.End}, fetched.GetTime(covered.End - 1), span.Until, span.Anchor})
		}
		fetchedCount += covered.Count()
	}
	if err := b.Storage.KeepTips(tips, query); err != nil {
		return err
	}
	for len(remaining) > maxSpanCount {
		remaining = slices.Replace(remaining, 0, 2, joinSpans(remaining[0], remaining[1]))
	}
	goal.Missing, goal.FetchedCount, b.isChanged = remaining, goal.FetchedCount+fetchedCount, true
	goal.expireSpans(since)
	return nil
}

// mayRun implements goal.
func (goal *spanGoal) mayRun() bool { return true }

func (b *backfill) allowsDownload(size int) bool {
	return b.MonthlyLimit == 0 || b.state.MonthSize+int64(size) <= b.MonthlyLimit
}

func (b *backfill) recordDownload(size int) {
	b.state.MonthSize, b.isChanged = b.state.MonthSize+int64(size), true
}

func (b *backfill) saveStateIfDue() {
	if b.now >= b.nextSaveAt {
		b.nextSaveAt = b.now.Add(saveInterval)
		_ = b.SaveState() // The next tick repeats it.
	}
}

// SaveState writes the State if it has changed. It precedes a stop.
func (archiver *Archiver) SaveState() error {
	b := &archiver.backfill
	if !b.isChanged {
		return nil
	}
	err := b.Storage.WriteState(&b.state)
	b.isChanged = err != nil
	return err
}

// StartSearch replaces the search by one that fetches all that is replicated and was listed from since on, and passes it to Storage.KeepTips
// with query. An empty query ends the search.
func (archiver *Archiver) StartSearch(now clock.Local, query string, since clock.Network) error {
	b := &archiver.backfill
	archiver.now = now
	archiver.updateView()
	b.search.job.restartPass(&archiver.fetcher)
	b.state.Query, b.state.Since, b.state.Search, b.isChanged = query, since, Progress{}, true
	if end := b.view.RetainedFirst; query != "" && end > 0 {
		b.search.addSpan(Span{Range: chain.Range{End: end}, From: since, Until: b.getTimeBound(end)})
	}
	archiver.tickSoon()
	return archiver.SaveState()
}
