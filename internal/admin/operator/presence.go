package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/presence"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	// MinSurveyInterval leaves a relay time to answer.
	MinSurveyInterval = 200 * time.Millisecond
	// uptimeFileName holds presence.History.Encode, as of up to storeIntervalCount surveys ago.
	uptimeFileName     = "uptime.bin"
	storeIntervalCount = 60
)

// followSurveys is an observer of daemon.Options. It passes the directory node's surveys to the policy of package presence.
func (server *server) followSurveys(ctx context.Context, getStatus func() node.Status) {
	encoded, err := os.ReadFile(server.operator.getPath(uptimeFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		server.Logger.Warn("cannot read the relays' uptime, so its measurement starts again", "error", err)
	}
	history, surveyCount := presence.DecodeHistory(encoded), 0
	var latest *presence.Result
	var appointAfter int
	for wait.Sleep(ctx, contactSampleInterval) == nil {
		status := getStatus()
		if status.Survey == latest {
			continue
		}
		latest, surveyCount = status.Survey, surveyCount+1
		if history.AddSurvey(latest.Survey); surveyCount%storeIntervalCount == 0 {
			server.storeUptime(history)
		}
		if !latest.Survey.HasMajority() {
			continue
		}
		server.monitor.recordSurveyedMajority()
		if state := server.state.Load(); state.network.IsRestored || state.checkRegistryIsCurrent(server.monitor.getContact()) != nil {
			continue
		}
		server.changeRoles(latest.Survey, history.PlanChange(latest.Survey))
		if surveyCount >= appointAfter && server.appointFirstDirectories(ctx, history, status.Chain) != nil {
			appointAfter = surveyCount + storeIntervalCount
		}
	}
	if surveyCount >= storeIntervalCount { // Each encoding rounds the ages down to an hour.
		server.storeUptime(history)
	}
}

func (server *server) storeUptime(history *presence.History) {
	if err := diskio.WriteFileAtomically(server.operator.getPath(uptimeFileName), history.Encode(), config.SecretFileMode); err != nil {
		server.Logger.Warn("cannot store the relays' uptime", "error", err)
	}
}

func (server *server) changeRoles(survey presence.Survey, change presence.Change) {
	if change.IsEmpty() {
		return
	}
	switch err := server.operator.update(func(registry *registry) error { return registry.changeRoles(survey, change) }); {
	case err == nil:
		server.Logger.Info("the next roster changes the relays", "promoted_count", len(change.Promoted), "demoted_count", len(change.Demoted))
	case !errors.Is(err, errUnchanged):
		server.Logger.Warn("cannot promote or demote relays", "error", err)
	}
}

// changeRoles returns errUnchanged if the surveyed roster lacks an earlier promotion or demotion, or the removal of a relay.
func (registry *registry) changeRoles(survey presence.Survey, change presence.Change) error {
	desks, err := registry.listDesks()
	if err != nil {
		return err
	}
	members := registry.convertDesks(desks)
	if len(members) < len(survey) {
		return fmt.Errorf("the registry has %d members; the surveyed roster has %d", len(members), len(survey))
	}
	for index, surveyed := range survey {
		if surveyed.Role.CanRelay() && (members[index].IsRelay != surveyed.Role.IsRelay() || !members[index].CanRelay()) {
			return errUnchanged
		}
	}
	next := slices.Clone(survey)
	next.Apply(change)
	for _, desk := range desks {
		if desk.Entry == nil || int(desk.Index) >= len(next) {
			continue
		}
		if isStandby := next[desk.Index].Role == presence.RoleStandby; isStandby != desk.IsStandby && err == nil {
			desk.IsStandby = isStandby
			err = registry.putDesk(desk)
		}
	}
	return err
}

// keepMinRelayCount promotes standbys while members has too few public relays, so that no demotion blocks a revocation.
func keepMinRelayCount(members []roster.Member) {
	missingCount := roster.MinRelayCount
	for _, member := range members {
		if member.IsPublicRelay() {
			missingCount--
		}
	}
	for index := 0; index < len(members) && missingCount > 0; index++ {
		if member := &members[index]; member.IsStandby && member.IsListening() {
			member.IsRelay, member.IsStandby, missingCount = true, false, missingCount-1
		}
	}
}
