package daemon

import (
	"runtime"
	"testing"

	"treecast/internal/format/wire"
	"treecast/internal/host/tuning"
	"treecast/internal/lab/fasttoken"
)

func TestSigningAddsProcessorsUnlessTheyAreSet(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for variable, expected := range map[string]int{"": max(runtime.NumCPU(), tuning.ProcessorCount), "1": 1} {
		t.Setenv("GOMAXPROCS", variable)
		runtime.GOMAXPROCS(1)
		(&issuingScheme{Scheme: fasttoken.Scheme{}}).StartSigning(new(fasttoken.NewKey(0)), &wire.TokenBlocks{})
		if count := runtime.GOMAXPROCS(0); count != expected {
			t.Errorf("with GOMAXPROCS=%q the node has %d processors; expected %d", variable, count, expected)
		}
	}
}
