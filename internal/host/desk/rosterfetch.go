package desk

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/core/node"
	"treecast/internal/host/config"
	"treecast/internal/host/store"
	"treecast/internal/host/wait"
)

const (
	// A node calls the service after a delay that doubles with each call, plus a random time
	// of up to that delay, or fetchDelayPerMember for each member. That keeps a whole network at about 100 calls a second.
	minFetchDelay       = 5 * time.Second
	fetchDelayPerMember = 10 * time.Millisecond
	maxFetchDelay       = time.Minute
)

// fetchMissingRosters asks the operator's service for the newest roster while gossip cannot bring it:
// the node knows no relay's present key, or its neighbors withhold the entries. The calls depend only
// on the node's connection, and never on its outbox.
func fetchMissingRosters(ctx context.Context, settings config.Node, getStatus func() node.Status, logger *slog.Logger) {
	var fetchAt time.Time
	for delay := minFetchDelay; wait.Sleep(ctx, pollInterval) == nil; {
		switch status := getStatus(); {
		case !status.MayBeCutOff() && !hasWarning(status, "roster_stale"):
			fetchAt, delay = time.Time{}, minFetchDelay
		case fetchAt.IsZero():
			fetchAt = time.Now().Add(delay + rand.N(max(delay, time.Duration(status.MemberCount)*fetchDelayPerMember)))
		case time.Now().After(fetchAt):
			if err := fetchRosterAsMember(ctx, settings); err != nil {
				logger.Debug("cannot get the roster from the operator's service", "error", err)
			}
			fetchAt, delay = time.Time{}, min(2*delay, maxFetchDelay)
		}
	}
}

func fetchRosterAsMember(ctx context.Context, settings config.Node) error {
	service, err := newServiceClient(settings, settings.KeyFile)
	if err != nil {
		return err
	}
	response, err := service.CheckIn(ctx)
	if err != nil || !response.IsListed || response.Serial == 0 {
		return err
	}
	return fetchNewerRoster(ctx, settings, service, response.Serial)
}

// fetchNewerRoster writes the service's roster to roster_file, unless the node has that one or a
// later one. serial is 0 if the service has not named it.
func fetchNewerRoster(ctx context.Context, settings config.Node, service *enrollment.Client, serial uint64) error {
	var storedSerial uint64
	for _, stored := range mapStoredRosters(settings) {
		storedSerial = max(storedSerial, stored.Serial)
	}
	if serial != 0 && serial <= storedSerial {
		return nil
	}
	newest, err := service.FetchRoster(ctx)
	if err != nil || newest.Serial <= storedSerial {
		return err
	}
	// Both the key watcher and fetchMissingRosters come here.
	rosterFileMutex.Lock()
	defer rosterFileMutex.Unlock()
	return store.WriteFileAtomically(settings.RosterFile, newest.Bytes(), config.SecretFileMode)
}

var rosterFileMutex sync.Mutex
