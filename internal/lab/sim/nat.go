package sim

import (
	"hash/fnv"
	"maps"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// natTimeout is the shortest that home routers commonly have. Only outbound datagrams refresh a mapping.
	natTimeout = 30 * time.Second
	// returnRouteLifetime is the least for which a process remembers the address of a peer behind a NAT.
	returnRouteLifetime = 10 * time.Minute
)

// flowTable holds the peers that were recorded within its timeout.
type flowTable struct {
	timeout, pruneAt time.Duration
	expiryTimes      map[roster.Index]time.Duration
}

func (table *flowTable) recordFlow(now time.Duration, remote roster.Index) {
	if table.expiryTimes == nil {
		table.expiryTimes = map[roster.Index]time.Duration{}
	}
	if now >= table.pruneAt {
		table.pruneAt = now + table.timeout
		maps.DeleteFunc(table.expiryTimes, func(_ roster.Index, expiresAt time.Duration) bool { return expiresAt <= now })
	}
	table.expiryTimes[remote] = now + table.timeout
}

func (table *flowTable) hasFlow(now time.Duration, remote roster.Index) bool {
	return now < table.expiryTimes[remote]
}

// computeTag implements wire.TagFunc without a key. It detects a gateway's changes, because no adversary calls it.
func computeTag(_ roster.Index, input []byte) (wire.ForwardingTag, bool) {
	hash := fnv.New128a()
	_, _ = hash.Write(input) // Hash.Write never fails
	return wire.ForwardingTag(hash.Sum(nil)), true
}
