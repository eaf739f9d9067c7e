package node

import (
	"fmt"
	"math/rand/v2"

	"treecast/internal/core/directory"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

func (node *Node) createDirectory(config Config, random *rand.Rand) {
	node.directory = directory.New(directory.Config{
		Inbox: directory.ViewInbox(node.inbox), Storage: config.DirectoryStorage, Random: random, Output: &node.output, GetFloodReport: node.getFloodReport,
		IsFaultyMonitor: node.availability.IsFaultyMonitor, IsSigningBitmaps: node.availability.IsSigningBitmaps,
		IsTokenBound: func(spent message.Token, id message.ID) bool {
			return config.TokenScheme != nil && config.TokenScheme.IsBound(spent, id)
		},
		SetPeers: node.gossip.SetDirectoryPeers, Send: node.sendToDirectory, UploadMbitPerSecond: config.UploadMbitPerSecond,
	})
}

// mayReport first awaits the neighbors' head, because a rolled-back quorum would sign the heights below it again.
func (node *Node) mayReport() bool {
	node.wasCurrent = node.wasCurrent || node.gossip.IsCurrent(node.now.Local)
	return node.isTimeTrusted() && (node.wasCurrent || node.roster.RelayCount() == 1)
}

func (node *Node) sendToDirectory(peer roster.Index, payload []byte) bool {
	return node.gossip.SendToDirectory(node.now.Local, peer, payload)
}

func (node *Node) handleDirectoryMessage(now clock.Instant, from roster.Index, payload []byte) {
	node.directory.HandleMessage(now, from, payload)
}

// HandleRegistryChange implements Core.
func (node *Node) HandleRegistryChange(now clock.Local, change *chain.RegistryChange) {
	node.directory.ProposeRegistryChange(node.advanceTime(now), change)
}

// PauseChain implements Core.
func (node *Node) PauseChain(now clock.Local) { node.directory.PauseChain(now) }

// ReadIndexHash implements Core.
func (node *Node) ReadIndexHash(span chain.Range) (*chain.Hash, error) {
	return node.directory.ReadIndexHash(span)
}

func listDirectoryWarnings(status directory.Status) []Warning {
	switch {
	case status.Problem != nil:
		return []Warning{{"directory_stopped", fmt.Sprintf("this node is appointed a directory, but signs no checkpoints: %v", status.Problem)}}
	case status.WasRolledBack:
		return []Warning{{"directory_rolled_back", "the leading directory has reported that this one's database had lost synced data, and this one has caught up; unless that leader is corrupt, the disk was rolled back; two such losses at once can fork the chain, so never restore it from a backup or snapshot"}}
	}
	return nil
}
