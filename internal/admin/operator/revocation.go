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

// CheckRevocation returns an error if the network has started, and the service cannot bring it a roster
// now. A pending roster is no obstacle. In a snapshot, even a desk without an entry may be a member.
func (operator *Operator) CheckRevocation(ctx context.Context) error {
	mayBeListed := false
	err := operator.view(func(registry *registry) error {
		if mayBeListed = registry.Serial != 0 || registry.IsRestored; !mayBeListed {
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
	first, err := operator.fetchHealth(network.Addresses)
	if err != nil {
		return err
	}
	if first.Revision == 0 {
		return errors.New("the running service is of an earlier release, and does not report that; restart it")
	}
	for {
		health, err := operator.fetchHealth(network.Addresses)
		if err != nil {
			return err
		}
		isExamined := health.Revision >= network.Revision && health.IsConnected
		// A link outlasts the start of an outage, so only an answer since this call proves a connection.
		hasEvidence := health.HasSpread && (!health.HasUnpublishedChanges || health.AnsweredProbeCount > first.AnsweredProbeCount)
		index := slices.IndexFunc(health.Warnings, func(warning client.Warning) bool {
			return warning.Code == "roster_unknown" || warning.Code == "publication_blocked"
		})
		switch {
		case index >= 0:
			err = errors.New(health.Warnings[index].Message)
		case !health.IsConnected:
			err = errors.New("the directory node has no link to the network")
		case !isExamined:
			err = errors.New("the service has not read the change")
		case !hasEvidence:
			err = errors.New("the relays do not answer the directory node, or lack its newest roster")
		}
		if isExamined && (index >= 0 || hasEvidence) || wait.Sleep(ctx, contactSampleInterval) != nil {
			return err
		}
	}
}
