package daemon

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// Invariant: the time from a stop request to the stop does not depend on the outbox, because other members see the stop.

// DrainDuration covers a tip's wait for a tree in a quiet network and one retry, or three retries in a busy one.
const DrainDuration = 20 * time.Second

var warningStopping = node.Warning{Code: "stopping", Message: "this node is stopping; it takes no new tips, and still sends the pending ones"}

// Drain is the time before a planned stop, in which the pending tips spread, so that the stop does not defer them. The zero value is ready for use.
type Drain struct {
	isActive atomic.Bool
	// running is the daemon that is serving, or nil.
	running atomic.Pointer[daemon]
}

// Wait makes the node refuse new tips. It returns after DrainDuration or when ctx ends, and at once if the node has no sender to hide.
func (drain *Drain) Wait(ctx context.Context, logger *slog.Logger) {
	drain.isActive.Store(true)
	if running := drain.running.Load(); running != nil && hidesSenders(running.getRoster()) {
		logger.Info("stopping after a fixed delay; a second signal stops at once, and defers the pending tips", "delay", DrainDuration)
		_ = wait.Sleep(ctx, DrainDuration) // The node stops either way.
	}
}

func hidesSenders(members *roster.Roster) bool {
	return members.IsLarge() && members.Parameters.NotAnonymous == 0
}

// checkActive returns the refusal of a new tip, or nil. drain may be nil.
func (drain *Drain) checkActive() error {
	if drain == nil || !drain.isActive.Load() {
		return nil
	}
	return &outbox.BusyError{Reason: warningStopping.Message, RetryAfter: DrainDuration}
}

// register returns the function to call when running stops serving. drain may be nil.
func (drain *Drain) register(running *daemon) (unregister func()) {
	if drain == nil {
		return func() {}
	}
	drain.running.Store(running)
	return func() { drain.running.Store(nil) }
}
