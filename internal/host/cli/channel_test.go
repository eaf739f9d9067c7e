package cli

import (
	"strings"
	"testing"

	"treecast/client"
)

func TestClosureWithPendingTipsClaimsNoErasedKey(t *testing.T) {
	for pendingCount := range 2 {
		text := describeClosure(client.ChannelClosure{PendingCount: pendingCount})
		if strings.Contains(text, "the key and the name are erased") != (pendingCount == 0) {
			t.Errorf("with %d pending tips, the text is %q", pendingCount, text)
		}
	}
}
