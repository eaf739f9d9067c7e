package gossip

import (
	"slices"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// recheck tests SpreadEnd again after this node has been without a quorum of
// neighbors. Meanwhile most members may have lost their disks, or restored old
// copies. They then agree that their logs are complete and ask for no history, so
// only a node that still has the messages can notice the loss.
type recheck struct {
	isDone bool
	// samples are entries 1, 2, 4, ... positions before end, which is SpreadEnd at the start.
	// nextDistance is that of the next sample, or 0 before the start.
	samples           []*spreadSample
	end, nextDistance inbox.Position
	deadline          clock.Local
}

// spreadSample collects the neighbors' answers about one entry.
type spreadSample struct {
	position inbox.Position
	tally
}

// IsEvidenceStale reports whether the network may have changed since the neighbors
// acknowledged the entries before SpreadEnd.
func (gossip *Gossip) IsEvidenceStale() bool { return !gossip.recheck.isDone }

// recheckSpread moves SpreadEnd back to before the oldest sample that the neighbors lack.
func (gossip *Gossip) recheckSpread(now clock.Instant) {
	r, quorum := &gossip.recheck, gossip.dialer.getQuorum()
	// A lack of links just after resampleIfDenied is no outage.
	if !slices.ContainsFunc(gossip.links, func(l *link) bool { return l.isUniform }) && now.Local.Sub(gossip.dialer.resampledAt) >= hedgeDelay {
		// Logs differ in order, so the samples can miss the loss of the last few entries.
		gossip.rewindSpread(gossip.findLowerBound(gossip.Log.Progress().CompleteUntil.Add(-historyMargin)))
	}
	switch {
	case gossip.countLinks((*link).isWitness) < quorum:
		*r = recheck{}
		return
	case r.isDone:
		return
	case r.nextDistance == 0:
		r.end, r.nextDistance = gossip.Log.Progress().SpreadEnd, 1
	}
	if err := gossip.querySamples(now); err != nil {
		return
	}
	if now.Local < r.deadline && slices.ContainsFunc(r.samples, func(s *spreadSample) bool {
		// Neighbors whose answers cannot change the result must not delay it.
		return s.deliveredCount < min(quorum, s.undeliveredCount+s.unansweredCount) && s.unansweredCount > 0
	}) {
		return
	}
	for index, sample := range slices.Backward(r.samples) {
		if sample.deliveredCount < quorum && sample.undeliveredCount > sample.deliveredCount {
			position := gossip.Log.Start()
			if index+2 < len(r.samples) {
				position = r.samples[index+2].position
			}
			gossip.rewindSpread(position)
			gossip.hasRewound = true
			break
		}
	}
	*r = recheck{isDone: true}
}

// querySamples asks the neighbors about the samples that it has not yet asked about.
func (gossip *Gossip) querySamples(now clock.Instant) error {
	r, start := &gossip.recheck, gossip.Log.Start()
	for ; start+r.nextDistance/2 < r.end; r.nextDistance *= 2 {
		sample := &spreadSample{position: r.end - min(r.nextDistance, r.end-start)}
		if gossip.hasRewound && sample.position < gossip.Log.Progress().FloodEnd &&
			gossip.RateSpread(sample.position) < inbox.SpreadQuorum {
			continue // the neighbors have refused it, and would again after each further rewind
		}
		fingerprints, err := gossip.readFingerprints(wire.StreamHistory, uint64(sample.position), uint64(sample.position)+1)
		if err != nil {
			return err
		}
		fingerprint := fingerprints[0]
		if fingerprint == (message.Fingerprint{}) || gossip.Inbox.IsExpired(now.Network, fingerprint.Hour) {
			continue
		}
		r.samples, r.deadline = append(r.samples, sample), now.Local.Add(repairTimeout)
		for _, neighbor := range gossip.links {
			if neighbor.isWitness() {
				gossip.sendQuery(now.Local, neighbor, query{fingerprint: fingerprint, tally: &sample.tally})
			}
		}
	}
	return nil
}

// rewindSpread demands new acknowledgements from position on. It replaces the
// uniform links, because their history streams began later.
func (gossip *Gossip) rewindSpread(position inbox.Position) {
	stored := gossip.Log.Progress()
	if position >= stored.SpreadEnd {
		return
	}
	stored.SpreadEnd = position
	gossip.progress.checkpoints = nil
	gossip.Log.SetProgress(stored)
	for _, neighbor := range slices.Clone(gossip.links) {
		if neighbor.isUniform {
			gossip.closeLink(neighbor, counter.LinkReplaced)
		}
	}
}

// isWitness reports whether the neighbor is evidence and says that it is ready. Its
// probes for a majority are independent of this node's.
func (neighbor *link) isWitness() bool {
	return neighbor.isEvidence() && neighbor.receiver.isPeerCaughtUp
}
