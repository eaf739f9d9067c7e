package admission

import "time"

const (
	// Gossip saturates once the tips fill over half of each uplink. Below minUplinkShare, a
	// backlog has another cause, such as a lack of CPU time, and tokens would only add work.
	minUplinkShare = 0.25
	// A node that keeps up is less than maxUsualLag behind its neighbors.
	maxUsualLag = time.Second
	// maxLeadDuration bounds floodReporter.leadDuration either way.
	maxLeadDuration = 20 * time.Second
	// Honest senders end an excess within the feedback lag, and most backlogs drain within floodDuration. Tips that
	// go on exceeding the capacity come from a member that ignores admission. So do those that take floodLoad of it
	// at floodProbability, unless the demand is so high that it should be rationed too.
	floodDuration    = 10 * time.Second
	floodLoad        = 0.9
	floodProbability = 1.0 / 16
)

// floodReporter tells the directories of a flood that the uplinks keep below the token threshold.
type floodReporter struct {
	// leadDuration is how far the tips since the node last kept up are ahead of minUplinkShare. A slow
	// node only counts them later, so neither its backlog nor its recovery raises their mean rate.
	leadDuration time.Duration
	// backlogDuration is how long the node has had a backlog. Admission ends an honest one within the feedback lag.
	backlogDuration time.Duration
	// ignoredDuration is how long the arrivals have ignored admission.
	ignoredDuration time.Duration
}

func (reporter *floodReporter) update(meter *Meter, count float64, elapsed, lag time.Duration) {
	lead := reporter.leadDuration + meter.relay.uplink.GetDuration(int(count*meter.meanSize/minUplinkShare)) - elapsed
	if reporter.leadDuration = min(max(lead, -maxLeadDuration), maxLeadDuration); lag < maxUsualLag {
		reporter.leadDuration = 0
	}
	if lag < maxUsualLag {
		reporter.backlogDuration = 0
	} else if lag > backlogLag {
		reporter.backlogDuration += elapsed
	}
	if meter.rate < 1/targetLoad*meter.capacity && (meter.probability > floodProbability || meter.rate < floodLoad*meter.capacity) {
		elapsed = -2 * elapsed
	}
	reporter.ignoredDuration = min(max(reporter.ignoredDuration+elapsed, 0), meter.getFeedbackLag()+floodDuration+rateHorizon)
}

// IsSaturated reports whether tokens should be enforced. hasOfferBacklog says that most neighbors' offers are overdue.
func (meter *Meter) IsSaturated(hasOfferBacklog bool) bool {
	reporter, feedbackLag := &meter.flood, meter.getFeedbackLag()
	return hasOfferBacklog && reporter.leadDuration > 0 && reporter.backlogDuration > feedbackLag || reporter.ignoredDuration > feedbackLag+floodDuration
}
