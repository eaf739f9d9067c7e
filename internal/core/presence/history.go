package presence

import (
	"math"
	"time"

	"treecast/internal/format/roster"
)

// SurveyInterval is the default time between surveys. All other times count surveys, so
// neither a step of the clock nor an outage of the operator's service changes a role.
const SurveyInterval = time.Minute

const (
	surveysPerHour = int(time.Hour / SurveyInterval)
	// A member is absent or has returned after minStreak equal results in a row, which outlasts a restart.
	minStreak = 10
	// The absence is a mean over about memoryLength surveys. It starts as if the member had been present
	// in priorLength, so that one night makes a new desk part-time, and one short outage does not.
	memoryLength = 7 * 24 * surveysPerHour
	priorLength  = 12 * surveysPerHour
	// maxFullTimeAbsence is exceeded by a desk that is off for 5 hours a night, or at weekends.
	maxFullTimeAbsence = 0.2
	// A directory needs minDirectoryAge surveys, which include a night, and at most maxDirectoryAbsence.
	minDirectoryAge     = 24 * surveysPerHour
	maxDirectoryAbsence = 0.01
)

// record is the measured uptime of one member.
type record struct {
	// age counts its surveys, up to memoryLength.
	age int32
	// streak counts its latest surveys with the same result. It is negative if the member was absent in those.
	streak int32
	// absence is the mean share of surveys in which it was absent.
	absence float32
	role    Role
}

func (measured *record) addResult(isPresent bool) {
	result := float32(1)
	if isPresent {
		result, measured.streak = 0, min(max(measured.streak, 0)+1, minStreak)
	} else {
		measured.streak = max(min(measured.streak, 0)-1, -minStreak)
	}
	measured.age = min(measured.age+1, int32(memoryLength))
	measured.absence += (result - measured.absence) / float32(min(int(measured.age)+priorLength, memoryLength))
}

func (measured record) isAbsent() bool    { return measured.streak == -minStreak }
func (measured record) hasReturned() bool { return measured.streak == minStreak }
func (measured record) isPartTime() bool  { return measured.absence > maxFullTimeAbsence }

// History is the result of all surveys. The zero value has none.
type History struct {
	// records is indexed by member.
	records []record
	// unchangedCount counts the surveys since one has lacked a majority, or has shown a promotion or a demotion.
	unchangedCount int
}

// AddSurvey records survey, unless at most a third of the members that can relay are present. The operator's node
// is then probably cut off. A half must count, because the half that stops every evening would never be noticed.
func (history *History) AddSurvey(survey Survey) {
	if history.unchangedCount++; !survey.HasMajority() {
		history.unchangedCount = 0
	}
	if candidateCount, presentCount := survey.count(Role.CanRelay); 3*presentCount <= candidateCount {
		return
	}
	history.records = append(history.records, make([]record, max(len(survey)-len(history.records), 0))...)
	for index, member := range survey {
		measured := &history.records[index]
		if !member.Role.CanRelay() {
			*measured = record{}
			continue
		}
		if measured.role.CanRelay() && measured.role.IsRelay() != member.Role.IsRelay() {
			history.unchangedCount = 0
		}
		measured.role = member.Role
		measured.addResult(member.State == StatePresent)
	}
}

func (history *History) getRecord(member roster.Index) record {
	if int(member) < len(history.records) {
		return history.records[member]
	}
	return record{}
}

// CanBeDirectory reports whether member is a relay that has been present for a day almost without interruption, and still is.
func (history *History) CanBeDirectory(member roster.Index) bool {
	measured := history.getRecord(member)
	return measured.role.IsRelay() && measured.hasReturned() && int(measured.age) >= minDirectoryAge && measured.absence <= maxDirectoryAbsence
}

// encodedRecordSize is that of { age in hours(1) absence in 255ths(1) }.
const encodedRecordSize = 2

// Encode returns the part of history that outlasts a restart. It has no time of any outage, because those point to senders.
func (history *History) Encode() []byte {
	encoded := make([]byte, 0, encodedRecordSize*len(history.records))
	for _, measured := range history.records {
		encoded = append(encoded, byte(int(measured.age)/surveysPerHour), byte(math.Round(float64(measured.absence)*math.MaxUint8)))
	}
	return encoded
}

// DecodeHistory is the inverse of Encode. It accepts any input, and ignores an incomplete record.
func DecodeHistory(encoded []byte) *History {
	history := &History{}
	for ; len(encoded) >= encodedRecordSize; encoded = encoded[encodedRecordSize:] {
		age := min(int(encoded[0])*surveysPerHour, memoryLength)
		history.records = append(history.records, record{age: int32(age), absence: float32(encoded[1]) / math.MaxUint8})
	}
	return history
}
