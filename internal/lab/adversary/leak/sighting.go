package leak

import (
	"math"
	"slices"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/adversary/observation"
)

// sighting is what the colluders saw of one message of the workload.
type sighting struct {
	*observation.Message
	body *message.Message
	// submission is its number in the plan, which only the search knows.
	submission int
	// cells are those in which colluders found it, in ascending order of their rounds.
	cells []roundCell
	// seenAt is the earliest evidence of it, and round the latest round whose trees had ended by then.
	seenAt clock.Network
	round  int64
	// predecessor and successor are its neighbors in its channel, or nil.
	predecessor, successor *sighting
}

type roundCell struct {
	observation.Cell
	Round uint64
}

// getDelay returns the seconds from seenAt to a peer's announcement, or NaN for none.
func (seen *sighting) getDelay(peer roster.Index) float64 {
	if seen == nil || seen.AnnouncedMs[peer] == 0 {
		return math.NaN()
	}
	return float64(int64(seen.AnnouncedMs[peer])-seen.ToMs(seen.seenAt)) / 1000
}

// listSightings returns the messages in the order of the log.
func (finished *run) listSightings() (sightings []*sighting) {
	cellsByDigest := map[observation.Digest][]roundCell{}
	for _, round := range finished.log.Rounds {
		for _, cell := range round.Cells {
			if finished.tap.bodies[cell.Output] != nil {
				cellsByDigest[cell.Output] = append(cellsByDigest[cell.Output], roundCell{cell, round.Number})
			}
		}
	}
	for _, logged := range finished.log.Messages {
		seen := &sighting{Message: logged, body: finished.tap.bodies[logged.Digest], cells: cellsByDigest[logged.Digest]}
		isPlanned := false
		if seen.body != nil {
			seen.submission, isPlanned = finished.plan.IdentifyPayload(seen.body.Payload())
		}
		if !isPlanned || !finished.locateSighting(seen) {
			continue
		}
		if count := len(sightings); count > 0 && sightings[count-1].Tag == seen.Tag {
			seen.predecessor, sightings[count-1].successor = sightings[count-1], seen
		}
		sightings = append(sightings, seen)
	}
	finished.linkConversations(sightings)
	return sightings
}

// linkConversations gives colluders what an asker knows: the tip to which each answer and amendment belongs.
func (finished *run) linkConversations(sightings []*sighting) {
	latestByConversation := map[int]*sighting{}
	for _, seen := range slices.SortedFunc(slices.Values(sightings), func(a, b *sighting) int { return a.submission - b.submission }) {
		conversation := finished.plan.Submissions[seen.submission].Conversation
		if latest := latestByConversation[conversation]; conversation != 0 && latest != nil {
			seen.predecessor, latest.successor = latest, seen
		}
		latestByConversation[conversation] = seen
	}
}

// locateSighting sets seenAt and round, or returns false if nothing gives them.
func (finished *run) locateSighting(seen *sighting) bool {
	timetable := finished.tap.timetable
	seen.seenAt = math.MaxInt64
	if len(seen.cells) > 0 {
		seen.seenAt = timetable.GetRoundStart(seen.cells[0].Round).Add(timetable.TreeDuration())
	}
	for _, announcedMs := range seen.AnnouncedMs {
		if announcedMs != 0 {
			seen.seenAt = min(seen.seenAt, seen.Hour.Start().Add(roster.ToDuration(announcedMs)))
		}
	}
	// A tenth of a round allows for the errors of the announcers' clocks.
	seen.round = int64(timetable.GetRound(seen.seenAt.Add(timetable.RoundDuration()/10 - timetable.TreeDuration())))
	return seen.seenAt != math.MaxInt64
}
