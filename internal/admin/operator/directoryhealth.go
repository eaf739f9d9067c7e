package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/follower"
	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/host/api"
	"treecast/internal/host/wait"
)

const (
	directorySurveyInterval = 2 * time.Second
	// minSafeDirectoryCount is the least that tolerates the loss or corruption of one.
	minSafeDirectoryCount = 4
)

// DirectoryHealth is the service's latest survey.
type DirectoryHealth struct {
	DirectorySet
	// IsKnown: the operator's node runs, and it and the directories have had the time to start.
	IsKnown bool `json:"known"`
	// OldestPooledSeconds is how long the oldest message at that node has awaited a verdict.
	OldestPooledSeconds float64 `json:"oldest_pooled_s"`
}

// surveyDirectories is an observer of daemon.Options.
func (server *server) surveyDirectories(ctx context.Context, getStatus func() node.Status) {
	var names deskNames
	var namedEpoch chain.EpochID
	for startedAt := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, directorySurveyInterval) {
		state, status := server.state.Load(), getStatus().Chain
		if state.newest == nil {
			continue
		}
		if status.IsFresh { // A restored node starts from an old epoch, whose directories must not get the token key.
			server.operator.followedEpoch.Store(status.Epoch)
		}
		survey := state.newCaller().SurveyEpoch(ctx, status.Epoch)
		if names == nil || namedEpoch != survey.Epoch.ID() {
			names, _ = server.operator.readDeskNames() // The indexes stand in for the names.
			namedEpoch = survey.Epoch.ID()
		}
		latest := DirectoryHealth{DirectorySet: server.operator.describeDirectories(survey, names), OldestPooledSeconds: status.OldestPooledAge.Seconds()}
		// The node's own view cannot be forged by a directory.
		latest.IsFresh, latest.HasConflict = status.IsFresh, status.HasConflict || latest.HasConflict
		latest.IsKnown = status.IsFresh && latest.LiveCount == len(latest.Directories) || time.Since(startedAt) > 2*follower.StaleTimeout
		if ctx.Err() == nil {
			server.health.editHealth(func(health *Health) { health.Directories = latest })
		}
	}
}

// ListWarnings returns the problems of the set.
func (set DirectorySet) ListWarnings() (warnings []client.Warning) {
	const appoint, pending = `"treecast operator directories appoint`, "tips stay pending and channels pause"
	warn := func(isActive bool, code, format string, arguments ...any) {
		if isActive {
			warnings = append(warnings, client.Warning{Code: code, Message: fmt.Sprintf(format, arguments...)})
		}
	}
	var failed []string
	for _, directory := range set.Directories {
		if !directory.IsLive {
			failed = append(failed, fmt.Sprintf("%q is %s", directory.Name, directory.State))
		}
	}
	count := len(set.Directories)
	warn(count == 0, "too_few_directories", `the network has no directories, so %s; name 4 or 6 relays with %s NAME..."`, pending, appoint)
	warn(count > 0 && count < minSafeDirectoryCount, "too_few_directories",
		`the network has a single directory, and while that is down, %s; name 4 or 6 relays with %s NAME..."`, pending, appoint)
	warn(len(failed) > 0 && set.LiveCount <= set.Quorum, "directory_quorum_at_risk",
		`%d of %d directories are live, and acceptance needs %d: %s; restart or replace them, or give erased ones new keys with %s"`,
		set.LiveCount, count, set.Quorum, strings.Join(failed, ", "), appoint)
	warn(count > 0 && !set.IsFresh && !set.HasConflict, "no_checkpoints", `no new checkpoint arrives, so %s; see "treecast operator directories"`, pending)
	warn(set.HasConflict, "checkpoint_conflict",
		`the directories have signed two different chains, so %s; at least two are corrupt or were rolled back; replace them with %s NAME..."`, pending, appoint)
	warn(set.IsReplaced, "epoch_unknown",
		`you have replaced these directories, but no relay has that epoch, and its tips may be lost; repeat %s NAME..."`, appoint)
	return warnings
}

// mergeWarnings adds those of the set to the node's, in place of the node's wording for desks.
func (health DirectoryHealth) mergeWarnings(warnings []client.Warning) []client.Warning {
	if !health.IsKnown {
		return warnings
	}
	for _, added := range health.ListWarnings() {
		warnings = append(slices.DeleteFunc(warnings, func(warning client.Warning) bool { return warning.Code == added.Code }), added)
	}
	return warnings
}

func (health DirectoryHealth) appendMetrics(buffer []byte) []byte {
	for _, metric := range []struct {
		name, help string
		value      float64
	}{
		{"epoch", "Number of the highest epoch.", float64(health.Epoch)},
		{"directories", "Directories in the highest epoch.", float64(len(health.Directories))},
		{"directories_live", "Directories that answer and can sign.", float64(health.LiveCount)},
		{"directory_quorum", "Signatures that a checkpoint needs.", float64(health.Quorum)},
		{"checkpoint_fresh", "1 if new checkpoints reach the operator's node.", api.ConvertBool(health.IsFresh)},
		{"checkpoint_conflict", "1 if the directories have signed two different chains.", api.ConvertBool(health.HasConflict)},
		{"oldest_pooled_seconds", "Time for which the oldest message at the operator's node has awaited a verdict.", health.OldestPooledSeconds},
	} {
		if health.IsKnown {
			buffer = api.AppendMetric(buffer, api.TypeGauge, "treecast_operator_"+metric.name, metric.help, metric.value)
		}
	}
	return buffer
}
