package operator

import (
	"context"
	"errors"
	"slices"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

// contactTimeout is how long CheckPublisher waits for a service that is starting or changing its key.
const contactTimeout = time.Minute

// CheckRevocation returns an error if the stored revocation of the named desks needs a roster, and the
// service cannot publish one to the network now. A pending roster is no obstacle.
func (operator *Operator) CheckRevocation(ctx context.Context, names []string) error {
	mayBeListed := false
	err := operator.view(func(registry *registry) error {
		for _, name := range names {
			desk, err := registry.getDesk(name)
			if err != nil {
				return err
			}
			mayBeListed = mayBeListed || desk.Entry != nil && (registry.Serial != 0 || registry.IsRestored)
		}
		if !mayBeListed {
			return nil
		}
		members, err := registry.listMembers()
		if err != nil {
			return err
		}
		_, relayCount := countMembers(members)
		return registry.checkCanSign(relayCount)
	})
	if err != nil || !mayBeListed {
		return err
	}
	return operator.CheckPublisher(ctx)
}

// CheckPublisher returns nil once the service has examined the stored changes, is connected and has no obstacle.
func (operator *Operator) CheckPublisher(ctx context.Context) error {
	network, err := operator.ReadNetwork()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	for {
		health, err := operator.FetchHealth()
		if err != nil {
			return err
		}
		isDecided := health.Revision >= network.Revision && health.IsConnected
		index := slices.IndexFunc(health.Warnings, func(warning client.Warning) bool {
			return warning.Code == "roster_unknown" || warning.Code == "publication_blocked"
		})
		switch {
		case index >= 0:
			err = errors.New(health.Warnings[index].Message)
		case !health.IsConnected:
			err = errors.New("the directory node has no link to the network")
		case !isDecided:
			err = errors.New("the service has not read the change")
		}
		if isDecided || wait.Sleep(ctx, contactSampleInterval) != nil {
			return err
		}
	}
}
