package roster_test

import (
	"math"
	"testing"

	"treecast/internal/format/roster"
)

func newTreeWithDecoys() roster.Parameters {
	parameters := roster.NewDefaultParameters(50_000)
	parameters.Fanout[0], parameters.MergeLayer = 8, 11
	return parameters
}

func TestMeanCellsOfATreeWithDecoys(t *testing.T) {
	parameters := newTreeWithDecoys()
	parameters.MaxBroadcastRate = 1
	mixedCounts := []float64{8, 8, 4, 4, 4, 2, 1, 0.5, 0.5, 0.5, 0.25, 0.25}
	for index, arrivalCount := range []float64{8, 8, 4, 4, 4, 2, 1, 0.5, 0.5, 0.5, 1, 0.5} {
		mixed, arrived := parameters.GetMeanWidth(index+1, 50_000), parameters.GetMeanArrivalCount(index+1, 50_000)
		if math.Abs(mixed-mixedCounts[index]) > 0.001 || math.Abs(arrived-arrivalCount) > 0.001 {
			t.Errorf("layer %d mixes %.3f of %.3f cells; expected %v of %v", index+1, mixed, arrived, mixedCounts[index], arrivalCount)
		}
	}
}

func TestTreeSuccessCountsCopiesAndPairs(t *testing.T) {
	parameters := newTreeWithDecoys()
	parameters.MaxCopyCount = 2
	stemFailure := 1 - math.Pow(0.9, 10)
	if success, expected := parameters.ComputeTreeSuccess(0.9), (1-stemFailure*stemFailure)*0.99*0.99; math.Abs(success-expected) > 1e-9 {
		t.Errorf("the success is %v; expected %v", success, expected)
	}
}

func TestCopyCountsMustFitTheRootCells(t *testing.T) {
	for counts, isValid := range map[[3]uint32]bool{{2, 6, 8}: true, {1, 1, 1}: true, {0, 6, 8}: false, {3, 2, 8}: false, {2, 9, 8}: false, {2, 6, 17}: false} {
		parameters := newTreeWithDecoys()
		parameters.MinCopyCount, parameters.MaxCopyCount, parameters.Fanout[0] = counts[0], counts[1], int(counts[2])
		if err := parameters.Validate(); (err == nil) != isValid {
			t.Errorf("%d to %d copies among %d root cells: %v", counts[0], counts[1], counts[2], err)
		}
	}
}
