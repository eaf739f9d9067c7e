package node

import (
	"math/rand/v2"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// directoryRole is the node's part in signing checkpoints.
type directoryRole struct{}

func (node *Node) createDirectory(Config, *rand.Rand) {}

func (node *Node) tickDirectory() {}

func (node *Node) getDirectoryTick() clock.Local { return clock.Never }

func (node *Node) handleDirectoryMessage(clock.Instant, roster.Index, []byte) {}

func (node *Node) handleDirectoryProbeReply(roster.Index, *wire.ProbeReply) {}

func (node *Node) listDirectoryWarnings() []Warning { return nil }
