package daemon

import (
	"runtime"
	"testing"

	"treecast/internal/format/wire"
	"treecast/internal/lab/fasttoken"
)

func TestSigningAddsProcessorsUnlessTheyAreSet(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	runtime.SetDefaultGOMAXPROCS()
	for variable, expected := range map[string]int{"": runtime.GOMAXPROCS(0), "1": 1} {
		t.Setenv("GOMAXPROCS", variable)
		runtime.GOMAXPROCS(1)
		(&issuingScheme{Scheme: fasttoken.Scheme{}}).StartSigning(new(fasttoken.NewKey(0)), &wire.TokenBlocks{})
		if count := runtime.GOMAXPROCS(0); count != expected {
			t.Errorf("with GOMAXPROCS=%q the node has %d processors; expected %d", variable, count, expected)
		}
	}
}
