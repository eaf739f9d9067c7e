package schedule

import (
	"testing"

	"treecast/internal/format/roster"
)

func TestLargestPoolIsDividedWith32BitIntegers(t *testing.T) {
	const groupCount = roster.MaxMemberCount / groupSize
	if last, expected := dividePool(roster.MaxMemberCount, groupCount, groupCount-1), (Group{Start: roster.MaxMemberCount - groupSize, Size: groupSize}); last != expected {
		t.Errorf("the last group is %+v; expected %+v", last, expected)
	}
}
