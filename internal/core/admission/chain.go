package admission

import (
	"time"

	"treecast/internal/core/follower"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
)

// usualReplicationLag is the part of the replicated height's lag that the directories' polls and reports cause.
const usualReplicationLag = 2 * time.Second

// FollowChain counts the verdicts of the new checkpoints, and updates the probability. Call it several times a second.
func (meter *Meter) FollowChain(now clock.Instant, followed *follower.Follower) {
	if epoch := followed.Epoch().Number(); epoch != meter.epoch {
		meter.epoch, meter.height = epoch, 0
	}
	for _, checkpoint := range followed.ListRecent(meter.height) {
		for _, listing := range checkpoint.Listings[checkpoint.Listed.Intersect(chain.Range{End: checkpoint.Import.End}).Count():] {
			meter.RecordBroadcast(listing.ID)
		}
		for _, rejection := range checkpoint.Rejections {
			meter.RecordBroadcast(rejection.ID)
		}
		meter.height = checkpoint.Height
	}
	head := followed.Head()
	meter.Update(now.Local, max(head.Time.Sub(head.ReplicatedTime)-usualReplicationLag, 0))
}
