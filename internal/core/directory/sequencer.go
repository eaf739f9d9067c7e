package directory

import (
	"cmp"
	"errors"

	"treecast/internal/core/admission"
	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
)

// The first byte of an entry of the raft log.
const (
	// entryBodies precedes messages, each as a byte list.
	entryBodies byte = iota + 1
	// entryUndatedSeal is the entrySeal in the stored log of a release without expiry. Its checkpoint's index records get no hour.
	entryUndatedSeal
	// entryImport precedes the signature of a batch of the import, and that batch.
	entryImport
	// entryRegistryChange precedes a chain.RegistryChange.
	entryRegistryChange
	// entrySeal precedes a list of signedReport, and ends a checkpoint.
	entrySeal
)

// expiryIntervalHours is the distance between the values of FirstOpenHour at which the index expires.
const expiryIntervalHours = 24

// expiryLimits are the protocol's constants, except in tests.
type expiryLimits struct {
	minIndexLength   chain.Position
	hourClosingDelay chain.Height
}

var protocolLimits = expiryLimits{chain.MinIndexLength, chain.HourClosingDelay}

// sequencer computes checkpoints as a pure function of the epoch and the committed log. It ignores invalid inputs.
type sequencer struct {
	network keys.NetworkID
	epoch   *chain.Epoch
	index   *listingIndex
	limits  *expiryLimits
	state   *state
	// arrivals are the messages since the last checkpoint.
	arrivals []*message.Message
	imported pendingImport
	operator keys.OperatorPublic
	// isTokenBound is Config.IsTokenBound.
	isTokenBound func(message.Token, message.ID) bool
	// registry is the version that the next checkpoint records.
	registry chain.RegistryVersion
}

// getArrivalLimit leaves room in the next checkpoint for a verdict on every orphan.
func (seq *sequencer) getArrivalLimit() int { return chain.MaxVerdictCount - len(seq.state.orphans) }

// applyEntry returns the unsigned checkpoint that an entry ends, if any, and the messages that it lists. An error changes nothing.
func (seq *sequencer) applyEntry(data []byte) (*chain.Checkpoint, []*message.Message, error) {
	switch {
	case len(data) == 0:
	case data[0] == entryRegistryChange:
		if change := seq.parseRegistryChange(data[1:]); change != nil {
			seq.registry = change.Next
		}
	case data[0] == entryImport:
		seq.applyImport(data[1:])
	case data[0] == entryBodies && !seq.state.header.Import.IsOpen:
		seq.arrivals = append(seq.arrivals, seq.parseBodies(data[1:], seq.getArrivalLimit()-len(seq.arrivals))...)
	case data[0] == entrySeal || data[0] == entryUndatedSeal:
		reader := codec.NewReader(data[1:])
		if reports := codec.ReadList[signedReport](reader); reader.Finish() == nil && len(reports) <= chain.MaxDirectoryCount {
			if next := seq.startCheckpoint(seq.selectAuthentic(reports)); next != nil {
				return seq.finishCheckpoint(next, data[0] == entrySeal)
			}
		}
	}
	return nil, nil, nil
}

func (seq *sequencer) selectAuthentic(reports []signedReport) (authentic []signedReport) {
	for _, signed := range reports {
		if signed.isAuthentic(seq.network, seq.epoch) {
			authentic = append(authentic, signed)
		}
	}
	return authentic
}

// startCheckpoint returns a copy of the state with all that follows from reports, or nil if they permit no checkpoint.
func (seq *sequencer) startCheckpoint(reports []signedReport) *state {
	previous, next := &seq.state.header, seq.state.clone()
	for index := range reports {
		next.reporters.addReport(&reports[index], previous.Height)
	}
	next.parameters = next.reporters.findParameters(seq.epoch.GetTerm().GetQuorum(), next.parameters)
	next.advanceReplicated(next.reporters.getProvenHeight())
	header := &next.header
	if next.parameters == (parameters{}) || isHalted(header) {
		return nil
	}
	if header.Previous = previous.ComputeHash(); previous.Epoch != seq.epoch.ID() {
		header.Previous = seq.epoch.Base.ComputeHash() // newState may have changed its copy.
	}
	next.steady.recordReport(next.getClock())
	header.Epoch, header.Height, header.Listed.First = seq.epoch.ID(), previous.Height+1, previous.Listed.End
	header.Time, header.HistoryHash = max(previous.Time, next.steady.Reported), previous.ExtendHistoryHash()
	return next
}

// isHalted reports whether the next checkpoint needs a higher replicated height.
func isHalted(header *chain.Header) bool {
	return header.Height >= header.ReplicatedHeight+chain.MaxUnreplicatedCount
}

func (seq *sequencer) judgeArrivals(next *state) (*verdictBuilder, error) {
	verdicts := &verdictBuilder{
		network: seq.network, index: seq.index, header: &next.header, imported: &next.imported,
		positions: map[message.ID]chain.Position{}, continued: map[chain.Position]bool{},
	}
	if next.header.Import.IsOpen {
		return verdicts, seq.judgeImported(verdicts, next)
	}
	return verdicts, verdicts.judgeAll(next.orphans, seq.arrivals)
}

// startReads starts the lookups of all arrivals, so that the next attempts do not await them one by one.
func (seq *sequencer) startReads() {
	span := seq.state.header.GetIndexSpan()
	for _, kept := range seq.state.orphans {
		_, _, _ = seq.index.findPosition(kept.body.ID(), span)
	}
	for _, body := range seq.arrivals {
		if _, _, _ = seq.index.findPosition(body.ID(), span); !body.HasPredecessor() {
			continue
		}
		if predecessor, isListed, _ := seq.index.findPosition(body.PredecessorID(), span); isListed {
			_, _ = seq.index.hasSuccessor(predecessor, span)
		}
	}
}

func (seq *sequencer) finishCheckpoint(next *state, isDated bool) (*chain.Checkpoint, []*message.Message, error) {
	header := &next.header
	verdicts, err := seq.judgeArrivals(next)
	if errors.Is(err, ErrReadPending) {
		seq.startReads()
	}
	if err != nil {
		return nil, nil, err
	}
	header.SetVerdicts(verdicts.listings, verdicts.rejections)
	added := segment{
		Height: header.Height, End: header.Listed.End, Hash: header.ExtendHistoryHash(),
		FirstTime: header.Time, Time: header.Time, LoggedUntil: seq.imported.last.LoggedUntil,
	}
	for _, body := range verdicts.bodies {
		added.Size, added.BarHour = added.Size+uint64(len(body.Bytes()))+listingOverhead, max(added.BarHour, body.Hour()+1)
	}
	next.unreplicated, next.orphans = append(next.unreplicated, added), verdicts.orphans
	quorum := seq.epoch.GetTerm().GetQuorum()
	hasRevisedRules := next.hasRule(revisedRulesBit, quorum)
	if hasRevisedRules {
		next.postponeAges(seq.state.unreplicated)
	}
	if next.hasRule(timeStepRuleBit, quorum) {
		next.discountTimeStep(&seq.state.header)
	}
	next.advanceFloor()
	arrivalCount := next.flood.CountArrivals(next.getPooledEnd(), header.TokenMode) + len(verdicts.rejections)
	arrivalCount = admission.WeighArrivals(arrivalCount, verdicts.listings, int(next.parameters.SmallTipDiscountPercent))
	if seq.state.header.Import.IsOpen { // The import is no load, and none of its messages expires meanwhile.
		arrivalCount = 0
	} else {
		next.closeHours(seq.limits.hourClosingDelay)
	}
	if err := seq.updateIndex(header, verdicts.listings, isDated); err != nil {
		return nil, nil, err
	}
	next.updateLiveness(seq.epoch.GetTerm().Directories)
	if next.flood.UpdatedAt == 0 {
		next.flood.UpdatedAt = cmp.Or(seq.epoch.Base.Time, header.Time) // The time before a network's start is no outage, and earns no credit.
	}
	if previous := &seq.state.header; hasRevisedRules && header.ReplicatedTime > 0 {
		next.flood.CreditStall(next.steady.Now, header.Time.Sub(header.ReplicatedTime), previous.Time.Sub(previous.ReplicatedTime), arrivalCount, int(next.parameters.ThresholdRate))
	}
	if next.parameters.ThresholdRate > seq.state.parameters.ThresholdRate && next.hasRule(raisedThresholdRuleBit, quorum) {
		next.flood.EndMode(next.steady.Now)
	}
	header.TokenMode = next.flood.Update(next.steady.Now, arrivalCount, int(next.parameters.ThresholdRate), next.isSaturated())
	header.StateHash, header.Registry = next.computeHash(), seq.registry
	checkpoint := chain.NewCheckpoint(*header, verdicts.listings, verdicts.rejections)
	next.header, seq.state, seq.arrivals, seq.imported = checkpoint.Header, next, nil, pendingImport{}
	return checkpoint, verdicts.bodies, nil
}

// updateIndex stores the listings of header, and sets its IndexStart and IndexHash. An error changes nothing.
func (seq *sequencer) updateIndex(header *chain.Header, listings []chain.Listing, isDated bool) (err error) {
	previous, checkpointHour := &seq.state.header, message.Hour(0)
	if isDated {
		checkpointHour = message.GetHour(header.Time)
	}
	if header.FirstOpenHour/expiryIntervalHours > previous.FirstOpenHour/expiryIntervalHours {
		header.IndexStart, err = seq.index.findIndexStart(header, seq.limits.minIndexLength)
	}
	if err == nil && len(listings) > 0 {
		header.IndexHash = seq.index.appendListings(previous.GetIndexSpan(), previous.IndexHash, listings, checkpointHour)
	}
	return err
}

// parseBodies returns the valid messages among the first maxCount of a sequence of byte lists. They refer to encoded.
func (seq *sequencer) parseBodies(encoded []byte, maxCount int) []*message.Message {
	bodies := selectSigned(parseUnverified(seq.network, encoded, maxCount))
	// The earlier release keeps every token. One report of it cannot select its rule, or a corrupt directory would.
	if seq.state.countLackingRule(revisedRulesBit) > 1 {
		return bodies
	}
	for index, body := range bodies {
		// A verdict spends its token in every pool, so only the token's holder may attach it. The issuer's
		// signature is not verified, because the token key is no function of the log.
		if body.HasToken() && !seq.isTokenBound(body.Token(), body.ID()) {
			bodies[index] = body.WithoutToken()
		}
	}
	return bodies
}

func parseUnverified(network keys.NetworkID, encoded []byte, maxCount int) (bodies []*message.Message) {
	for reader := codec.NewReader(encoded); reader.HasMore() && maxCount > 0; maxCount-- {
		if body, err := message.ParseTrusted(network, reader.ReadBytes()); err == nil {
			bodies = append(bodies, body)
		}
	}
	return bodies
}

func selectSigned(bodies []*message.Message) []*message.Message {
	if message.Verify(bodies...) == nil {
		return bodies
	}
	valid := bodies[:0]
	for _, body := range bodies {
		if message.Verify(body) == nil {
			valid = append(valid, body)
		}
	}
	return valid
}
