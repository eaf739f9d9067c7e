package appointment

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"treecast/internal/format/chain"
)

// ErrNoQuorum is the cause of each error of ExchangeRegistry.
var ErrNoQuorum = errors.New("no quorum of the directories confirms the registry")

// ExchangeRegistry gives change, unless it is nil, to the directories of epoch, and returns the version that a quorum
// has applied. Two quorums share an honest directory, so no result is older than an earlier one of the same epoch.
func ExchangeRegistry(ctx context.Context, caller Caller, epoch *chain.Epoch, change *chain.RegistryChange) (chain.RegistryVersion, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	members := ListMembers(epoch)
	versions := make(chan *chain.RegistryVersion, len(members))
	for _, member := range members {
		go func() {
			report, err := caller.CallRelay(ctx, member, Request{RegistryChange: change})
			if err != nil || !bytes.Equal(report.Epoch, epoch.Bytes()) {
				report.Registry = nil
			}
			versions <- report.Registry
		}()
	}
	counts, maxCount, quorum := map[chain.RegistryVersion]int{}, 0, epoch.GetTerm().GetQuorum()
	for range members {
		if version := <-versions; version != nil {
			if counts[*version]++; counts[*version] == quorum {
				return *version, nil
			}
			maxCount = max(maxCount, counts[*version])
		}
	}
	return chain.RegistryVersion{}, fmt.Errorf("%w: %d of %d agree, and %d are needed", ErrNoQuorum, maxCount, len(members), quorum)
}
