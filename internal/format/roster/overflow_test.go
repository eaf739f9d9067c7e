package roster

import (
	"math"
	"testing"
)

func TestLargestThinningLayerIsRefusedWith32BitIntegers(t *testing.T) {
	if err := (Parameters{Fanout: []int{3, 3}, ThinningLayer: math.MaxUint32}).validateLayers(); err == nil {
		t.Error("the largest thinning_layer is accepted")
	}
}
