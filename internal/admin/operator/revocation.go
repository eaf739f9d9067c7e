package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"treecast/internal/host/wait"
)

// contactTimeout is how long CheckPublisher waits for a service that is starting or changing its key.
const contactTimeout = time.Minute

var errServiceDown = errors.New("\"treecast operator serve\" is not running; the network works without it, but desks cannot join and changes wait")

// CheckCancellation returns nil once other hosts keep an earlier copy of the registry from undoing the stored cancellations.
func (operator *Operator) CheckCancellation(ctx context.Context) error {
	network, err := operator.ReadNetwork()
	if err != nil || network.Serial == 0 {
		return cmp.Or(err, errors.New("the network has not started"))
	}
	if err = operator.CheckPublisher(ctx); errors.Is(err, errServiceDown) && operator.listWithoutService() {
		return nil
	}
	return err
}

// listWithoutService reports whether the directories have listed the stored changes. A registry
// that is known to be a copy proposes none, because that would stop the original's service.
func (operator *Operator) listWithoutService() bool {
	server, err := operator.newServer(ServeOptions{ActivationDelay: operator.loadedNetwork.Load().ActivationDelay})
	state := server.state.Load()
	return err == nil && state.newest != nil && !state.network.IsRestored && !state.network.NeedsSerialGap &&
		server.monitor.getContact().chain.isIndependent() && server.proposeVersions(state, false) == nil
}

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
		return registry.checkCanSign(countPublicRelays(members))
	})
	if err != nil || !mayBeListed {
		return err
	}
	if err = operator.CheckPublisher(ctx); errors.Is(err, errServiceDown) && !operator.listWithoutService() {
		err = fmt.Errorf("%w; only this disk records the revocation, so repeat it if you restore a snapshot", err)
	}
	return err
}

// CheckPublisher returns nil once the service has examined the stored changes, is connected and has no obstacle.
// It does not wait for a service that is known to be cut off.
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
	for startedAt := time.Now(); ; {
		elapsed := time.Since(startedAt)
		health, err := operator.fetchHealth(network.Addresses)
		if err != nil {
			return err
		}
		hasEvidence := health.hasEvidenceSince(first, elapsed)
		if isFinal, err := health.findObstacle(network.Revision, hasEvidence); isFinal || wait.Sleep(ctx, contactSampleInterval) != nil {
			return err
		}
	}
}

// hasEvidenceSince reports whether the stored changes have spread, or the next roster can. Links and proofs outlast
// the start of an outage, so only a proof whose probes all followed first counts. first is at least elapsed old.
func (health Health) hasEvidenceSince(first Health, elapsed time.Duration) bool {
	return health.HasSpread && (!health.HasUnpublishedChanges || health.AnsweredProbeCount > first.AnsweredProbeCount && health.ProofAge <= elapsed)
}

// findObstacle returns why the change with revision does not reach the network, or nil if it does.
// Unless isFinal, the service may only need more time.
func (health Health) findObstacle(revision uint64, hasEvidence bool) (isFinal bool, err error) {
	blocker, isBlocked := health.findWarning("roster_unknown", "publication_blocked")
	cause, hasCause := health.findWarning(outageWarningCodes...)
	switch {
	case health.Revision < revision:
		return false, errors.New("the service has not read the change")
	case isBlocked:
		return health.IsConnected || health.IsCutOff || health.LacksQuorum, errors.New(blocker.Message)
	case health.IsConnected && hasEvidence && health.HasUnlistedChanges && health.HasUnpublishedChanges:
		return health.IsCutOff, errors.New("the chain has not listed the change")
	case health.IsConnected && hasEvidence:
		return true, nil
	case hasCause:
		return health.IsCutOff, errors.New("the directory node has no link to the network: " + cause.Message)
	case !health.IsConnected:
		return health.IsCutOff, errors.New("the directory node has no link to the network")
	}
	return health.IsCutOff, errors.New("the relays do not answer the directory node, or lack its newest roster")
}
