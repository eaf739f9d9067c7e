package daemon

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	uptimeFileSuffix     = ".uptime"
	uptimeSampleInterval = 5 * time.Second
	uptimeWriteInterval  = time.Minute
)

// uptimeFile keeps the uptimeHistory across restarts. Its content and the times of its writes depend only on when the desk
// is online, which other members see too. A failed write is only logged, and makes the next start count that time as offline.
type uptimeFile struct {
	path    string
	logger  *slog.Logger
	history atomic.Pointer[uptimeHistory]
}

// openUptimeFile reads path. Without a valid file, as after an upgrade, the desk was online in
// earlierRuns and has been offline since its stored checkpoint head. A new desk has neither.
func openUptimeFile(path string, earlierRuns []outbox.Run, head chain.Header, logger *slog.Logger) *uptimeFile {
	var history uptimeHistory
	content, _ := os.ReadFile(path) // An unreadable file is invalid.
	if json.Unmarshal(content, &history) != nil || min(history.Online, history.Offline) < 0 || max(history.Online, history.Offline) > uptimeMemory {
		history = uptimeHistory{Until: max(head.Time, head.FloorTime)}
		for _, run := range earlierRuns {
			history = history.addInterval(run.Uptime, history.Until != 0) // A desk without a checkpoint has never been online.
		}
	}
	file := &uptimeFile{path: path, logger: logger}
	file.history.Store(&history)
	return file
}

func (file *uptimeFile) getHistory() uptimeHistory { return *file.history.Load() }

// run samples getStatus until ctx ends. It ignores Status.IsReady, which depends on the outbox.
func (file *uptimeFile) run(ctx context.Context, getStatus func() node.Status) {
	var writtenUntil clock.Network
	for isFailing := false; wait.SleepAligned(ctx, uptimeSampleInterval) == nil; {
		status := getStatus()
		if !status.HasMajority || status.MayBeCutOff() {
			continue
		}
		history := file.getHistory().extend(status.Time.Network)
		file.history.Store(&history)
		if history.Until.Sub(writtenUntil).Abs() < uptimeWriteInterval {
			continue
		}
		content, _ := json.Marshal(history) // Integers cannot fail.
		err := diskio.WriteFileAtomically(file.path, content, 0o600)
		if err != nil && !isFailing {
			file.logger.Warn("cannot write the history of uptime", "error", err)
		}
		writtenUntil, isFailing = history.Until, err != nil
	}
}
