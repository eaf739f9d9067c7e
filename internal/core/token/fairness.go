package token

import "treecast/internal/format/roster"

const (
	// maxSigningCount bounds the batches that are being signed.
	maxSigningCount = 8
	// A member that was served maxAge cycles ago has the highest ordinary priority.
	maxAge = 2
	// firstRequestBit is set in the nonce of a wallet that has received nothing since it started.
	firstRequestBit = 1
)

// fairness shares the issuer's signing capacity about equally, however low that is. The
// longer ago a member was served, the longer a signing queue it may join. Age is measured
// in cycles of one batch per member.
type fairness struct {
	batchCount uint64
	services   []service // by member
}

// service holds the values of batchCount after a member's latest batch, and after its
// latest batch with the priority of a first request. 0 means never.
type service struct{ latest, latestFirst uint64 }

func (f *fairness) getAge(members *roster.Roster, servedAt uint64) float64 {
	if servedAt == 0 {
		return maxAge
	}
	return min(float64(f.batchCount-servedAt+1)/float64(members.MemberCount()), maxAge)
}

// hasFirstPriority reports whether a first request of the member has priority, as it does once per cycle.
func (f *fairness) hasFirstPriority(members *roster.Roster, from roster.Index) bool {
	return int(from) >= len(f.services) || f.getAge(members, f.services[from].latestFirst) >= 1
}

// admitBatch reports whether a request may join signingCount others, and if so records it.
// The last position in the queue is for first requests that have priority.
func (f *fairness) admitBatch(members *roster.Roster, from roster.Index, hasPriority bool, signingCount int) bool {
	f.services = append(f.services, make([]service, members.MemberCount()-len(f.services))...)
	member := &f.services[from]
	switch {
	case hasPriority && signingCount < maxSigningCount:
		if member.latest != 0 { // a member's very first batch leaves that priority for a restart
			member.latestFirst = f.batchCount + 1
		}
	case float64(signingCount) >= f.getAge(members, member.latest)/maxAge*(maxSigningCount-1):
		return false
	}
	f.batchCount++
	member.latest = f.batchCount
	return true
}
