package appointment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

const (
	// sampleSize relays are asked for their newest checkpoint. Most relays have each accepted
	// message, so the answers of most of the sample include it.
	sampleSize   = 128
	pollInterval = 200 * time.Millisecond
	// restartTimeout outlasts the restart of a relay that may be the last holder of a position or of the index.
	restartTimeout = 15 * time.Second
	// A handover fails if the chain has advanced too far since the survey, or the directory runs an earlier release.
	maxHandoverAttemptCount = 3
)

// Relays only claim to have the index and the base. A further epoch repairs one that a false claim has stalled.
var (
	errIndexUnreachable = errors.New("no holder of the index reaches most relays")
	errBaseUnreplicated = errors.New("most relays cannot get the last tips of the previous epoch")
)

// Appointment is the operator's decision on the next set of directories.
type Appointment struct {
	Roster *roster.Roster
	// Earlier is that of Caller.
	Earlier []*roster.Roster
	// RelayCounts are those of all other rosters that may have been in force.
	RelayCounts RelayCounts
	// LocalAddresses is that of Caller.
	LocalAddresses map[roster.Index]netip.AddrPort
	// Operator is the operator key or a chain.Deputy.
	Operator chain.EpochSigner
	Record   Record
	// ChooseMembers returns the next set, given the present one and the last that had other members, which may be nil.
	ChooseMembers func(present, previous []roster.Index) ([]roster.Index, error)
	// DescribeMember names a member in an error.
	DescribeMember func(roster.Index) string
	// ReportKeptKey, if not nil, is called for each directory that does not answer, and so keeps its key.
	ReportKeptKey func(roster.Index)
	// IsRevoked has the relays that the next roster revokes. Their silence does not count
	// against the majority that must answer, because that roster needs directories.
	IsRevoked map[roster.Index]bool
	// RebuildsIndex selects chain.IndexFromFloor even if a directory claims to have the index.
	RebuildsIndex bool
	// DiscardsHistory selects chain.Header.WithoutHistory even if relays claim to have the history.
	DiscardsHistory bool

	// voidsUnreplicated follows errBaseUnreplicated.
	voidsUnreplicated bool
}

// CheckCount returns an error unless an epoch can have count directories.
func CheckCount(count int) error {
	if !slices.Contains([]int{1, 4, chain.MaxDirectoryCount}, count) {
		return fmt.Errorf("the directory count is %d; expected 4 or 6, which tolerate a corrupt one, or 1", count)
	}
	return nil
}

// Publish signs the next epoch, gives it to the relays, and waits until its directories have signed a
// checkpoint. It returns the epoch with an error too, once that has been signed. If they cannot get the index or replicate the base, it signs a further epoch.
func (appointment Appointment) Publish(ctx context.Context) (*chain.Epoch, error) {
	lock, err := appointment.Record.lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	epoch, err := appointment.publishEpoch(ctx)
	members := ListMembers(epoch)
	appointment.ChooseMembers = func(_, _ []roster.Index) ([]roster.Index, error) { return members, nil }
	for {
		switch {
		case errors.Is(err, errIndexUnreachable) && !appointment.RebuildsIndex:
			appointment.RebuildsIndex = true
		case errors.Is(err, errBaseUnreplicated) && !appointment.voidsUnreplicated:
			appointment.voidsUnreplicated = true
		default:
			return epoch, err
		}
		var next *chain.Epoch
		next, err = appointment.publishEpoch(ctx)
		epoch = cmp.Or(next, epoch)
	}
}

func (appointment Appointment) getCallSigner() roster.Signer {
	if deputy, isDeputy := appointment.Operator.(chain.Deputy); isDeputy {
		return deputy.Signer
	}
	return NewOfflineSigner(appointment.Operator.(keys.OperatorPrivate))
}

func (appointment Appointment) publishEpoch(ctx context.Context) (*chain.Epoch, error) {
	recorded, err := appointment.Record.Read(appointment.Operator.Public())
	if err != nil {
		return nil, err
	}
	caller := Caller{appointment.Roster, appointment.getCallSigner(), appointment.Earlier, appointment.LocalAddresses}
	sample := caller.SampleRelays(sampleSize)
	survey := caller.SurveyRelays(ctx, slices.Concat(sample, ListMembers(recorded)))
	if len(survey.listAnswering(sample)) > 0 {
		sample = slices.DeleteFunc(sample, func(relay roster.Index) bool { return appointment.IsRevoked[relay] && survey.errors[relay] != nil })
	}
	if err := survey.awaitMajority(ctx, sample); err != nil {
		return nil, err
	}
	present := survey.Epoch
	if present == nil || appointment.mayBeForgotten(survey, recorded) {
		present = recorded
	}
	directories, err := appointment.collectKeys(ctx, survey, present)
	if err != nil {
		return nil, err
	}
	for attemptCount, deadline := 0, time.Now().Add(restartTimeout); ; {
		// The chain may have advanced during the timeouts above, and the epoch voids all after its base.
		if err := appointment.collectCompleteReports(ctx, survey, sample, recorded, deadline); err != nil {
			return nil, err
		}
		relays := survey.listAllAnswering()
		holder, isHandover := survey.findHandoverDirectory()
		isHandover = isHandover && attemptCount < maxHandoverAttemptCount && !appointment.DiscardsHistory
		// The slowest relay has delayed the survey, and under load any head would be outdated before the epoch has spread.
		survey.callRelays(ctx, survey.listAnswering(ListMembers(survey.Epoch)), Request{PausesChain: true})
		epoch, err := appointment.signEpoch(ctx, survey, recorded, directories, isHandover)
		if err == nil && survey.checkMajority(sample) != nil && time.Now().Before(deadline) {
			continue // That epoch is neither recorded nor sent.
		} else if err == nil {
			err = errors.Join(survey.checkMajority(sample), context.Cause(ctx))
		}
		if err == nil {
			err = appointment.Record.write(epoch)
		}
		if err != nil {
			return nil, err
		}
		if isHandover {
			survey.callRelays(ctx, []roster.Index{holder}, Request{Handover: epoch.Bytes()})
		}
		if !isHandover || survey.Epoch.ID() >= epoch.ID() {
			return epoch, survey.waitUntilSigning(ctx, relays, epoch)
		}
		recorded, attemptCount = epoch, attemptCount+1
	}
}

// findHandoverDirectory returns the only directory of the survey's epoch, if that runs and can store another.
// Its key alone can sign a loss, so the next epoch should state that there is none.
func (survey *Survey) findHandoverDirectory() (member roster.Index, exists bool) {
	statuses := survey.ListDirectories()
	if len(statuses) != 1 || survey.HasConflict {
		return 0, false
	}
	report := survey.reports[statuses[0].Member]
	return statuses[0].Member, statuses[0].State == StateLive || statuses[0].State == StateStopped && report.CannotReport && report.Failure == ""
}

// CanHandOver reports whether the directory of present, which has declared nothing replicated from replicatedEnd on, may adopt the handover next.
func CanHandOver(present, next *chain.Epoch, replicatedEnd chain.Position) bool {
	return next.Number() > 1 && next.Terms[next.Number()-2].ID == present.ID() && replicatedEnd <= next.Base.Listed.End
}

// awaitMajority is checkMajority, but gives busy relays more time.
func (survey *Survey) awaitMajority(ctx context.Context, sample []roster.Index) error {
	survey.repeatTimedOutCalls(ctx, sample, Request{}, func() bool { return survey.checkMajority(sample) == nil })
	return survey.checkMajority(sample)
}

func (survey *Survey) checkMajority(sample []roster.Index) error {
	if answerCount := len(survey.listAnswering(sample)); 2*answerCount <= len(sample) {
		silent := sample[slices.IndexFunc(sample, func(relay roster.Index) bool { return survey.errors[relay] != nil })]
		return fmt.Errorf("only %d of %d relays answer, so the newest checkpoint is unknown; most must run this release, and be reachable from here (member %d: %w)",
			answerCount, len(sample), silent, survey.errors[silent])
	}
	return nil
}

// ListPreviousMembers returns the last set of directories that had other members than that of epoch, or nil. epoch may be nil.
func ListPreviousMembers(epoch *chain.Epoch) []roster.Index {
	if epoch == nil {
		return nil
	}
	present := slices.Sorted(slices.Values(ListMembers(epoch)))
	for count := len(epoch.Terms) - 1; count > 0; count-- {
		if members := slices.Sorted(slices.Values(ListMembers(&chain.Epoch{Terms: epoch.Terms[:count]}))); !slices.Equal(members, present) {
			return members
		}
	}
	return nil
}

// collectKeys lets a present directory that does not answer keep its key, as long as a quorum does answer.
// One whose entry is being replaced does not, because a thief may have that key too.
func (appointment Appointment) collectKeys(ctx context.Context, survey *Survey, present *chain.Epoch) ([]chain.Directory, error) {
	members, err := appointment.ChooseMembers(ListMembers(present), ListPreviousMembers(present))
	if err != nil {
		return nil, err
	}
	for index, member := range members {
		if slices.Contains(members[:index], member) {
			return nil, fmt.Errorf("%s would be a directory twice", appointment.DescribeMember(member))
		}
		if !appointment.Roster.IsPublicRelay(member) {
			return nil, fmt.Errorf("%s cannot be a directory, because roster %d does not list it as a relay with an address", appointment.DescribeMember(member), appointment.Roster.Serial)
		}
	}
	if err := CheckCount(len(members)); err != nil {
		return nil, err
	}
	survey.callRelays(ctx, members, Request{NeedsKey: true})
	hasQuorum := func() bool { return 2*len(survey.listAnswering(members)) > len(members) }
	survey.repeatTimedOutCalls(ctx, members, Request{NeedsKey: true}, func() bool {
		return hasQuorum() && !slices.ContainsFunc(members, func(member roster.Index) bool {
			return survey.errors[member] != nil && !slices.Contains(ListMembers(survey.Epoch), member)
		})
	})
	var term chain.Term
	for _, member := range members {
		directory := chain.Directory{Member: member, Key: survey.reports[member].Key}
		if err := survey.errors[member]; err != nil {
			index := slices.Index(ListMembers(survey.Epoch), member)
			isReplaced := slices.ContainsFunc(appointment.Earlier, func(earlier *roster.Roster) bool { return survey.caller.hasChanged(member, earlier) })
			if index < 0 || !hasQuorum() || isReplaced {
				return nil, fmt.Errorf("cannot get the directory key of %s: %w", appointment.DescribeMember(member), err)
			}
			if directory = survey.Epoch.GetTerm().Directories[index]; appointment.ReportKeptKey != nil {
				appointment.ReportKeptKey(member)
			}
		}
		term.Directories = append(term.Directories, directory)
	}
	return term.Directories, nil
}

func (appointment Appointment) signEpoch(ctx context.Context, survey *Survey, recorded *chain.Epoch, directories []chain.Directory, isHandover bool) (*chain.Epoch, error) {
	base, err := survey.findBase(ctx)
	if err != nil {
		return nil, err
	}
	// Every network that this release has created has a first epoch from its start.
	if base.Import.IsOpen = base.Import.IsOpen || survey.Epoch == nil && (recorded == nil || recorded.Base.Import.IsOpen); base.Import.IsOpen {
		// The first directory imports its log. That of the operator's node is the one to trust.
		if index := slices.IndexFunc(directories, func(directory chain.Directory) bool { return appointment.Roster.Member(directory.Member).IsDirectory }); index > 0 {
			directories[0], directories[index] = directories[index], directories[0]
		}
	}
	source, now := chain.IndexInherited, survey.getNetworkTime()
	if appointment.voidsUnreplicated && survey.hasUnreplicatedBase() && !appointment.RebuildsIndex {
		if base, err = survey.cutAtReplicated(ctx, base); err != nil {
			return nil, err
		}
	}
	isQuorumLost, lacksQuorum := survey.assessLoss(cmp.Or(survey.Epoch, recorded))
	// Without a quorum, the directories cannot sign a checkpoint again that all relays have lost.
	if lacksQuorum && (!isQuorumLost || survey.hasHistory(base)) {
		base = survey.findHeldBase(base, now)
	}
	if isQuorumLost && !survey.hasHalfFollowedSince(survey.Head.Time, appointment.findMaxRelayCount(survey.Head)) {
		base = base.WithGap(now) // Later checkpoints may have been lost with all their holders.
	}
	previous := survey.Epoch
	if appointment.mayBeForgotten(survey, recorded) {
		base, previous = base.WithGap(now), extendGap(previous, recorded, now)
	}
	if appointment.DiscardsHistory || lacksQuorum && !survey.hasHistory(base) {
		base, source = base.WithoutHistory(now, appointment.Roster.GetTokenThresholdRate()), chain.IndexFromFloor
	} else if base.Listed.End > base.IndexStart && (appointment.RebuildsIndex || lacksQuorum && survey.findHeldEnd(base) < base.Listed.End || !survey.hasIndex(ctx, base, false)) {
		base, source = base.WithoutUnreplicated(), chain.IndexFromFloor
	}
	sign := chain.SignEpoch
	if isHandover {
		sign = chain.SignHandover
	}
	if _, isDeputy := appointment.Operator.(chain.Deputy); isDeputy {
		now = 0 // Its IDs stay below chain.MaxDeputyEpochID.
	}
	return sign(appointment.Operator, newEpochID(now, max(survey.Epoch.ID(), recorded.ID())), previous, base, source, directories)
}

// newEpochID returns an ID above highest. It differs between two hosts even if network time has stepped back since highest.
func newEpochID(now clock.Network, highest chain.EpochID) chain.EpochID {
	return max(chain.EpochID(max(now, 0)/clock.Network(time.Microsecond)), highest+1+rand.N[chain.EpochID](1e6))
}

// findBase returns the head or, after a conflict, a checkpoint on which all relays that have one agree.
func (survey *Survey) findBase(ctx context.Context) (chain.Header, error) {
	base, relays := survey.Head, survey.listAllAnswering()
	for isDisputed := survey.HasConflict; isDisputed; {
		if base.ReplicatedEnd <= survey.Epoch.Base.Listed.End {
			return survey.Epoch.Base, nil
		}
		position, earlier := min(base.ReplicatedEnd, max(base.Listed.First, 1))-1, survey.caller.newSurvey()
		earlier.callRelays(ctx, relays, Request{Position: &position})
		hashes := map[chain.Hash]bool{}
		for _, report := range earlier.reports {
			if checkpoint := survey.verifyCheckpoint(report); checkpoint != nil && checkpoint.Listed.Contains(position) {
				base, hashes[checkpoint.Hash()] = checkpoint.Header, true
			}
		}
		if len(hashes) == 0 {
			return base, fmt.Errorf("the directories have signed two chains, and no relay has the checkpoint of position %d, which precedes the conflict", position)
		}
		isDisputed = len(hashes) > 1
	}
	return base, nil
}

// findHeldBase returns base if each of its positions has a holder, and otherwise the newest head of a relay of which that is true, if any.
// That head has a gap until now if it voids replicated positions.
func (survey *Survey) findHeldBase(base chain.Header, now clock.Network) chain.Header {
	heldEnd := survey.findHeldEnd(base)
	if heldEnd >= base.Listed.End || survey.Epoch == nil || survey.HasConflict {
		return base
	}
	var held *chain.Header
	for _, report := range survey.reports {
		if head := survey.verifyCheckpoint(report); head != nil && head.Epoch == base.Epoch && head.Listed.End <= heldEnd && (held == nil || head.Height > held.Height) {
			held = &head.Header
		}
	}
	switch {
	case held == nil:
		return base
	case held.Listed.End < base.ReplicatedEnd:
		return held.WithGap(now)
	}
	return *held
}

// assessLoss reports whether a quorum of the directories of epoch, which may be nil, are silent or
// have lost their database, and whether the others are no quorum.
func (survey *Survey) assessLoss(epoch *chain.Epoch) (isQuorumLost, lacksQuorum bool) {
	if epoch == nil {
		return false, false
	}
	lost := slices.DeleteFunc(slices.Clone(epoch.GetTerm().Directories), func(directory chain.Directory) bool {
		return survey.reports[directory.Member].Key == directory.Key
	})
	term := epoch.GetTerm()
	return len(lost) >= term.GetQuorum(), len(term.Directories)-len(lost) < term.GetQuorum()
}

// findMaxRelayCount returns the largest RelayCount.Count since head.
func (appointment Appointment) findMaxRelayCount(head chain.Header) int {
	if head.Registry.Serial > appointment.Roster.Serial {
		return UnknownRelayCount // That roster can have any relays.
	}
	return max(appointment.Roster.RelayCount(), appointment.RelayCounts.FindMaxSince(head.Time))
}

// hasHalfFollowedSince reports whether each majority of relayCount relays includes one that would know of a later checkpoint.
// One that has restarted cannot tell whether its disk was rolled back.
func (survey *Survey) hasHalfFollowedSince(start clock.Network, relayCount int) bool {
	runningCount := 0.0
	for _, report := range survey.reports {
		if report.FollowedSince <= start {
			runningCount++
		}
	}
	if calledCount, listedCount := float64(len(survey.errors)), float64(survey.caller.Roster.PublicRelayCount()); calledCount < listedCount {
		// The estimate from a sample is lowered by three standard deviations.
		runningCount = listedCount * (runningCount/calledCount - 3*math.Sqrt((1-calledCount/listedCount)/(4*calledCount)))
	}
	return 2*runningCount >= float64(max(relayCount, len(survey.errors)))
}

// hasHistory reports whether each replicated message above the floor of base has a holder.
func (survey *Survey) hasHistory(base chain.Header) bool {
	return survey.findHeldEnd(base) >= base.ReplicatedEnd
}

// findHeldEnd returns the first position from the floor of base on that has no holder.
func (survey *Survey) findHeldEnd(base chain.Header) chain.Position {
	var held chain.RangeSet
	for _, report := range survey.reports {
		for _, span := range report.Held {
			held.Add(span)
		}
	}
	return held.FindMissing(base.Floor).First
}

// hasIndex asks the directories from base's epoch on. Their earlier answers can be older than base.
// With needsMajority, a holder does not count if it is cut off from most relays, or fetches the index itself.
func (survey *Survey) hasIndex(ctx context.Context, base chain.Header, needsMajority bool) bool {
	for _, term := range slices.Backward(survey.Epoch.ListTermsFrom(base.Epoch)) {
		var members []roster.Index
		for _, directory := range term.Directories {
			if survey.errors[directory.Member] == nil {
				if !needsMajority && survey.reports[directory.Member].coversIndex(directory, base) {
					return true // A further call could fail, and a rebuild cannot be undone.
				}
				members = append(members, directory.Member)
			}
		}
		later := survey.caller.newSurvey()
		later.callRelays(ctx, members, Request{})
		if slices.ContainsFunc(term.Directories, func(directory chain.Directory) bool {
			report := later.reports[directory.Member]
			return report.coversIndex(directory, base) && (!needsMajority || !report.IsCutOff && !report.isFetchingIndex(directory, survey.Epoch))
		}) {
			return true
		}
	}
	return false
}
