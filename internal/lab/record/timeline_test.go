package record

import (
	"strings"
	"testing"
)

func TestTimelineDividesTheTimeOfTheCores(t *testing.T) {
	merged := Merged{timelines: []timeline{{}}}
	merged.timelines[0].getRow(0)
	merged.timelines[0].getRow(SampleInterval).sample.CoreTime = CoreTime{11, 12, 13, 14, 20}.Subtract(CoreTime{10, 10, 10, 10, 10})
	lines := strings.Split(merged.FormatTimeline(), "\n")
	if !strings.HasSuffix(lines[1], `"",0.000,,,,,`) || !strings.HasSuffix(lines[2], ",5.0,10.0,15.0,20.0,50.0") {
		t.Errorf("the rows are %q; expected no percentages, and then 5, 10, 15, 20 and 50", lines[1:])
	}
}
