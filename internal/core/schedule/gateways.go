package schedule

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"treecast/internal/format/roster"
)

// GatewayCount public relays forward the probes for one outbound relay. If half of the public relays are silent, 97% of the outbound ones can still answer.
const GatewayCount = 5

// ListGateways returns up to GatewayCount public relays for which the outbound relay keeps its NAT open. They depend
// on no seed, and few change with the roster, so a member with an outdated roster reaches that relay too.
func ListGateways(members *roster.Roster, relay roster.Index) []roster.Index {
	network, count := members.NetworkID(), min(GatewayCount, members.PublicRelayCount())
	digest, gateways := sha256.Sum256(binary.BigEndian.AppendUint32(append([]byte("treecast gateways"), network[:]...), uint32(relay))), make([]roster.Index, 0, count)
	for ; len(gateways) < count; digest = sha256.Sum256(digest[:]) {
		if member := roster.Index(computeJumpHash(binary.BigEndian.Uint64(digest[:]), members.MemberCount())); members.IsPublicRelay(member) && !slices.Contains(gateways, member) {
			gateways = append(gateways, member)
		}
	}
	return gateways
}

// computeJumpHash is the consistent hash of Lamping and Veach (arXiv 1406.2294), in integers.
func computeJumpHash(key uint64, bucketCount int) (bucket int64) {
	for next := int64(0); next < int64(bucketCount); next = (bucket + 1) << 31 / int64(key>>33+1) {
		bucket, key = next, key*2862933555777941757+1
	}
	return bucket
}
