package record

import (
	"slices"
	"testing"

	"treecast/internal/lab/checker"
)

func TestPoolSamplesSumAllHosts(t *testing.T) {
	merged := Merged{timelines: []timeline{{}, {}}}
	first, second := &merged.timelines[0].getRow(SampleInterval).sample.Pool, &merged.timelines[1].getRow(SampleInterval).sample.Pool
	merged.timelines[0].getRow(0) // No node had a bitmap yet.
	for range 3 {
		first.AddRelay(false, false, 1)
	}
	first.AddRelay(true, true, 0)
	second.AddRelay(true, false, 0)
	second.AddRelay(false, true, 0.5)
	expected := []checker.PoolSample{{Seconds: 5, ColluderShare: 0.25, HonestExcludedShare: 0.25, HopSuccess: 0.875}}
	if samples := merged.listPoolSamples(); !slices.Equal(samples, expected) {
		t.Errorf("the samples are %+v; expected %+v", samples, expected)
	}
}
