package sim

import (
	"fmt"
	"time"

	"treecast/internal/core/presence"
	"treecast/internal/lab/scenario"
)

// followSurveys passes the surveys of the operator's node to the policy, as the service does, and signs a roster for each change.
func (operator *operator) followSurveys(now time.Duration) error {
	plan, catalog := operator.simulation.plan, &operator.simulation.rosters
	member, hasHost := catalog.newest.Directory()
	if plan.Presence.SurveyInterval == 0 || !hasHost || !operator.simulation.peers[member].isRunning() {
		return nil
	}
	host := &operator.simulation.peers[member]
	status := host.getStatus()
	if status.Survey == nil || status.Survey == operator.latestSurvey {
		return nil
	}
	operator.latestSurvey = status.Survey
	operator.uptime.AddSurvey(status.Survey.Survey)
	change := operator.uptime.PlanChange(status.Survey.Survey)
	if change.IsEmpty() || status.Survey.Serial != catalog.newest.Serial {
		return nil
	}
	for _, promoted := range change.Promoted {
		catalog.members[promoted].IsRelay, catalog.members[promoted].IsStandby = true, false
	}
	for _, demoted := range change.Demoted {
		catalog.members[demoted].IsRelay, catalog.members[demoted].IsStandby = false, true
	}
	delay := time.Duration(scenario.ActivationSurveyCount) * plan.Presence.SurveyInterval.Duration()
	if err := catalog.signRoster(plan, getActivationRound(plan, status.Time.Network.Add(delay)), catalog.newest.TokenKey); err != nil {
		return fmt.Errorf("sign the roster with %d promotions and %d demotions: %w", len(change.Promoted), len(change.Demoted), err)
	}
	operator.simulation.checker.RecordRoster(now+delay, catalog.newest)
	host.setTimer(now, event{kind: eventRoster, number: int32(catalog.newest.Serial)})
	return nil
}

// presenceState is the operator's part of the policy.
type presenceState struct {
	uptime       *presence.History
	latestSurvey *presence.Result
}
