package leak

import (
	"fmt"
	"math"
	"reflect"
	"slices"

	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// window is a range of rounds, relative to the one in which a message's tree began.
type window struct{ first, last int64 }

// windows are single rounds near a message, and twice as wide with each step away from it.
var windows = []window{
	{-64, -33}, {-32, -17}, {-16, -9}, {-8, -5}, {-4, -4}, {-3, -3}, {-2, -2}, {-1, -1},
	{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 7}, {8, 15}, {16, 31},
}

// announcementDelays are the seconds after a message's first sighting at which its announcers are counted.
var announcementDelays = []float64{0.025, 0.05, 0.1, 0.2, 0.4, 0.8, 1.6}

var frameKindNames = map[uint8]string{
	message.FrameKindTip: "accepts replies", message.FrameKindReply: "is a reply",
	message.FrameKindCorrection: "is a correction", message.FrameKindRetraction: "is a retraction",
}

func (rounds window) String() string {
	if rounds.first == rounds.last {
		return fmt.Sprintf("round %+d", rounds.first)
	}
	return fmt.Sprintf("rounds %+d to %+d", rounds.first, rounds.last)
}

// sampleSet has one sample per message and run. Its features use only what colluders know.
type sampleSet struct {
	// channels holds each sample's channel.
	channels []int
	// messageFeatures holds, by name, each sample's value, or NaN for none.
	messageFeatures map[string][]float64
	// peerFeatures holds, by name, the sign of the sender's value less the other candidate's.
	peerFeatures map[string][]int8
}

func newSampleSet(sampleCount int) sampleSet {
	return sampleSet{make([]int, sampleCount), map[string][]float64{}, map[string][]int8{}}
}

func (set sampleSet) getMessageFeature(name string) []float64 {
	if set.messageFeatures[name] == nil {
		set.messageFeatures[name] = slices.Repeat([]float64{math.NaN()}, len(set.channels))
	}
	return set.messageFeatures[name]
}

func (set sampleSet) getPeerFeature(name string) []int8 {
	if set.peerFeatures[name] == nil {
		set.peerFeatures[name] = make([]int8, len(set.channels))
	}
	return set.peerFeatures[name]
}

func mergeSamples(sets []sampleSet) sampleSet {
	var channels []int
	for _, set := range sets {
		channels = append(channels, set.channels...)
	}
	merged, start := newSampleSet(len(channels)), 0
	copy(merged.channels, channels)
	for _, set := range sets {
		for name, values := range set.messageFeatures {
			copy(merged.getMessageFeature(name)[start:], values)
		}
		for name, signs := range set.peerFeatures {
			copy(merged.getPeerFeature(name)[start:], signs)
		}
		start += len(set.channels)
	}
	return merged
}

// computeSign returns 0 if either value is NaN.
func computeSign(senderValue, otherValue float64) int8 {
	switch {
	case senderValue > otherValue:
		return 1
	case senderValue < otherValue:
		return -1
	}
	return 0
}

// extractSamples takes the run in which each channel's candidate with the index side has sent.
func extractSamples(finished *run, assigned assignment, side, firstChannel int) sampleSet {
	sightings := finished.listSightings()
	set, candidates := newSampleSet(len(sightings)), make([][2]roster.Index, len(sightings))
	for index, seen := range sightings {
		channel := assigned.channels[seen.submission]
		set.channels[index] = firstChannel + channel
		sender, other := assigned.candidates[channel][side], assigned.candidates[channel][1-side]
		candidates[index] = [2]roster.Index{sender, other}
		for name, value := range seen.describeMessage() {
			set.getMessageFeature(name)[index] = value
		}
		otherValues := seen.describePeer(other)
		for name, value := range seen.describePeer(sender) {
			set.getPeerFeature(name)[index] = computeSign(value, otherValues[name])
		}
	}
	for name, path := range finished.tap.listKinds() {
		for _, rounds := range windows {
			countSigns := set.getPeerFeature(fmt.Sprintf("number of %s in %s", name, rounds))
			meanSigns := set.getPeerFeature(fmt.Sprintf("mean of %s in %s", name, rounds))
			for index, seen := range sightings {
				sender := path.series[candidates[index][0]].sumRounds(seen.round+rounds.first, seen.round+rounds.last)
				other := path.series[candidates[index][1]].sumRounds(seen.round+rounds.first, seen.round+rounds.last)
				countSigns[index] = computeSign(sender.count, other.count)
				meanSigns[index] = computeSign(sender.sum/sender.count, other.sum/other.count)
			}
		}
	}
	return set
}

// describeMessage returns every field of the message, the number of distinct values in every
// field of its cells, the speed of its spread, and its distance from its neighbors.
func (seen *sighting) describeMessage() map[string]float64 {
	features := map[string]float64{}
	fields := flattener{now: seen.seenAt, emit: func(path *kind, value float64) { features[path.name] = value }}
	for method, function := range reflect.ValueOf(seen.body).Methods() {
		// A getter that returns a struct or a pointer repeats others, or applies only to some messages.
		if signature := function.Type(); signature.NumIn() == 0 && signature.NumOut() == 1 &&
			!slices.Contains([]reflect.Kind{reflect.Struct, reflect.Pointer}, signature.Out(0).Kind()) {
			fields.flatten(&kind{name: "message." + method.Name}, function.Call(nil)[0])
		}
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[roundCell]()) {
		distinct := map[string]bool{}
		for _, cell := range seen.cells {
			distinct[fmt.Sprint(reflect.ValueOf(cell).FieldByIndex(field.Index))] = true
		}
		features["distinct values of "+field.Name+" in its cells"] = float64(len(distinct))
	}
	for _, maxDelay := range announcementDelays {
		count := 0.0
		for peer := range roster.Index(len(seen.AnnouncedMs)) {
			if seen.getDelay(peer) <= maxDelay {
				count++
			}
		}
		features[fmt.Sprintf("announcers within %g s", maxDelay)] = count
	}
	for frameKind, name := range frameKindNames {
		if features[name] = 0; frameKind == seen.body.GetClaimedFrameKind() {
			features[name] = 1
		}
	}
	if len(seen.cells) > 0 {
		features["rounds until its last cell"] = float64(int64(seen.cells[len(seen.cells)-1].Round) - seen.round)
	}
	if seen.predecessor != nil {
		features["rounds since its predecessor"] = float64(seen.round - seen.predecessor.round)
	}
	if seen.successor != nil {
		features["rounds until its successor"] = float64(seen.successor.round - seen.round)
	}
	return features
}

// describePeer returns what a peer did with the message.
func (seen *sighting) describePeer(peer roster.Index) map[string]float64 {
	countIf := func(condition bool) float64 {
		if condition {
			return 1
		}
		return 0
	}
	return map[string]float64{
		"delay of its announcement of the message":     seen.getDelay(peer),
		"delay of its announcement of the predecessor": seen.predecessor.getDelay(peer),
		"number of its announcements of the message":   countIf(seen.AnnouncedMs[peer] != 0),
		"number of its requests for the message":       countIf(seen.Requesters.Contains(peer)),
		"number of the message's cells from it": countIf(slices.ContainsFunc(seen.cells, func(cell roundCell) bool {
			return cell.Parent == peer
		})),
	}
}
