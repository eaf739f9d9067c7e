package daemon

import (
	"os"
	"runtime"
	"sync"

	"treecast/internal/core/token"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/tuning"
)

// issuingScheme gives a node all cores once it signs tokens, which only the
// directory does. Signing takes half of them.
type issuingScheme struct {
	token.Scheme
	once sync.Once
}

func (scheme *issuingScheme) StartSigning(key *roster.TokenKey, blinded *wire.TokenBlocks) func() (*wire.TokenBlocks, bool) {
	scheme.once.Do(func() {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(max(runtime.NumCPU(), tuning.ProcessorCount))
		}
	})
	return scheme.Scheme.StartSigning(key, blinded)
}
