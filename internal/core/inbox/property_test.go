package inbox_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
	"treecast/internal/testutil/propertytest"
)

// reader checks the synced entries of a desk's log as they appear.
type reader struct {
	*desk
	cursor inbox.Position
	// sequences has the last sequence of each channel that was delivered or skipped.
	sequences map[message.Tag]uint32
	delivered map[message.ID]bool
	hasGap    bool
}

func (r *reader) readLog() {
	for ; r.cursor < r.log.SyncedEnd(); r.cursor++ {
		if gap, isGap := r.log.ReadGap(r.cursor); isGap {
			r.sequences[gap.Tag], r.hasGap = max(r.sequences[gap.Tag], gap.Sequence), true
			continue
		}
		next := r.log.GetMessage(r.cursor)
		if next == nil { // a replica
			continue
		}
		if next.Sequence() != r.sequences[next.Tag()]+1 {
			r.t.Fatalf("entry %d has sequence %d after %d", r.cursor, next.Sequence(), r.sequences[next.Tag()])
		}
		r.sequences[next.Tag()], r.delivered[next.ID()] = next.Sequence(), true
	}
}

// finish ends all faults, supplies what the desk asks for, and requires every position to be delivered or in a gap.
func (r *reader) finish() {
	r.log.SetReadFault(nil)
	r.run(time.Second)
	r.HandleEpoch(r.now, r.signer.Epoch)
	r.list()
	for range 15 {
		r.run(time.Second)
		for _, checkpoint := range r.signer.Checkpoints {
			if missing := r.Chain.FindUnstored(0); !missing.IsEmpty() && checkpoint.Listed.Contains(missing.First) {
				r.receive(checkpoint)
			}
		}
		missing := slices.Concat(r.listMissing(inbox.PriorityUrgent), r.listMissing(inbox.PriorityHistory))
		for _, listed := range r.signer.Listed[r.signer.Next.Floor:] {
			if slices.Contains(missing, listed.Fingerprint()) {
				r.add(listed)
			}
		}
	}
	r.readLog()
	for position, listed := range r.signer.Listed {
		if !r.IsDone(chain.Position(position)) || !r.delivered[listed.ID()] && (!r.hasGap || !r.log.StoredProgress().Gaps.Contains(chain.Position(position))) {
			r.t.Fatalf("position %d is neither delivered nor in a gap", position)
		}
		isHeld := func(held chain.Range) bool { return held.Contains(chain.Position(position)) }
		if ranges := r.GetHeldRanges(); slices.ContainsFunc(ranges[:], isHeld) {
			if body, _ := r.ReadLogged(listed.Fingerprint()); body == nil {
				r.t.Fatalf("position %d is advertised, but not served", position)
			}
		}
	}
}

// Colluders replay any version and any checkpoint at any time, while the desk crashes, loses its key files and fails to read.
func TestEveryHistoryDeliversOnceAndInOrder(t *testing.T) {
	network := newTestNetwork(t)
	var versions []*message.Message
	for source, count := newDeskOf(t, network), 1; count <= 3; count++ {
		versions = append(versions, slices.Concat(source.newChannel().SignVersions(hour-message.Hour(count%2), hour+1, count))...)
	}
	propertytest.Check(t, func(t *rapid.T) {
		d := newDeskOf(t, network)
		r := &reader{desk: d, sequences: map[message.Tag]uint32{}, delivered: map[message.ID]bool{}}
		drawVersions := func(t *rapid.T) (drawn []*message.Message) {
			for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(versions)-1), 1, 6).Draw(t, "versions") {
				drawn = append(drawn, versions[index])
			}
			return drawn
		}
		drawCount := func(t *rapid.T) int {
			return len(d.signer.Checkpoints) - rapid.IntRange(0, len(d.signer.Checkpoints)).Draw(t, "age")
		}
		// The log's keys are what matches a void position after a crash, so a history has only one of these two faults.
		losesKeys := rapid.Bool().Draw(t, "losesKeys")
		t.Repeat(map[string]func(*rapid.T){
			"":     func(*rapid.T) { r.readLog() },
			"add":  func(t *rapid.T) { d.add(drawVersions(t)...) },
			"list": func(t *rapid.T) { d.signer.List(d.now.Network, drawVersions(t)...) },
			"receive": func(t *rapid.T) {
				if count := drawCount(t); count > 0 {
					d.HandleEpoch(d.now, d.signer.Epoch)
					_ = d.HandleCheckpoint(d.now, d.signer.Checkpoints[count-1]) // that of a retired term is invalid
				}
			},
			"raiseFloor": func(t *rapid.T) { d.signer.RaiseFloor(drawCount(t)) },
			"tick":       func(*rapid.T) { d.tick() },
			"sync":       func(*rapid.T) { d.log.Sync() },
			"run": func(t *rapid.T) {
				d.run(rapid.SampledFrom([]time.Duration{time.Second, 11 * time.Second, 61 * time.Second}).Draw(t, "duration"))
			},
			"crash": func(*rapid.T) { d.crash() },
			"tornCrash": func(t *rapid.T) {
				d.log.Crash(rapid.IntRange(0, int(d.log.End()-d.log.SyncedEnd())).Draw(t, "keptCount"))
				d.crash()
			},
			"failReads": func(t *rapid.T) {
				isFailing := rapid.IntRange(0, 3).Draw(t, "isFailing") == 3
				d.log.SetReadFault(func() bool { return isFailing })
			},
			"removeEntries": func(*rapid.T) {
				if d.log.RetainLast(0); losesKeys {
					d.log.LoseRemovedKeys()
				}
				d.log.Sync()
			},
			"startEpoch": func(t *rapid.T) {
				if !losesKeys {
					// The operator takes the base from the relays, which have all that is below the floor.
					floorCount := 1 + slices.IndexFunc(d.signer.Checkpoints, func(base *chain.Checkpoint) bool { return base.Listed.End >= d.signer.Next.Floor })
					d.signer.StartEpoch(max(drawCount(t), int(d.signer.Epoch.Base.Height), floorCount))
				}
			},
		})
		r.finish()
	})
}
