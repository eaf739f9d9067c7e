package sim

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/presence"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/lab/scenario"
)

const (
	// operatorCheckInterval is the period in which the operator looks at the directories.
	operatorCheckInterval = time.Second
	// repairDelay is how long a new epoch must have been both necessary and possible before the operator signs it.
	repairDelay = 10 * time.Second
	// maxVerdictDelay is the age of a pooled message at which the operator suspects a corrupt directory.
	maxVerdictDelay = 30 * time.Second
	// surveySize relays are given a new epoch.
	surveySize = 128
)

// operator holds the offline key. It acts between two windows, while no peer runs.
type operator struct {
	simulation *simulation
	presenceState
	// epoch is the last of epochs.
	epoch  *chain.Epoch
	epochs []*chain.Epoch
	// planned are the scenario's EventIssueEpoch that are not carried out yet.
	planned     []scenario.Event
	nextCheckAt time.Duration
	// repairAt is never while no repair is both necessary and possible.
	repairAt time.Duration
	// checkpoints has the first one of each height of epoch. forkHeight is the lowest with a second one, or chain.MaxPosition.
	checkpoints map[chain.Height]*chain.Checkpoint
	forkHeight  chain.Height
}

func deriveOperatorKey(plan *scenario.Plan) keys.OperatorPrivate {
	return keys.NewOperatorPrivate(deriveSeed(plan, "operator", 0, 0))
}

// deriveDirectoryKey returns the key of a database that is created for the epoch with this number.
func deriveDirectoryKey(plan *scenario.Plan, member roster.Index, number chain.EpochID) ed25519.PrivateKey {
	seed := deriveSeed(plan, "directory", member, int32(number))
	return ed25519.NewKeyFromSeed(seed[:])
}

func getPublicKey(key ed25519.PrivateKey) chain.DirectoryKey {
	return chain.DirectoryKey(key.Public().(ed25519.PublicKey))
}

// newOperator signs epoch 1.
func newOperator(simulation *simulation) (*operator, error) {
	plan := simulation.plan
	var directories []chain.Directory
	for _, member := range plan.Directories {
		directories = append(directories, chain.Directory{Member: member, Key: getPublicKey(deriveDirectoryKey(plan, member, 1))})
	}
	first, err := chain.SignEpoch(deriveOperatorKey(plan), 0, nil, chain.Header{}, chain.IndexInherited, directories)
	simulation.checker.RecordEpoch(-plan.WarmUp.Duration(), first)
	planned := slices.DeleteFunc(slices.Clone(plan.Events), func(planned scenario.Event) bool { return planned.Kind != scenario.EventIssueEpoch })
	return &operator{
		simulation: simulation, epochs: []*chain.Epoch{first}, epoch: first, planned: planned, repairAt: never,
		checkpoints: map[chain.Height]*chain.Checkpoint{}, forkHeight: chain.MaxPosition,
		presenceState: presenceState{uptime: presence.DecodeHistory(plan.Uptime)},
	}, err
}

// isIdle reports whether the operator has nothing left to do.
func (operator *operator) isIdle() bool {
	return len(operator.planned) == 0 && operator.repairAt == never
}

// checkDirectories signs a new epoch if the scenario asks for one, or the present one cannot continue.
func (operator *operator) checkDirectories(now time.Duration) error {
	if now < operator.nextCheckAt {
		return nil
	}
	operator.nextCheckAt = now + operatorCheckInterval
	members := operator.listDirectories()
	relays := operator.listReachable(now, members)
	operator.publishEpoch(now, relays)
	if err := errors.Join(operator.publishGrants(now, members), operator.followSurveys(now)); err != nil {
		return err
	}
	// Churn can stop a member of a delayed epoch for good once a later epoch omits it.
	if len(operator.planned) > 1 && now >= operator.planned[1].At && !operator.canAppoint(now, operator.planned[0].Directories) {
		operator.planned = operator.planned[1:]
	}
	isPlanned := len(operator.planned) > 0 && now >= operator.planned[0].At
	if isPlanned {
		members = operator.planned[0].Directories
	}
	if !isPlanned && !operator.needsRepair(relays) && !operator.hasConflict() && !operator.isHistoryLost() && !operator.isBaseWithheld() || !operator.canAppoint(now, members) {
		operator.repairAt = never
		return nil
	}
	if operator.repairAt = min(operator.repairAt, now+repairDelay); isPlanned {
		operator.planned = operator.planned[1:]
	} else if now < operator.repairAt {
		return nil
	}
	operator.repairAt = never
	return operator.appoint(now, members)
}

func (operator *operator) listReachable(now time.Duration, members []roster.Index) (reachable []*peer) {
	for _, member := range members {
		if relay := &operator.simulation.peers[member]; relay.isRunning() && !operator.simulation.paths.isCutOff(member, now) {
			reachable = append(reachable, relay)
		}
	}
	return reachable
}

func (operator *operator) listDirectories() (members []roster.Index) {
	for _, directory := range operator.epoch.GetTerm().Directories {
		members = append(members, directory.Member)
	}
	return members
}

func (operator *operator) listRelays() []roster.Index {
	relays := make([]roster.Index, operator.simulation.rosters.newest.RelayCount())
	for rank := range relays {
		relays[rank] = operator.simulation.rosters.newest.Relay(rank)
	}
	return relays
}

func (operator *operator) publishEpoch(now time.Duration, relays []*peer) {
	for _, relay := range relays {
		if relay.getStatus().Chain.Epoch.ID() < operator.epoch.ID() {
			relay.setTimer(now, event{kind: eventEpoch})
		}
	}
}

// publishGrants signs a roster with a new token key for directories, as the operator's service does once its
// node follows their chain. The scenario's rosters have fixed serials, so it waits until those are in force.
func (operator *operator) publishGrants(now time.Duration, directories []roster.Index) error {
	plan, catalog := operator.simulation.plan, &operator.simulation.rosters
	member, hasHost := catalog.newest.Directory()
	lacksGrant := func(directory roster.Index) bool {
		return directory != member && !catalog.newest.TokenKey.IsGrantedTo(directory)
	}
	if !hasHost || !slices.ContainsFunc(directories, lacksGrant) || len(operator.listReachable(now, []roster.Index{member})) == 0 {
		return nil
	}
	host := &operator.simulation.peers[member]
	status := host.getStatus()
	if status.Chain.Head.Epoch != operator.epoch.ID() || !status.Chain.IsFresh || status.RosterSerial != catalog.newest.Serial {
		return nil
	}
	delay := roster.GetActivationDelay(len(plan.Peers))
	if plan.HasLargeNetworkRules {
		delay = roster.GetActivationDelay(plan.GetLargeNetworkSize())
	}
	key := fasttoken.NewKey(uint8(catalog.newest.Serial), directories...)
	if err := catalog.signRoster(plan, getActivationRound(plan, status.Time.Network.Add(delay)), key); err != nil {
		return fmt.Errorf("sign the roster for epoch %d: %w", operator.epoch.ID(), err)
	}
	host.setTimer(now, event{kind: eventRoster, number: int32(catalog.newest.Serial)})
	return nil
}

// needsRepair reports whether too many of the reachable directories have lost their key or stopped for a quorum.
// A chain that merely stands still counts only under a corrupt directory or after several rollbacks, so that a new epoch hides no bug.
func (operator *operator) needsRepair(reachable []*peer) bool {
	term, failedCount := operator.epoch.GetTerm(), 0
	rolledBack := slices.DeleteFunc(slices.Clone(reachable), func(directory *peer) bool { return directory.rollbackEpoch != operator.epoch })
	mayStall := len(rolledBack) > 1 || operator.epoch.ID() == 1 && operator.simulation.plan.Adversary.DirectoryBehavior != ""
	for _, directory := range reachable {
		status := directory.getStatus()
		if mayStall && status.Chain.OldestPooledAge > maxVerdictDelay {
			return true
		}
		if directory.disk.directory.GetKey() == nil || status.Directory.Problem != nil && directory.readErrorCount == 0 {
			failedCount++
		}
	}
	return len(term.Directories)-failedCount < term.GetQuorum()
}

// canAppoint reports whether most relays are reachable, and each of members has a database or can create one.
func (operator *operator) canAppoint(now time.Duration, members []roster.Index) bool {
	relays, appointed := operator.listRelays(), operator.listReachable(now, members)
	return 2*len(operator.listReachable(now, relays)) > len(relays) && len(appointed) == len(members) &&
		!slices.ContainsFunc(appointed, func(relay *peer) bool { return relay.disk.isFull && relay.disk.directory.GetKey() == nil })
}

func (operator *operator) appoint(now time.Duration, members []roster.Index) error {
	simulation, number := operator.simulation, operator.epoch.ID()+1
	var directories []chain.Directory
	for _, member := range members {
		storage := simulation.peers[member].disk.directory
		if storage.GetKey() == nil {
			storage.SetKey(deriveDirectoryKey(simulation.plan, member, number))
		}
		directories = append(directories, chain.Directory{Member: member, Key: getPublicKey(storage.GetKey())})
	}
	relays := operator.listReachable(now, operator.listRelays())
	base, source := operator.findBase(now, relays)
	next, err := chain.SignEpoch(deriveOperatorKey(simulation.plan), 0, operator.epoch, base, source, directories)
	if err != nil {
		return fmt.Errorf("sign epoch %d: %w", number, err)
	}
	operator.epoch, operator.epochs = next, append(operator.epochs, next)
	operator.checkpoints, operator.forkHeight = map[chain.Height]*chain.Checkpoint{}, chain.MaxPosition
	simulation.checker.RecordEpoch(now, next)
	operator.publishEpoch(now, relays[:min(len(relays), surveySize)])
	return nil
}

func (operator *operator) recordCheckpoint(checkpoint *chain.Checkpoint) {
	switch known := operator.checkpoints[checkpoint.Height]; {
	case checkpoint.Epoch != operator.epoch.ID():
	case known == nil:
		operator.checkpoints[checkpoint.Height] = checkpoint
	case known.Hash() != checkpoint.Hash():
		operator.forkHeight = min(operator.forkHeight, checkpoint.Height)
	}
}

// hasConflict reports whether any node warns of a fork.
func (operator *operator) hasConflict() bool {
	for index := 0; operator.forkHeight < chain.MaxPosition && index < len(operator.simulation.peers); index++ {
		if member := &operator.simulation.peers[index]; member.isRunning() && member.getStatus().Chain.HasConflict {
			return true
		}
	}
	return false
}

// isHistoryLost reports whether a quorum of the directories and half of the relays have lost data or collude.
// A replicated message may then have no honest holder.
func (operator *operator) isHistoryLost() bool {
	countLost := func(members []roster.Index) (count int) {
		for _, member := range members {
			if operator.simulation.peers[member].hasLostHistory || operator.simulation.plan.Peers[member].IsAdversary {
				count++
			}
		}
		return count
	}
	return countLost(operator.listDirectories()) >= operator.epoch.GetTerm().GetQuorum() &&
		2*countLost(operator.listRelays()) >= operator.simulation.rosters.newest.RelayCount()
}

// isBaseWithheld reports whether the epoch's base has an unreplicated position that no honest peer can supply. The real
// command needs only a timeout, which here could hide a bug that keeps a base from spreading.
func (operator *operator) isBaseWithheld() bool {
	base := &operator.epoch.Base
	unreplicated := chain.Range{First: base.ReplicatedEnd, End: base.Listed.End}
	for _, checkpoint := range operator.checkpoints {
		unreplicated.First = max(unreplicated.First, checkpoint.ReplicatedEnd)
	}
	var held chain.RangeSet
	for index := 0; index < len(operator.simulation.peers) && held.CountWithin(unreplicated) < unreplicated.Count(); index++ {
		if member := &operator.simulation.peers[index]; member.isRunning() && !operator.simulation.plan.Peers[index].IsAdversary {
			holdings := member.getStatus().Chain.Holdings
			for _, span := range holdings.Held {
				held.Add(span)
			}
		}
	}
	return held.CountWithin(unreplicated) < unreplicated.Count()
}

func (operator *operator) getNetworkTime(now time.Duration) clock.Network {
	return clock.Network(epoch).Add(now + sumNetworkTimeSteps(operator.simulation.plan))
}

// findBase starts from the newest checkpoint that the relays have, or from the last before a fork.
func (operator *operator) findBase(now time.Duration, relays []*peer) (chain.Header, chain.IndexSource) {
	base, statuses := operator.epoch.Base, make([]node.Status, len(relays))
	height := base.Height
	for index, relay := range relays {
		if statuses[index] = relay.getStatus(); statuses[index].Chain.Head.Epoch == operator.epoch.ID() {
			height = max(height, statuses[index].Chain.Head.Height)
		}
	}
	for _, checkpoint := range operator.checkpoints {
		if checkpoint.Height > base.Height && checkpoint.Height <= height && checkpoint.Height < operator.forkHeight {
			base = checkpoint.Header
		}
	}
	// Rolled-back directories can claim the index of another branch. The operator then repeats the command with --rebuild-index.
	hasIndexFailed := len(operator.checkpoints) == 0 &&
		slices.ContainsFunc(operator.simulation.directories, func(member roster.Index) bool { return operator.simulation.peers[member].rollbackEpoch != nil })
	hasIndex := func(status node.Status) bool {
		return status.Directory.IsAppointed && status.Directory.Index.First <= base.IndexStart && status.Directory.Index.End >= base.Listed.End
	}
	switch {
	case operator.isHistoryLost():
		for index := range operator.simulation.peers {
			operator.simulation.peers[index].hasLostHistory = false
		}
		return base.WithoutHistory(operator.getNetworkTime(now), operator.simulation.roster.GetTokenThresholdRate()), chain.IndexFromFloor
	case base.Listed.End > base.IndexStart && (hasIndexFailed || !slices.ContainsFunc(statuses, hasIndex)):
		return base.WithoutUnreplicated(), chain.IndexFromFloor
	case operator.isBaseWithheld():
		// As in the command, two of the epoch's directories must give the same hash, unless it has only one.
		directories, countByHash := operator.listDirectories(), map[chain.Hash]int{}
		for _, directory := range operator.listReachable(now, directories) {
			if hash, _ := directory.core.ReadIndexHash(chain.Range{First: base.IndexStart, End: base.ReplicatedEnd}); hash != nil {
				if countByHash[*hash]++; countByHash[*hash] == min(len(directories), 2) {
					return base.CutAtReplicated(*hash), chain.IndexInherited
				}
			}
		}
		return base.WithoutUnreplicated(), chain.IndexFromFloor
	}
	return base, chain.IndexInherited
}

// receiveEpoch is the operator's call to a relay.
func (peer *peer) receiveEpoch(epoch *chain.Epoch) {
	if peer.isRunning() {
		peer.core.HandleEpoch(peer.getLocalTime(), epoch)
		peer.applyActions()
	}
}
