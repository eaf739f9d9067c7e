package desk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/core/node"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/rosterfile"
	"treecast/internal/host/wait"
)

const (
	// A node calls the service after a delay that doubles with each call, plus a random time
	// of up to that delay, or fetchDelayPerMember for each member. That keeps a whole network at about 100 calls a second.
	minFetchDelay       = 5 * time.Second
	fetchDelayPerMember = 10 * time.Millisecond
	maxFetchDelay       = time.Minute
)

// checkInHandlers receive the results of fetchMissingRosters that roster_file cannot carry.
type checkInHandlers struct {
	// handleKeyRefusal takes the argument of node.Core.HandleKeyRefusal.
	handleKeyRefusal func(serialInForce uint64)
	// handleShorterRoster takes the network's roster if it has fewer entries than the node's, or is too far ahead for a check of its revocations.
	handleShorterRoster func(*shorterRosterError)
}

// fetchMissingRosters asks the operator's service for the newest roster while gossip cannot bring it:
// the node knows no relay's present key, or its neighbors withhold the entries. It also asks from the start until the
// service accepts the key, because relays with an old roster can be a majority of it. The calls never depend on the outbox.
func fetchMissingRosters(ctx context.Context, settings config.Node, getStatus func() node.Status, logger *slog.Logger, handlers checkInHandlers) {
	// In a small network, the first call precedes the node's readiness.
	fetchAt := time.Now().Add(rand.N(1+time.Duration(getStatus().MemberCount)*fetchDelayPerMember) - pollInterval)
	isAccepted, hasReportedRefusal := false, false
	for delay := minFetchDelay; ctx.Err() == nil; _ = wait.Sleep(ctx, getFetchPollDelay(fetchAt)) {
		switch status := getStatus(); {
		case isAccepted && !status.MayLackGossip() && !hasWarning(status, "roster_stale"):
			fetchAt, delay = time.Time{}, minFetchDelay
		case fetchAt.IsZero():
			fetchAt = time.Now().Add(delay + rand.N(max(delay, time.Duration(status.MemberCount)*fetchDelayPerMember)))
			delay = min(2*delay, maxFetchDelay)
		case !time.Now().Before(fetchAt):
			fetchAt = time.Time{}
			err := fetchRosterAsMember(ctx, settings, status.KnownRosterSerial)
			if refusal, isRefused := errors.AsType[*enrollment.Refusal](err); isRefused {
				if isAccepted = false; refusal.SerialInForce != 0 {
					hasReportedRefusal = true
					handlers.handleKeyRefusal(refusal.SerialInForce)
				}
			} else if shorter, isShorter := errors.AsType[*shorterRosterError](err); isShorter && shorter.isConfirmedBy(status) {
				handlers.handleShorterRoster(shorter)
			} else if err != nil {
				logger.Debug("cannot get the roster from the operator's service", "error", err)
			} else if isAccepted = true; hasReportedRefusal {
				hasReportedRefusal = false
				handlers.handleKeyRefusal(0) // A thief's service may have named a serial that no roster reaches.
			}
		}
	}
}

func fetchRosterAsMember(ctx context.Context, settings config.Node, knownSerial uint64) error {
	service, err := newServiceClient(settings, settings.KeyFile)
	if err != nil {
		return err
	}
	response, err := service.CheckIn(ctx)
	if refusal, isRefused := errors.AsType[*enrollment.Refusal](err); isRefused && refusal.SerialInForce != 0 {
		if stored := findNewestRoster(mapStoredRosters(settings)); stored != nil && !refusal.Revocations.MayCover(stored.Header) {
			return fmt.Errorf("the service refuses this desk's key, but its registry lacks changes of roster %d", stored.Serial)
		}
	}
	if err == nil && response.Reason != "" {
		return errors.New(response.Reason)
	}
	if err != nil || !response.IsListed || response.Serial == 0 {
		return err
	}
	if response.Serial > knownSerial && !response.HasSpread {
		// The service withholds that roster from its new relays, so they would count as offline.
		return errors.New("the newest roster has not reached the relays")
	}
	if err = fetchNewerRoster(ctx, settings, service, response.Serial); err == nil && response.IsRestored {
		return errors.New("the service's registry is restored, and may lack this key's revocation")
	}
	return err
}

// fetchNewerRoster writes the service's roster to roster_file, unless the node has that one or a
// later one. serial is 0 if the service has not named it.
func fetchNewerRoster(ctx context.Context, settings config.Node, service *enrollment.Client, serial uint64) error {
	stored := findNewestRoster(mapStoredRosters(settings))
	if stored != nil && serial != 0 && serial <= stored.Serial {
		return nil
	}
	newest, err := service.FetchRoster(ctx)
	if err != nil || stored != nil && newest.Serial <= stored.Serial {
		return err
	}
	if err := checkConflict(stored, newest); errors.Is(err, roster.ErrFewerMembers) || errors.Is(err, roster.ErrRevocationsUnchecked) {
		return &shorterRosterError{err, newest, stored.Serial}
	} else if err != nil {
		return fmt.Errorf("the join service's roster is refused: %w", err)
	}
	return advanceRosterFile(settings, newest)
}

// findNewestRoster returns nil if rosters is empty.
func findNewestRoster(rosters []*roster.Roster) *roster.Roster {
	if len(rosters) == 0 {
		return nil
	}
	return slices.MaxFunc(rosters, func(a, b *roster.Roster) int { return cmp.Compare(a.Serial, b.Serial) })
}

// checkConflict returns why a running node with held, which may be nil, refuses other, unless other is merely older.
func checkConflict(held, other *roster.Roster) error {
	if held == nil || other.Serial < held.Serial || other.Equal(held) {
		return nil
	}
	return held.CheckUpdate(other.Certificate())
}

// discardRefusedRosterFile keeps a desk from starting with a roster that it would refuse while it runs.
func discardRefusedRosterFile(settings config.Node, logger *slog.Logger) error {
	if settings.JoinAddress == "" {
		return nil
	}
	present, err := rosterfile.ReadRoster(settings.RosterFile, settings.OperatorKey)
	if err != nil {
		return nil // The daemon reports it.
	}
	stored := findNewestRoster(rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).MapAll())
	if err := checkConflict(stored, present); err != nil {
		logger.Warn("removing roster_file, because it conflicts with the roster in data_dir", "error", err)
		return os.Remove(settings.RosterFile)
	}
	return nil
}

// getFetchPollDelay aligns no poll while a call is planned, or all desks would call at whole seconds.
func getFetchPollDelay(fetchAt time.Time) time.Duration {
	if fetchAt.IsZero() {
		return wait.AlignDelay(pollInterval)
	}
	return min(time.Until(fetchAt), pollInterval)
}

// keepRosterFileCurrent copies each roster that comes into force to roster_file. Relays that lose
// data_dir would otherwise return to the roster of their join, and could form a network of their own.
func keepRosterFileCurrent(ctx context.Context, settings config.Node, getStatus func() node.Status, logger *slog.Logger) {
	var copiedSerial, loggedSerial uint64
	for delay := time.Duration(0); wait.SleepAligned(ctx, delay) == nil; {
		serial := getStatus().RosterSerial
		if delay = pollInterval; serial == copiedSerial {
			continue
		}
		if err := copyStoredRoster(settings, serial); err == nil {
			copiedSerial = serial
		} else if delay = retryInterval; serial != loggedSerial {
			loggedSerial = serial
			logger.Warn("cannot copy the roster in force to roster_file; retrying", "serial", serial, "error", err)
		}
	}
	if serial := getStatus().RosterSerial; serial != copiedSerial {
		_ = copyStoredRoster(settings, serial) // The next start tries again.
	}
}

func copyStoredRoster(settings config.Node, serial uint64) error {
	for _, stored := range mapStoredRosters(settings) {
		if stored.Serial == serial {
			return advanceRosterFile(settings, stored)
		}
	}
	return errors.New("data_dir lacks it")
}

// rosterFileMutex orders the goroutines that write roster_file.
var rosterFileMutex sync.Mutex

// advanceRosterFile writes next to roster_file, unless that has the same serial or a higher one.
func advanceRosterFile(settings config.Node, next *roster.Roster) error {
	rosterFileMutex.Lock()
	defer rosterFileMutex.Unlock()
	if present, err := rosterfile.ReadRoster(settings.RosterFile, settings.OperatorKey); err == nil && present.Serial >= next.Serial {
		return nil
	}
	defer runtime.KeepAlive(next)
	return diskio.WriteFileAtomically(settings.RosterFile, next.Bytes(), config.SecretFileMode)
}
