package directory

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

const (
	// signatureInterval is the time between two transmissions of a signature whose checkpoint lacks a quorum.
	signatureInterval = 500 * time.Millisecond
	// A directory signs one new height per minSigningInterval on average, whatever the leader seals, because nodes measure lifetimes
	// in heights. That exceeds the rate of minSealInterval, and maxSigningCredit covers all drafts that a stall can leave.
	minSigningInterval = 200 * time.Millisecond
	maxSigningCredit   = chain.MaxUnreplicatedCount * minSigningInterval
	// heightWindow is the number of heights for which own hashes and each peer's signatures are kept.
	heightWindow = 4 * chain.MaxUnreplicatedCount
)

// errDiverged is permanent within an epoch, because raft never replaces a committed entry.
var errDiverged = errors.New("this directory's log differs from the chain, after a rollback of its disk or through a corrupt directory; appoint the directories again in a new epoch")

// draft is a checkpoint that this directory has computed, until the inbox has it and its messages.
type draft struct {
	// Checkpoint has no signatures until there is a quorum of them.
	*chain.Checkpoint
	// bodies are those of the last listings. The inbox has the others.
	bodies []*message.Message
	// writtenCount batches include its entries, the commit index that covers them, and its listings.
	writtenCount uint64
	// isReplayed: its entries were committed before the group was opened.
	isReplayed bool
	// verified starts with this directory's own signature.
	verified   []chain.Signature
	nextSendAt clock.Local
}

func (d *draft) isCertified() bool { return len(d.Signatures) > 0 }

type heightSignature struct {
	Height    chain.Height
	Signature chain.Signature
}

type heightHash struct {
	height chain.Height
	hash   chain.Hash
}

// signing turns drafts into checkpoints with a quorum of signatures. Its arrays are indexed by height modulo heightWindow.
type signing struct {
	drafts     []*draft
	ownHashes  [heightWindow]heightHash
	unverified [chain.MaxDirectoryCount][heightWindow]heightSignature
	// matchedHeight is the highest at which this directory's checkpoint is known to be the chain's.
	matchedHeight chain.Height
	budget        workBudget
}

func (g *group) handleSignature(sender int, encoded []byte) {
	var received heightSignature
	if codec.Decode(encoded, &received) && int(received.Signature.Signer) == sender {
		g.signing.unverified[sender][received.Height%heightWindow] = received
	}
}

// compareWithChain stops the group if a quorum has signed another checkpoint than this directory has computed.
func (g *group) compareWithChain() {
	for _, certified := range g.Inbox.Chain.ListRecent(g.signing.matchedHeight) {
		switch own := g.signing.ownHashes[certified.Height%heightWindow]; {
		case own.height != certified.Height:
		case own.hash == certified.Hash():
			g.signing.matchedHeight = own.height
			g.compaction.recordCertified(certified)
		default:
			g.failure = fmt.Errorf("checkpoint %d: %w", own.height, errDiverged)
		}
	}
}

// publishDrafts signs, and gives the inbox each checkpoint that has a quorum, and then its messages. It skips
// no new height, because an epoch that starts from a later one would need a checkpoint that never gets its quorum.
func (g *group) publishDrafts() {
	if g.compareWithChain(); g.failure != nil || g.Inbox.IsRestoring() || g.Inbox.Chain.HasConflict() {
		return
	}
	followsUnpublished := false
	g.signing.drafts = slices.DeleteFunc(g.signing.drafts, func(d *draft) bool {
		if !g.isInInbox(d) {
			if g.collectSignatures(d); !d.isCertified() && !followsUnpublished && len(d.verified) == g.epoch.GetTerm().GetQuorum() {
				d.Checkpoint = d.WithSignatures(d.verified)
			}
			if !d.isCertified() || g.Inbox.HandleCheckpoint(g.now, d.Checkpoint) != nil {
				followsUnpublished = d.Height > g.Inbox.Chain.Head().Height
				return false
			}
		}
		return g.deliverBodies(d) && g.isInInbox(d)
	})
}

func (g *group) isInInbox(d *draft) bool {
	return d.Height <= g.Inbox.Chain.Head().Height && g.Inbox.Chain.FindUnstored(d.Listed.First).Intersect(d.Listed).IsEmpty()
}

// deliverBodies reports whether all positions of a draft are done.
func (g *group) deliverBodies(d *draft) bool {
	first, doneCount := d.Listed.End-chain.Position(len(d.bodies)), 0
	for offset, body := range d.bodies {
		position := first + chain.Position(offset)
		if !g.Inbox.IsDone(position) {
			g.Inbox.AddListed(g.now, body)
		}
		if offset == doneCount && g.Inbox.IsDone(position) {
			doneCount++
		}
	}
	d.bodies = d.bodies[doneCount:]
	return len(d.bodies) == 0
}

func (g *group) collectSignatures(d *draft) {
	mayDiffer := d.Height <= g.Inbox.Chain.Head().Height && d.Height > g.signing.matchedHeight
	if d.isCertified() || mayDiffer || g.db.syncedCount < d.writtenCount {
		return
	}
	if len(d.verified) == 0 {
		if !d.isReplayed && d.Height > g.Inbox.Chain.Head().Height {
			if g.signing.budget.isInDebt(g.now.Local) {
				return
			}
			g.signing.budget.chargeCost(g.now.Local, minSigningInterval, maxSigningCredit)
		}
		d.verified = append(d.verified, d.Sign(g.network, g.signer, g.key))
	}
	term, isSendDue := g.epoch.GetTerm(), g.now.Local >= d.nextSendAt
	if isSendDue {
		d.nextSendAt = g.now.Local.Add(signatureInterval)
	}
	for signer := range g.directories {
		if isSendDue && signer != g.signer {
			g.sendTo(signer, g.encodeMessage(kindSignature, heightSignature{d.Height, d.verified[0]}))
		}
		received := &g.signing.unverified[signer][d.Height%heightWindow]
		if received.Height != d.Height || len(d.verified) == term.GetQuorum() {
			continue
		}
		received.Height = 0
		if !slices.ContainsFunc(d.verified, func(known chain.Signature) bool { return int(known.Signer) == signer }) &&
			term.VerifySignature(g.network, d.Hash(), received.Signature) {
			d.verified = append(d.verified, received.Signature)
		}
	}
}
