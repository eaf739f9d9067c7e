package desk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"treecast/client"
	"treecast/internal/admin/enrollment"
	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/rosterfile"
	"treecast/internal/host/wait"
)

const (
	pollInterval    = time.Second
	retryInterval   = 5 * time.Second
	maxPollInterval = 5 * time.Minute
)

// refusalSuffix names the file beside key_file that holds the identity of a refused pending key.
const refusalSuffix = ".refused"

// keyWatcher follows the pending key until a roster that lists it is in force.
type keyWatcher struct {
	configFile string
	settings   config.Node
	logger     *slog.Logger
	// cancelRun ends the node's run with a cause.
	cancelRun context.CancelCauseFunc
	// progress says what the key waits for. It is nil while no key is pending.
	progress atomic.Pointer[string]
	// isRefused: the operator refused the pending key at the latest check-in that got an answer, even before a restart.
	isRefused atomic.Bool
	// isRefusalConfirmed: that answer came in this run. The operator may have withdrawn an older refusal.
	isRefusalConfirmed atomic.Bool

	// key is the pending key. listing is nil until a roster lists it, or a key that it has superseded.
	key         keys.MemberPublic
	listing     *keyListing
	nextCheckIn time.Time
	clock       networkClock
}

// keyListing is a new key, and the first roster to take effect that lists it.
type keyListing struct {
	roster.Header
	identity keys.IdentityPublic
}

// waitUntilInForce returns false if ctx ends first.
func (watcher *keyWatcher) waitUntilInForce(ctx context.Context) bool {
	for {
		delay := pollInterval
		if err := watcher.findListing(ctx); errors.Is(err, fs.ErrNotExist) {
			watcher.progress.Store(nil)
		} else if err != nil && ctx.Err() == nil {
			watcher.setProgress(err.Error())
		} else if listing := watcher.listing; listing != nil {
			watcher.readNodeClock(ctx)
			activation := GetActivationTime(listing.Header)
			if delay = min(delay, activation.Sub(watcher.clock.getTime())); delay <= 0 {
				return true
			}
			watcher.setProgress(fmt.Sprintf("roster %d lists this desk's new key, and takes effect at %s (round %d)",
				listing.Serial, activation.Format(time.DateTime+" MST"), listing.ActivationRound))
		}
		if wait.Sleep(ctx, delay) != nil {
			return false
		}
	}
}

// GetActivationTime returns the network time at which a roster takes effect.
func GetActivationTime(header roster.Header) time.Time {
	return time.Unix(0, int64(header.GetActivation()))
}

// findListing asks the service and then searches the disk, to which gossip brings
// rosters while the service is down. Its error says what the key waits for.
func (watcher *keyWatcher) findListing(ctx context.Context) error {
	member, err := config.ReadMemberKey(GetPendingKeyFile(watcher.settings))
	if err != nil {
		return err
	}
	if public := member.Public(); public != watcher.key {
		watcher.key, watcher.listing, watcher.nextCheckIn = public, nil, time.Time{}
		watcher.isRefused.Store(false)
		watcher.isRefusalConfirmed.Store(false)
	}
	hasClockJumped := watcher.clock.takeJump()
	if time.Now().Before(watcher.nextCheckIn) && !hasClockJumped {
		return nil
	}
	// The operator can replace a pending roster, so the search goes on. No request may delay the activation.
	isImminent := false
	if listing := watcher.listing; listing != nil {
		watcher.nextCheckIn = time.Now().Add(retryInterval)
		isImminent = !hasClockJumped && GetActivationTime(listing.Header).Sub(watcher.clock.getTime()) < 2*enrollment.RequestTimeout
	}
	// A join may have changed the service's address since the node started.
	settings, err := config.Load(watcher.configFile)
	if err != nil {
		return err
	}
	err = errors.New("no roster lists this node's new key yet")
	if settings.JoinAddress != "" && !isImminent {
		err = watcher.checkIn(ctx, settings)
	}
	if watcher.listing = watcher.findStoredListing(); watcher.listing != nil {
		return nil
	}
	return err
}

// checkIn stores the service's roster in roster_file once that lists the key.
func (watcher *keyWatcher) checkIn(ctx context.Context, settings config.Node) error {
	watcher.nextCheckIn = time.Now().Add(retryInterval)
	service, err := newServiceClient(settings, GetPendingKeyFile(settings))
	if err != nil {
		return err
	}
	refusalFile := settings.KeyFile + refusalSuffix
	stored, _ := os.ReadFile(refusalFile)
	isStored := slices.Equal(stored, watcher.key.Identity[:])
	if isStored {
		watcher.isRefused.Store(true)
	}
	response, err := service.CheckIn(ctx)
	if _, isRefused := errors.AsType[*enrollment.Refusal](err); err == nil || isRefused {
		// The next answer repeats a failed change of refusalFile.
		if !isRefused {
			_ = os.Remove(refusalFile)
		} else if !isStored {
			_ = diskio.WriteFileAtomically(refusalFile, watcher.key.Identity[:], config.SecretFileMode)
		}
		watcher.isRefused.Store(isRefused)
		watcher.isRefusalConfirmed.Store(isRefused)
	}
	if err != nil {
		return err
	}
	watcher.clock.setTime(response.NetworkTime)
	watcher.nextCheckIn = time.Now().Add(min(time.Duration(response.RetryAfterMs)*time.Millisecond, maxPollInterval))
	if !response.IsListed {
		return errors.New(response.Reason)
	}
	if response.IsUnsent {
		return errors.New("the newest roster has yet to reach the relays; if this lasts, tell the operator")
	}
	err = fetchNewerRoster(ctx, settings, service, response.Serial)
	if shorter, isShorter := errors.AsType[*shorterRosterError](err); isShorter {
		watcher.cancelRun(shorter) // No neighbor can confirm it, because that roster shuts the old key out.
	}
	return err
}

// findStoredListing returns the new key that takes effect first, or nil. It ignores a
// roster if a later one lists the key in force.
func (watcher *keyWatcher) findStoredListing() (first *keyListing) {
	rosters := mapStoredRosters(watcher.settings)
	_, currentSerial := findListedMember(watcher.settings, rosters)
	for identity := range listNewKeyFiles(watcher.settings) {
		for _, candidate := range rosters {
			if candidate.Serial > currentSerial && listsKey(candidate, identity) &&
				(first == nil || candidate.GetActivation() < first.GetActivation()) {
				first = &keyListing{candidate.Header, identity}
			}
		}
	}
	return first
}

// mapStoredRosters returns the valid rosters of the data directory and that of roster_file unless it conflicts with them.
func mapStoredRosters(settings config.Node) []*roster.Roster {
	rosters := rosterfile.NewDirectory(settings.DataDir, settings.OperatorKey).MapAll()
	if fileRoster, err := rosterfile.ReadRoster(settings.RosterFile, settings.OperatorKey); err == nil && checkConflict(findNewestRoster(rosters), fileRoster) == nil {
		rosters = append(rosters, fileRoster)
	}
	return rosters
}

// readNodeClock takes network time from the node, if that runs with its old key.
func (watcher *keyWatcher) readNodeClock(ctx context.Context) {
	nodeClient := client.New(watcher.settings.APIURL(), watcher.settings.APIToken)
	defer nodeClient.CloseIdleConnections()
	if status, err := nodeClient.GetStatus(ctx); err == nil && status.IsReady {
		watcher.clock.setTime(status.NetworkTime)
	}
}

func (watcher *keyWatcher) setProgress(message string) {
	if previous := watcher.progress.Swap(&message); previous == nil || *previous != message {
		watcher.logger.Info("the new key is not in force yet", "reason", message)
	}
}

func (watcher *keyWatcher) getProgress() string {
	if message := watcher.progress.Load(); message != nil {
		return *message
	}
	return "contacting the operator"
}

// listJoiningWarnings returns the warnings of a node that has no key in force.
func (watcher *keyWatcher) listJoiningWarnings() []client.Warning {
	warnings := []client.Warning{{Code: client.WarningJoining, Message: watcher.getProgress()}}
	if watcher.isRefused.Load() && !isPresent(watcher.settings.KeyFile) {
		warnings = append(warnings, client.Warning{Code: client.WarningRevoked, Message: "the operator refuses this desk's key"})
	}
	return warnings
}

// editWarnings reports a pending key in place of the core's refusal of its roster, and
// of a revocation that the key will end.
func (watcher *keyWatcher) editWarnings(warnings []node.Warning) []node.Warning {
	message := watcher.progress.Load()
	if message == nil {
		return warnings
	}
	warnings = slices.DeleteFunc(warnings, func(warning node.Warning) bool {
		return (warning.Code == "roster_refused" || warning.Code == client.WarningRevoked) && !watcher.isRefused.Load()
	})
	return append(warnings, node.Warning{Code: "key_pending", Message: *message})
}
