package archive

import (
	"slices"
	"time"

	"treecast/internal/core/recent"
	"treecast/internal/format/clock"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
)

// A transfer is one connection to one holder, for one piece. The holder sends a chunk only for the reader's credit, which the
// reader pays from its download budget in advance. So a backfill fills no queue, and yields to new tips within one window of credit.

const (
	// A node runs one transfer for each ratePerTransfer bytes a second of its rate, within these limits.
	minTransferCount, maxTransferCount = 3, 12
	ratePerTransfer                    = 64 << 10
	maxHolderTransferCount             = 2
	// A transfer has up to maxCreditCount chunks outstanding, and gets credit for up to grantCount at once.
	maxCreditCount, grantCount = 8, 4

	// A transfer ends if its first chunk takes connectTimeout, or later ones take chunkTimeout on average for each open transfer.
	// That factor keeps the node's own link from counting against its holders. stallTimeout is the most that fast chunks save up.
	connectTimeout = 4 * time.Second
	chunkTimeout   = 400 * time.Millisecond
	stallTimeout   = 2 * time.Second

	// ChunkCost and handshakeCost are bytes on the wire, with the headers of TLS, TCP and IP.
	ChunkCost     = piece.ChunkSize + piece.ChunkSize/20
	handshakeCost = 3 << 10
	// maxBurst of Config.DefaultRate can be saved.
	maxBurst = 250 * time.Millisecond

	// A holder's latest outcome orders the attempts for outcomeLifetime.
	outcomeLifetime = time.Minute
	outcomeCapacity = 256
	// oversizeQuorum holders must announce a piece beyond piece.UsualMaxSize, so that a forger can waste only that much.
	oversizeQuorum = 3
)

// TransferID identifies a transfer within one Archiver.
type TransferID uint64

// Request asks the driver to connect to Holder, and to ask for a piece. Its first Credit is among the same Actions.
type Request struct {
	ID     TransferID
	Holder roster.Index
	Number piece.Number
}

// Credit lets the holder send ChunkCount further chunks.
type Credit struct {
	ID         TransferID
	ChunkCount uint8
}

// Actions is work for the driver, in the order of the fields.
type Actions struct {
	Requests []Request
	Credits  []Credit
	// Closes ends each transfer, whatever its outcome. Later events of it are ignored.
	Closes []TransferID
}

type transfer struct {
	Request
	task *task
	// maxSize is the most that the holder may announce, and chunkCount follows from what it has announced.
	maxSize                                 int
	chunkCount, grantedCount, receivedCount int
	// deadline applies while credit is outstanding.
	deadline clock.Local
}

type outcome struct {
	isSuccess bool
	at        clock.Local
}

type fetcher struct {
	*Archiver
	jobs      []*job
	transfers []*transfer
	lastID    TransferID
	outcomes  recent.Map[roster.Index, outcome]
	actions   Actions
	// balance is the bytes that have been taken from the budget, and not spent.
	balance int
	// rateDueAt is when Config.DefaultRate has covered all that has been taken.
	rateDueAt clock.Local
}

func (f *fetcher) initialize(archiver *Archiver, jobs ...*job) {
	f.Archiver, f.jobs, f.outcomes.Capacity = archiver, jobs, outcomeCapacity
}

// TakeActions returns the work that events have produced since the last call.
func (archiver *Archiver) TakeActions() (actions Actions) {
	actions, archiver.fetcher.actions = archiver.fetcher.actions, Actions{}
	return actions
}

// HandleChunk reports a transfer's next chunk, and the size that the holder has announced for the piece.
func (archiver *Archiver) HandleChunk(now clock.Local, id TransferID, pieceSize int) {
	archiver.fetcher.handleEvent(now, id, func(f *fetcher, open *transfer) {
		if open.receivedCount++; pieceSize > open.maxSize || open.receivedCount > open.grantedCount {
			open.task.oversizeCount++
			f.endTransfer(open, nil)
			return
		}
		if open.chunkCount = (pieceSize + piece.ChunkSize - 1) / piece.ChunkSize; open.receivedCount == open.chunkCount {
			f.balance += open.chunkCount*piece.ChunkSize - pieceSize
		}
		allowance := chunkTimeout * time.Duration(len(f.transfers))
		open.deadline = min(open.deadline, now.Add(stallTimeout)).Add(allowance)
	})
}

// HandlePiece ends a transfer with the parsed piece that its chunks form, or with nil after any failure.
func (archiver *Archiver) HandlePiece(now clock.Local, id TransferID, fetched *piece.Piece) {
	archiver.fetcher.handleEvent(now, id, func(f *fetcher, open *transfer) {
		if fetched != nil && (!fetched.GetSpan().Contains(open.task.target-1) || fetched.Verify(f.view.Roster.NetworkID(), f.view.Epoch) != nil) {
			fetched = nil
		}
		f.endTransfer(open, fetched)
	})
}

func (f *fetcher) handleEvent(now clock.Local, id TransferID, handle func(*fetcher, *transfer)) {
	if index := slices.IndexFunc(f.transfers, func(open *transfer) bool { return open.ID == id }); index >= 0 {
		f.now = now
		handle(f, f.transfers[index])
		f.runJobs()
	}
}

func (f *fetcher) endTransfer(open *transfer, result *piece.Piece) {
	open.task.result, open.task.supplier = result, open.Holder
	f.recordOutcome(open.Holder, result != nil)
	f.closeTransfer(open)
}

func (f *fetcher) closeTransfer(open *transfer) {
	f.balance = min(f.balance+max(open.grantedCount-open.receivedCount, 0)*ChunkCost, maxTransferCount*maxCreditCount*ChunkCost)
	if open.task.transfer = nil; open.task.job.isMetered {
		f.backfill.recordDownload(handshakeCost + open.receivedCount*ChunkCost)
	}
	f.transfers = slices.DeleteFunc(f.transfers, func(other *transfer) bool { return other == open })
	f.actions.Closes = append(f.actions.Closes, open.ID)
}

func (f *fetcher) recordOutcome(holder roster.Index, isSuccess bool) {
	f.outcomes.Set(holder, outcome{isSuccess, f.now})
}

func (f *fetcher) shuffleOthers(members []roster.Index) []roster.Index {
	f.Random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return slices.DeleteFunc(members, func(member roster.Index) bool { return member == f.Self })
}

// advanceJobs is the fetcher's part of a tick.
func (f *fetcher) advanceJobs() {
	for _, open := range slices.Clone(f.transfers) {
		if open.grantedCount > open.receivedCount && f.now > open.deadline {
			f.endTransfer(open, nil)
		}
	}
	f.runJobs()
}

func (f *fetcher) runJobs() {
	for _, j := range f.jobs {
		if j.finishTasks(f); f.view.HasCaughtUp && j.goal.mayRun() {
			j.addTasks(f)
		}
		if len(j.tasks) > 0 && !j.isCapped {
			f.tickSoon()
		}
	}
	if len(f.transfers) > 0 {
		f.tickSoon()
	}
	if !f.grantCredit() || !f.view.HasCaughtUp {
		return
	}
	for isStarted := true; isStarted; {
		isStarted = false
		for _, j := range f.jobs {
			isStarted = j.goal.mayRun() && f.startTransfer(j) || isStarted
		}
	}
	f.jobs = append(f.jobs[1:], f.jobs[0]) // The jobs take turns at a single free transfer.
}

// payFor takes size bytes from the budget, and reports whether it had them.
func (f *fetcher) payFor(size int) bool {
	if shortfall := size - f.balance; shortfall > 0 {
		if f.view.DownloadRate == 0 && f.rateDueAt > f.now || !f.Source.TakeDownload(shortfall) {
			return false
		}
		f.rateDueAt = max(f.rateDueAt, f.now.Add(-maxBurst)).Add(time.Duration(float64(shortfall) / f.DefaultRate * float64(time.Second)))
		f.balance = size
	}
	f.balance -= size
	return true
}

// grantCredit serves the transfers in turn, and reports whether each has all that it can use.
func (f *fetcher) grantCredit() bool {
	for {
		index := slices.IndexFunc(f.transfers, func(open *transfer) bool {
			return open.grantedCount < open.chunkCount && open.grantedCount-open.receivedCount <= maxCreditCount-grantCount
		})
		if index < 0 {
			return true
		}
		open := f.transfers[index]
		count := min(open.chunkCount-open.grantedCount, grantCount)
		if !f.payFor(count * ChunkCost) {
			return false
		}
		if open.grantedCount == open.receivedCount {
			open.deadline = max(open.deadline, f.now.Add(stallTimeout))
		}
		f.addCredit(open, count)
		f.transfers = append(slices.Delete(f.transfers, index, index+1), open)
	}
}

func (f *fetcher) addCredit(open *transfer, count int) {
	open.grantedCount += count
	f.actions.Credits = append(f.actions.Credits, Credit{open.ID, uint8(count)})
}

// startTransfer starts the next attempt of the job's first task that can have one.
func (f *fetcher) startTransfer(j *job) (isStarted bool) {
	rate := f.view.DownloadRate
	if rate == 0 {
		rate = f.DefaultRate
	}
	if len(f.transfers) >= min(max(int(rate/ratePerTransfer), minTransferCount), maxTransferCount) {
		return false
	}
	for _, waiting := range j.tasks {
		if waiting.transfer != nil || waiting.result != nil {
			continue
		}
		candidates, maxSize := waiting.listCandidates(), piece.UsualMaxSize
		index := f.chooseHolder(*candidates)
		if index < 0 {
			continue
		}
		if waiting.oversizeCount >= min(oversizeQuorum, f.assignment.CopyCount/2) {
			maxSize = piece.MaxSize
		}
		if j.isCapped = j.isMetered && !f.backfill.allowsDownload(f.sumMeteredCosts(maxSize)); j.isCapped || !f.payFor(handshakeCost+grantCount*ChunkCost) {
			return false
		}
		f.lastID++
		request := Request{f.lastID, (*candidates)[index], piece.GetNumber(waiting.target - 1)}
		*candidates, waiting.attemptCount = slices.Delete(*candidates, index, index+1), waiting.attemptCount+1
		waiting.transfer = &transfer{Request: request, task: waiting, maxSize: maxSize, deadline: f.now.Add(connectTimeout)}
		f.transfers, f.actions.Requests = append(f.transfers, waiting.transfer), append(f.actions.Requests, request)
		f.addCredit(waiting.transfer, grantCount)
		return true
	}
	return false
}

// sumMeteredCosts returns the most that the open transfers, and a further one of addedSize, can add to the month's downloads.
func (f *fetcher) sumMeteredCosts(addedSize int) int {
	total := handshakeCost + addedSize/piece.ChunkSize*ChunkCost
	for _, open := range f.transfers {
		if open.task.job.isMetered {
			total += handshakeCost + open.maxSize/piece.ChunkSize*ChunkCost
		}
	}
	return total
}

// chooseHolder returns the index of the best of candidates, or -1 to wait. It waits for a busy holder rather than try one that has just failed.
func (f *fetcher) chooseHolder(candidates []roster.Index) (chosen int) {
	const failed, busy, unknown, proven = 1, 2, 3, 4
	chosen, bestGrade := -1, 0
	for index, candidate := range candidates {
		latest, isKnown := f.outcomes.Get(candidate)
		isKnown = isKnown && f.now.Sub(latest.at) < outcomeLifetime
		openCount, grade := 0, unknown
		for _, open := range f.transfers {
			if open.Holder == candidate {
				openCount++
			}
		}
		switch {
		case isKnown && latest.isSuccess && openCount == 0:
			grade = proven
		case isKnown && latest.isSuccess && openCount < maxHolderTransferCount:
		case openCount > 0:
			grade = busy
		case isKnown:
			grade = failed
		}
		if grade > bestGrade {
			chosen, bestGrade = index, grade
		}
	}
	if bestGrade == busy {
		return -1
	}
	return chosen
}
