package gossip

import (
	"slices"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// SetDirectoryPeers names the other directories while this node is one. It keeps a link to each beside
// its sampled ones, and takes directory messages only from them. The caller must not modify peers afterwards.
func (gossip *Gossip) SetDirectoryPeers(peers []roster.Index) { gossip.directoryPeers = peers }

func (gossip *Gossip) isDirectory() bool { return len(gossip.directoryPeers) > 0 }

// directoryWindow bounds the open requests to a directory, so that those of all its neighbors take less than a request
// timeout. It is otherwise asked the most, because it polls and announces the most often.
const directoryWindow = 2

// isSparedDirectory reports whether peer is a directory, in a network where most neighbors are none.
func (gossip *Gossip) isSparedDirectory(peer roster.Index) bool {
	epoch := gossip.Inbox.Chain.Epoch()
	return epoch != nil && gossip.Roster.PublicRelayCount() >= 2*outboundLinkTarget &&
		slices.ContainsFunc(epoch.GetTerm().Directories, func(appointed chain.Directory) bool { return appointed.Member == peer })
}

func (gossip *Gossip) isDirectoryPeer(peer roster.Index) bool {
	return slices.Contains(gossip.directoryPeers, peer)
}

// SendToDirectory sends payload on the newest link to peer, and returns false if there is none.
// An older link may be one that the peer has lost in a restart.
func (gossip *Gossip) SendToDirectory(now clock.Local, peer roster.Index, payload []byte) bool {
	for _, neighbor := range slices.Backward(gossip.links) {
		if neighbor.peer == peer && neighbor.announcer.hasHello {
			gossip.sendAlone(now, neighbor, &wire.Frame{DirectoryMessage: payload})
			return true
		}
	}
	return false
}

func (gossip *Gossip) dialDirectoryPeers(now clock.Local) {
	for _, peer := range gossip.directoryPeers {
		if gossip.Roster.IsPublicRelay(peer) && !gossip.dialer.hasDialed(peer) && !gossip.hasRegularLink(peer) {
			gossip.dialRegular(now, peer)
		}
	}
}

// getLinkTarget returns the number of regular links to keep, those to directory peers included.
func (gossip *Gossip) getLinkTarget() int {
	return max(gossip.dialer.target, min(gossip.dialer.target+len(gossip.directoryPeers), gossip.Roster.PublicRelayCount()-1))
}
