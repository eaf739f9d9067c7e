package daemon

import (
	"os"
	"runtime"
	"sync"

	"treecast/internal/core/token"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// issuingScheme gives a node all processors once it signs tokens, which only the
// directory does. On a node's single processor, signing would keep the core from
// reading heartbeats, and the monitor would report the relays as offline.
type issuingScheme struct {
	token.Scheme
	once sync.Once
}

func (scheme *issuingScheme) StartSigning(key *roster.TokenKey, blinded *wire.TokenBlocks) func() (*wire.TokenBlocks, bool) {
	scheme.once.Do(func() {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.SetDefaultGOMAXPROCS()
		}
	})
	return scheme.Scheme.StartSigning(key, blinded)
}
