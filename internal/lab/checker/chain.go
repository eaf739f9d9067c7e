package checker

import (
	"cmp"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/scenario"
)

// chainRecord is what the directories have signed. Only the simulator records it.
type chainRecord struct {
	epochs []signedEpoch
	// checkpoints are valid under their own epoch.
	checkpoints []signedCheckpoint
	isRecorded  map[chain.Hash]bool
	// forks has the first checkpoint of each epoch from which more faulty directories than a quorum tolerates have made positions ambiguous.
	forks []signedCheckpoint
	// These are the violations of invariants 2, 9 and 11, which are found during the run.
	unsynced, repeated, oversized finding
}

type signedEpoch struct {
	*chain.Epoch
	at time.Duration
}

type signedCheckpoint struct {
	*chain.Checkpoint
	at time.Duration
}

// RecordEpoch records the operator's next epoch.
func (checker *Checker) RecordEpoch(at time.Duration, epoch *chain.Epoch) {
	checker.chain.epochs = append(checker.chain.epochs, signedEpoch{epoch, at})
}

// RecordCheckpoint records a valid checkpoint, unless it is known. hasSynced
// reports whether a signer's disk has the message of a submission.
func (checker *Checker) RecordCheckpoint(at time.Duration, checkpoint *chain.Checkpoint, hasSynced func(signer roster.Index, listing *chain.Listing, number int) bool) {
	record := &checker.chain
	if record.isRecorded[checkpoint.Hash()] {
		return
	}
	record.isRecorded[checkpoint.Hash()], record.checkpoints = true, append(record.checkpoints, signedCheckpoint{checkpoint, at})
	for _, listing := range checkpoint.Listings {
		if number, isHonest := checker.numbers[listing.ID]; isHonest {
			checker.broadcasts[number].listedTime = checkpoint.Time
		}
	}
	// Writes become durable in order, so the last honest listing stands for all.
	for index, listing := range slices.Backward(checkpoint.Listings) {
		if number, isHonest := checker.numbers[listing.ID]; isHonest {
			for _, signature := range checkpoint.Signatures {
				signer := record.epochs[checkpoint.Epoch-1].GetTerm().Directories[signature.Signer].Member
				if !checker.isFaultyDirectory(signer, interval{-forever, at}) && !hasSynced(signer, &checkpoint.Listings[index], number) {
					record.unsynced.add(1, "peer %d lacks broadcast %d of height %d", signer, number, checkpoint.Height)
				}
			}
			return
		}
	}
}

// RecordTableSize checks one of a node's tables against its bound.
func (checker *Checker) RecordTableSize(peer roster.Index, name string, size, maxSize int) {
	if size > maxSize {
		checker.chain.oversized.add(1, "peer %d has %d %s; the bound is %d", peer, size, name, maxSize)
	}
}

// isFaultyDirectory reports whether a directory is corrupt, or has lost synced data during span.
func (checker *Checker) isFaultyDirectory(member roster.Index, span interval) bool {
	return checker.plan.Peers[member].IsAdversary || checker.recorders[member].hasResetLog(span)
}

// canFork reports whether two directories of the epoch with this number, or its only one, were corrupt or
// rolled back. A bound derived from Term.GetQuorum would excuse a build with a wrong quorum.
func (checker *Checker) canFork(number chain.EpochID) bool {
	epochs := checker.chain.epochs
	span, term, faultyCount := interval{epochs[number-1].at, forever}, epochs[number-1].GetTerm(), 0
	if int(number) < len(epochs) {
		span.until = epochs[number].at
	}
	for _, directory := range term.Directories {
		isRollback := func(event scenario.Event) bool {
			return event.Disk == scenario.DiskRolledBack && span.from <= event.At && event.At <= span.until && slices.Contains(event.Peers, directory.Member)
		}
		if checker.plan.Peers[directory.Member].IsAdversary || slices.ContainsFunc(checker.plan.Events, isRollback) {
			faultyCount++
		}
	}
	return faultyCount >= min(2, len(term.Directories))
}

// sortCheckpoints orders them by epoch and height. The driver can see an empty one late, so a later one may date it.
func (record *chainRecord) sortCheckpoints() {
	slices.SortStableFunc(record.checkpoints, func(a, b signedCheckpoint) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Height, b.Height))
	})
	for index := len(record.checkpoints) - 1; index > 0; index-- {
		if earlier, later := &record.checkpoints[index-1], record.checkpoints[index]; earlier.Epoch == later.Epoch {
			earlier.at = min(earlier.at, later.at)
		}
	}
}

// isAmbiguous reports whether checkpoint is at or after a permitted fork of its own epoch.
func (record *chainRecord) isAmbiguous(checkpoint signedCheckpoint) bool {
	return slices.ContainsFunc(record.forks, func(fork signedCheckpoint) bool {
		return fork.Epoch == checkpoint.Epoch && fork.Height <= checkpoint.Height
	})
}

// checkHeaders checks invariant 1, and sets chain.forks.
func (checker *Checker) checkHeaders(report *Report) {
	checker.chain.forks = nil
	sorted := checker.chain.checkpoints
	forks, regressions := make([]finding, len(checker.chain.epochs)), make([]finding, len(checker.chain.epochs))
	for index := 1; index < len(sorted); index++ {
		switch earlier, later := sorted[index-1], sorted[index]; {
		case earlier.Epoch != later.Epoch:
		case earlier.Height == later.Height || earlier.Height+1 == later.Height && earlier.Hash() != later.Previous:
			if forks[later.Epoch-1].count == 0 && checker.canFork(later.Epoch) {
				checker.chain.forks = append(checker.chain.forks, earlier)
			}
			forks[later.Epoch-1].add(1, "height %d of epoch %d", earlier.Height, earlier.Epoch)
		case checker.chain.isAmbiguous(later):
		case later.Time < earlier.Time || later.Floor < earlier.Floor || later.ReplicatedHeight < earlier.ReplicatedHeight || later.Listed.First < earlier.Listed.End:
			regressions[later.Epoch-1].add(1, "height %d of epoch %d", later.Height, later.Epoch)
		}
	}
	for index, epoch := range checker.chain.epochs {
		if forks[index].count > 0 && checker.canFork(epoch.ID()) {
			report.addOmission(true, "all", "the chain has forked at %s, with more faulty directories than a quorum tolerates", forks[index].example)
		} else {
			report.addViolation("I1", "heights with two valid checkpoints", forks[index])
		}
		report.addViolation("I1", "checkpoints whose time, floor, replicated height or positions fall", regressions[index])
	}
}

// placement is where the chain has a submission.
type placement struct {
	// listedAt and replicatedAt are the first times, also in checkpoints that an epoch has voided, or forever.
	listedAt, replicatedAt time.Duration
	// replicatedBy is the checkpoint of replicatedAt.
	replicatedBy *chain.Checkpoint
	// isListed: a listing is not void.
	isListed bool
	// isAmbiguous: it is listed or replicated in a branch of a permitted fork.
	isAmbiguous bool
	// position is that of the latest listing. A rebuilt index can list a broadcast again after lowestPosition.
	position, lowestPosition chain.Position
}

// listingIndex is the chain as the last epoch has it.
type listingIndex struct {
	// placements is indexed by submission number.
	placements   []placement
	ids          map[chain.Position]message.ID
	replications []replication
}

// replication is the fate of one listing of a submission, which a later epoch may have voided.
type replication struct {
	header   *chain.Header
	number   int
	position chain.Position
	// at is when a checkpoint first declared it replicated, or forever.
	at time.Duration
	// isAmbiguous: it is listed or replicated in a branch of a permitted fork.
	isAmbiguous bool
}

type epochPosition struct {
	epoch    chain.EpochID
	position chain.Position
}

// getIndexStart uses only what the operator has signed. A checkpoint's own IndexStart would excuse directories that drop their index.
func (epoch signedEpoch) getIndexStart() chain.Position {
	if epoch.IndexSource == chain.IndexFromFloor {
		return epoch.Base.Floor
	}
	return epoch.Base.IndexStart
}

// checkListings checks invariant 3.
func (checker *Checker) checkListings(report *Report) listingIndex {
	index := listingIndex{slices.Repeat([]placement{{listedAt: forever, replicatedAt: forever, lowestPosition: chain.MaxPosition}}, len(checker.broadcasts)), map[chain.Position]message.ID{}, nil}
	lastEpoch := checker.chain.epochs[len(checker.chain.epochs)-1]
	positions, successors := map[message.ID]epochPosition{}, map[chain.Position]chain.Position{}
	var repeated, misplaced finding
	for _, checkpoint := range checker.chain.checkpoints {
		epoch, isAmbiguous := checker.chain.epochs[checkpoint.Epoch-1], checker.chain.isAmbiguous(checkpoint)
		for position := checkpoint.Listed.First; position < checkpoint.Listed.End; position++ {
			listing, isValid := checkpoint.GetListing(position), lastEpoch.Contains(&checkpoint.Header)
			number, isHonest := checker.numbers[listing.ID]
			if isHonest {
				placed := &index.placements[number]
				placed.listedAt, placed.isListed, placed.position = min(placed.listedAt, checkpoint.at), placed.isListed || isValid, position
				placed.isAmbiguous, placed.lowestPosition = placed.isAmbiguous || isAmbiguous, min(placed.lowestPosition, position)
			}
			if isAmbiguous {
				continue
			}
			// An epoch that voids both listings later excuses neither. An index that was lost does, and P2 and P3 then check the desks.
			if other, exists := positions[listing.ID]; exists && other.position != position && other.position >= epoch.getIndexStart() &&
				other.position < epoch.GetValidEnd(other.epoch) {
				repeated.add(1, "positions %d and %d have one ID", other.position, position)
			}
			if positions[listing.ID] = (epochPosition{checkpoint.Epoch, position}); !isValid {
				continue
			}
			index.ids[position] = listing.ID
			predecessor := position - listing.PredecessorDistance
			if other, exists := successors[predecessor]; listing.PredecessorDistance > 0 && exists && other != position {
				repeated.add(1, "positions %d and %d have one predecessor", other, position)
			} else if listing.PredecessorDistance > 0 {
				successors[predecessor] = position
			}
			if predecessor > position || isHonest && !checker.isPredecessor(index.ids[predecessor], number) {
				misplaced.add(1, "position %d", position)
			}
		}
	}
	report.addViolation("I3", "messages or sequences that are listed twice", repeated)
	report.addViolation("I3", "listings that do not follow their predecessor", misplaced)
	index.replications = checker.findReplications(index.placements)
	return index
}

// isPredecessor takes the submission's own ID if its listing names no predecessor.
func (checker *Checker) isPredecessor(id message.ID, number int) bool {
	successor := checker.broadcasts[number].receipt
	other, hasReceipt := checker.numbers[id]
	if !hasReceipt { // Its sender was killed before the answer.
		return successor.sequence > 1
	}
	predecessor := checker.broadcasts[other].receipt
	return predecessor.tag == successor.tag && predecessor.sequence == max(successor.sequence-1, 1)
}

// findReplications sets replicatedAt and replicatedBy, and returns an element for each listing of a submission.
func (checker *Checker) findReplications(placements []placement) (replications []replication) {
	var unreplicated []int // indexes of replications
	for _, checkpoint := range checker.chain.checkpoints {
		isAmbiguous := checker.chain.isAmbiguous(checkpoint)
		for offset, listing := range checkpoint.Listings {
			if number, isHonest := checker.numbers[listing.ID]; isHonest {
				unreplicated = append(unreplicated, len(replications))
				replications = append(replications, replication{&checkpoint.Header, number, checkpoint.Listed.First + chain.Position(offset), forever, isAmbiguous})
			}
		}
		// Directories that have yet to learn of the next epoch can sign later than their successors.
		isSuperseded := int(checkpoint.Epoch) < len(checker.chain.epochs) && checkpoint.at > checker.chain.epochs[checkpoint.Epoch].at
		unreplicated = slices.DeleteFunc(unreplicated, func(index int) bool {
			earlier := &replications[index]
			if earlier.header.Listed.End > checkpoint.ReplicatedEnd || !checker.chain.epochs[checkpoint.Epoch-1].Contains(earlier.header) {
				return false
			}
			if checkpoint.at < earlier.at {
				earlier.at, earlier.isAmbiguous = checkpoint.at, earlier.isAmbiguous || isAmbiguous
			}
			if placed := &placements[earlier.number]; checkpoint.at < placed.replicatedAt {
				placed.replicatedAt, placed.replicatedBy, placed.isAmbiguous = checkpoint.at, checkpoint.Checkpoint, placed.isAmbiguous || isAmbiguous
			}
			return !isSuperseded
		})
	}
	return replications
}
