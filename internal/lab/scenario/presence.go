package scenario

import (
	"slices"
	"time"

	"treecast/internal/core/presence"
	"treecast/internal/format/roster"
)

// Presence has the operator promote and demote relays, by the policy that its service runs.
type Presence struct {
	// HistoryDays is how long the policy has run before the scenario. The peers that are offline at first have been so
	// throughout, and the part-time ones each night. The first roster has the standbys that result. At 0 it has none.
	HistoryDays int `toml:"history_days"`
	// PartTimeShare of the peers are honest, and stop together for NightHours of each day, by default 14.
	PartTimeShare float64 `toml:"part_time_share"`
	NightHours    int     `toml:"night_hours"`
	// Evening is when they stop in the run. At 0, the run begins at the end of a night. They start at Morning, unless that is 0.
	Evening Seconds `toml:"evening_s"`
	Morning Seconds `toml:"morning_s"`
	// SurveyInterval, if not 0, keeps the policy running during a simulation. The service's is 60 s. The policy's
	// times and the activation delay of its rosters scale with it.
	SurveyInterval Seconds `toml:"survey_interval_s"`
}

// ActivationSurveyCount is a large network's activation delay in surveys.
var ActivationSurveyCount = int(roster.GetActivationDelay(roster.MaxMemberCount) / presence.SurveyInterval)

func (v *validator) checkPresence(scenario *Scenario) {
	settings := scenario.Presence
	checkNumber(v, "presence.history_days", settings.HistoryDays, 0, 30)
	checkNumber(v, "presence.part_time_share", settings.PartTimeShare, 0, maxShare)
	checkNumber(v, "presence.night_hours", settings.NightHours, 1, 23)
	checkNumber(v, "presence.evening_s", settings.Evening, 0, maxSeconds)
	if settings.Morning != 0 {
		checkNumber(v, "presence.morning_s", settings.Morning, settings.Evening, maxSeconds)
	}
	if settings.SurveyInterval != 0 {
		checkNumber(v, "presence.survey_interval_s", settings.SurveyInterval, 1, maxSeconds)
		v.require(!scenario.HasNoDirectory && !slices.ContainsFunc(scenario.Faults, func(fault Fault) bool { return fault.Kind == FaultStaleRoster }),
			"presence.survey_interval_s", "cannot be combined with no_directory or a fault of kind %q", FaultStaleRoster)
	}
}

// replayHistory sets Plan.Uptime and each Peer.IsStandby.
func (plan *Plan) replayHistory() {
	const surveysPerHour = int(time.Hour / presence.SurveyInterval)
	history, survey := &presence.History{}, make(presence.Survey, plan.PeerCount)
	roundTrips := make([]time.Duration, plan.PeerCount)
	for index, peer := range plan.Peers {
		survey[index] = presence.Member{Role: presence.RoleDesk, IsOutbound: peer.IsBehindNAT}
		if roundTrips[index] = 2 * plan.GetDelay(plan.Directories[0], roster.Index(index)); peer.IsDirectory {
			survey[index].Role = presence.RoleDirectory
		} else if peer.IsRelay() {
			survey[index].Role = presence.RoleRelay
		}
	}
	var pending presence.Change
	pendingCount, wasNight, nightLength := 0, false, plan.Presence.NightHours*surveysPerHour
	for number := range plan.Presence.HistoryDays * 24 * surveysPerHour {
		// Each day ends as the run begins.
		sinceStart := number % (24 * surveysPerHour)
		isNight := plan.Presence.Evening == 0 && sinceStart >= 24*surveysPerHour-nightLength || plan.Presence.Evening > 0 && sinceStart < nightLength && number >= nightLength
		if number == 0 || isNight != wasNight {
			plan.setStates(survey, isNight)
			presence.MarkDistant(survey, roundTrips)
		}
		if wasNight, pendingCount = isNight, pendingCount-1; pendingCount == 0 {
			survey.Apply(pending)
		}
		if history.AddSurvey(survey); pendingCount <= 0 {
			if pending = history.PlanChange(survey); !pending.IsEmpty() {
				pendingCount = ActivationSurveyCount
			}
		}
	}
	for index, member := range survey {
		plan.Peers[index].IsStandby = member.Role == presence.RoleStandby
	}
	plan.Uptime = history.Encode()
}

func (plan *Plan) setStates(survey presence.Survey, isNight bool) {
	for index, peer := range plan.Peers {
		if survey[index].State = presence.StatePresent; peer.IsPartTime && isNight || !peer.IsPartTime && peer.IsInitiallyOffline || !survey[index].Role.CanRelay() {
			survey[index].State = presence.StateSilent
		}
	}
}

// countStandbys returns those of the first roster, or 0 if Expand fails.
func (scenario *Scenario) countStandbys() int {
	plan := &Plan{Scenario: scenario}
	if scenario.Presence.HistoryDays == 0 || plan.expandPeers() != nil {
		return 0
	}
	return len(plan.selectPeers(func(peer roster.Index) bool { return plan.Peers[peer].IsStandby }))
}

// addNight stops and starts the part-time peers.
func (line *timeline) addNight() {
	plan, night := line.plan, outage{-forever, forever}
	peers := plan.selectPeers(func(peer roster.Index) bool { return plan.Peers[peer].IsPartTime })
	if len(peers) == 0 {
		return
	}
	if plan.Presence.Evening > 0 {
		night.from = plan.Presence.Evening.Duration()
		plan.Events = append(plan.Events, Event{At: night.from, Kind: EventCrash, Peers: peers})
	}
	if plan.Presence.Morning > 0 {
		night.until = plan.Presence.Morning.Duration()
		plan.Events = append(plan.Events, Event{At: night.until, Kind: EventStart, Peers: peers, Disk: DiskKept})
	}
	for _, peer := range peers {
		line.outages[peer] = []outage{night}
	}
}
