package node

import (
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/core/inbox"
	"treecast/internal/core/uplink"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// archiveSource implements archive.Source. It reads nothing that depends on the outbox.
type archiveSource struct {
	node *Node
	// uploadDueAt leaves half of an idle uplink to the traffic that cannot wait.
	uploadDueAt clock.Local
}

// GetArchiveSource implements Core.
func (node *Node) GetArchiveSource() archive.Source { return &archiveSource{node: node} }

func (source *archiveSource) GetView() archive.View {
	node := source.node
	followed := node.inbox.Chain
	isCurrent := followed.Epoch() != nil && node.inbox.TakesCheckpoints() && !followed.HasConflict() && node.gossip.IsCurrent(node.now.Local)
	// Until the stored progress has the gap of an absence, the backfill would look complete.
	progress := node.inbox.Log.StoredProgress()
	isGapStored := progress.Done.FindMissing(0).First >= min(node.catchUp.end, followed.Head().Floor)
	return archive.View{
		Roster: node.roster, Epoch: followed.Epoch(), Head: followed.Head(), Progress: progress, IsRosterOutdated: node.gossip.IsRosterOutdated(),
		RetainedFirst: node.inbox.GetRetainedFirst(), IsCurrent: isCurrent, HasCaughtUp: isCurrent && !node.catchUp.isPending && isGapStored,
		IsDiskFailing: node.inbox.Log.IsSyncFailing(), DownloadRate: node.inbox.Budget.Rate,
	}
}

func (source *archiveSource) ReadCheckpoint(position chain.Position) (*chain.Checkpoint, error) {
	if followed := source.node.inbox.Chain; followed.IsVerified(position) {
		return followed.ReadCheckpoint(position)
	}
	return nil, nil
}

func (source *archiveSource) ReadListed(listing *chain.Listing) (*message.Message, error) {
	return source.node.inbox.ReadLogged(listing.Fingerprint())
}

func (source *archiveSource) IsDelivered(listing *chain.Listing) bool {
	found, err := source.node.inbox.FindLogged(listing.Fingerprint(), listing.Form)
	return err == nil && found.IsLogged && !found.IsSkipped
}

func (source *archiveSource) TakeDownload(size int) bool {
	budget := &source.node.inbox.Budget
	isAllowed := budget.AllowsUnlisted(0)
	if isAllowed {
		budget.ChargeBytes(inbox.TrafficBodies, size)
	}
	return isAllowed
}

func (source *archiveSource) TakeUpload(now clock.Local, size int) time.Duration {
	budget := source.node.gossip.Uplink
	if delay := max(budget.GetQueueDelay(now), source.uploadDueAt.Sub(now)); delay > 0 {
		return delay
	}
	budget.Spend(now, uplink.ClassArchive, size)
	source.uploadDueAt = now.Add(2 * budget.GetDuration(size))
	return 0
}
