package presence

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// A survey has passCount passes over the members, and a period of the same length for the last replies.
	// Each pass leaves out those that an earlier one has found present.
	passCount = 3
	// maxBatchSize bounds the probes of one tick, so that a late tick floods no socket.
	maxBatchSize  = 512
	batchInterval = 50 * time.Millisecond
	// maxExcessRoundTrip is about the difference between a satellite link and an intercontinental cable.
	maxExcessRoundTrip = 300 * time.Millisecond
)

// Result is a finished survey. It is immutable.
type Result struct {
	Survey Survey
	// Serial is that of the surveyed roster.
	Serial uint64
}

// View is what the operator's node knows at the start of a survey.
type View struct {
	Roster *roster.Roster
	// Epoch is nil before the first one.
	Epoch *chain.Epoch
	Head  *chain.Header
}

// Surveyor probes each relay and standby from the operator's node, once per Interval.
type Surveyor struct {
	Self     roster.Index
	Interval time.Duration
	Random   *rand.Rand
	Output   *wire.Output

	running *runningSurvey
	latest  *Result
	// replicatedHeight is that of replicatedEpoch at the start of the latest survey.
	replicatedEpoch  chain.EpochDigest
	replicatedHeight chain.Height
}

type runningSurvey struct {
	Result
	epoch     chain.EpochDigest
	minHeight chain.Height
	// The probes of a pass have the nonce firstNonce plus its number.
	firstNonce uint64
	// sentAt and roundTrips are indexed by member.
	sentAt     [][passCount]clock.Local
	roundTrips []time.Duration
	pass       int
	nextMember int
	dueAt      clock.Local
}

// GetLatest returns the last finished survey, or nil.
func (surveyor *Surveyor) GetLatest() *Result { return surveyor.latest }

// NextTick returns when Tick is next due.
func (surveyor *Surveyor) NextTick() clock.Local {
	if surveyor.running == nil {
		return 0
	}
	return surveyor.running.dueAt
}

// Tick sends the probes that are due, or finishes the survey and starts the next.
func (surveyor *Surveyor) Tick(now clock.Local, view View) {
	switch running := surveyor.running; {
	case running == nil:
		surveyor.startSurvey(now, view)
	case now < running.dueAt:
	case running.pass < passCount:
		surveyor.sendBatch(now)
	default:
		MarkDistant(running.Survey, running.roundTrips)
		surveyor.latest = new(running.Result)
		surveyor.startSurvey(now, view)
	}
}

func (surveyor *Surveyor) startSurvey(now clock.Local, view View) {
	survey := ListRoles(view.Roster, view.Epoch)
	survey[surveyor.Self].State = StatePresent
	started := &runningSurvey{
		Result: Result{survey, view.Roster.Serial}, epoch: view.Epoch.Digest(), firstNonce: surveyor.Random.Uint64(),
		sentAt: make([][passCount]clock.Local, len(survey)), roundTrips: make([]time.Duration, len(survey)), dueAt: now,
	}
	if started.epoch == surveyor.replicatedEpoch {
		started.minHeight = surveyor.replicatedHeight
	}
	surveyor.running, surveyor.replicatedEpoch, surveyor.replicatedHeight = started, started.epoch, view.Head.ReplicatedHeight
}

// ListRoles returns a Survey of members in which all are silent. epoch may be nil.
func ListRoles(members *roster.Roster, epoch *chain.Epoch) Survey {
	survey := make(Survey, members.MemberCount())
	for index := range survey {
		member, role := members.Member(roster.Index(index)), RoleDesk
		switch {
		case member.IsRevoked:
			role = RoleRevoked
		case member.IsStandby:
			role = RoleStandby
		case member.IsDirectory:
			role = RoleDirectory
		case member.IsRelay:
			role = RoleRelay
		}
		survey[index] = Member{Role: role, IsOutbound: !member.Address.IsValid()}
	}
	for _, term := range epoch.ListTermsFrom(epoch.ID()) {
		for _, directory := range term.Directories {
			if int(directory.Member) < len(survey) && survey[directory.Member].Role == RoleRelay {
				survey[directory.Member].Role = RoleDirectory
			}
		}
	}
	return survey
}

func (surveyor *Surveyor) sendBatch(now clock.Local) {
	running, passDuration := surveyor.running, surveyor.Interval/(passCount+1)
	memberCount := len(running.Survey)
	size := min(memberCount/max(int(passDuration/batchInterval), 1)+1, maxBatchSize, memberCount-running.nextMember)
	for index := running.nextMember; index < running.nextMember+size; index++ {
		// Only a round trip above maxExcessRoundTrip can be distant.
		if member := running.Survey[index]; member.Role.CanRelay() && (member.State != StatePresent || running.roundTrips[index] > maxExcessRoundTrip) {
			running.sentAt[index][running.pass] = now
			surveyor.Output.SendPacket(roster.Index(index), wire.Packet{Probe: &wire.Probe{Nonce: running.firstNonce + uint64(running.pass)}})
		}
	}
	running.dueAt = now.Add(passDuration * time.Duration(size) / time.Duration(memberCount))
	if running.nextMember += size; running.nextMember == memberCount {
		if running.pass, running.nextMember = running.pass+1, 0; running.pass == passCount {
			running.dueAt = running.dueAt.Add(passDuration)
		}
	}
}

// HandleProbeReply records a reply to the running survey, and ignores any other.
func (surveyor *Surveyor) HandleProbeReply(now clock.Local, from roster.Index, reply *wire.ProbeReply) {
	running := surveyor.running
	if running == nil || int(from) >= len(running.Survey) {
		return
	}
	pass := reply.Nonce - running.firstNonce
	if pass >= passCount || running.sentAt[from][pass] == 0 {
		return
	}
	member, roundTrip := &running.Survey[from], now.Sub(running.sentAt[from][pass])
	if member.State == StateSilent || roundTrip < running.roundTrips[from] {
		running.roundTrips[from] = roundTrip
	}
	if member.State = max(member.State, StateLagging); reply.Epoch == running.epoch && reply.SyncedHeight >= running.minHeight {
		member.State = StatePresent
	}
}

// MarkDistant changes StatePresent to StateDistant for the members of survey whose element of roundTrips is too long.
// It compares with the median, because the operator's own link adds to each.
func MarkDistant(survey Survey, roundTrips []time.Duration) {
	var measured []time.Duration
	for index, member := range survey {
		if member.State == StatePresent {
			measured = append(measured, roundTrips[index])
		}
	}
	if len(measured) == 0 || slices.Max(measured) <= maxExcessRoundTrip {
		return
	}
	slices.Sort(measured)
	for index, member := range survey {
		if member.State == StatePresent && roundTrips[index] > measured[len(measured)/2]+maxExcessRoundTrip {
			survey[index].State = StateDistant
		}
	}
}
