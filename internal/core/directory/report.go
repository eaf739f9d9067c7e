package directory

import (
	"crypto/ed25519"
	"slices"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// A directory is live until it has had no new report for both liveTimeout and liveHeightCount
// checkpoints. The second condition keeps the monitor in place when Time jumps after an outage.
const (
	liveTimeout     = 3 * time.Second
	liveHeightCount = 2
)

// parameters are the roster's values that the sequencer needs. It adopts those that a quorum reports.
type parameters struct {
	HistorySize     uint64
	HistoryDuration time.Duration
	LifetimeHours   message.Hour
	// SmallTipDiscountPercent is 0 in the logs of earlier releases, whose ThresholdRate also had its two bytes.
	SmallTipDiscountPercent uint16
	// ThresholdRate is 0 if the chain does not decide the token mode.
	ThresholdRate       uint16
	HasPreferredMonitor bool
	PreferredMonitor    roster.Index
}

func getParameters(members *roster.Roster) parameters {
	values := members.Parameters
	result := parameters{
		HistorySize: uint64(values.HistoryMiB) << 20, HistoryDuration: values.GetHistoryDuration(), LifetimeHours: message.Hour(values.MessageLifetimeHours),
		SmallTipDiscountPercent: uint16(values.GetSmallTipDiscountPercent()), ThresholdRate: uint16(members.GetTokenThresholdRate()),
	}
	result.PreferredMonitor, result.HasPreferredMonitor = members.Directory()
	return result
}

// report is one directory's view of the network.
type report struct {
	// AppliedHeight orders a directory's reports even if its clock steps back, so that a leader cannot replay an old one.
	AppliedHeight chain.Height
	Clock         clock.Network
	ProvenHeight  chain.Height
	// PooledEnd is the position at which the listings would end if they included the whole pool.
	PooledEnd   chain.Position
	IsSaturated bool
	Parameters  parameters
	// FaultyMonitors has bit i set if the directory at index i should not be the monitor, and BitmapSigners if its bitmaps arrive.
	// FaultyMonitors also has timeStepBit, and both have bits of a ruleSet.
	FaultyMonitors, BitmapSigners uint8
}

// ruleSet has a bit for each later rule of the sequencer that a directory knows. The first release with checkpoints leaves them clear.
// Its low byte is in report.BitmapSigners, and its high byte in report.FaultyMonitors.
type ruleSet uint16

const (
	// revisedRulesBit selects postponeAges and admission.FloodMeter.CreditStall.
	revisedRulesBit = 1 << 7
	// timeStepRuleBit selects discountTimeStep.
	timeStepRuleBit = 1 << 6
	// raisedThresholdRuleBit selects admission.FloodMeter.EndMode.
	raisedThresholdRuleBit = 1 << 14
	knownRules             = revisedRulesBit | timeStepRuleBit | raisedThresholdRuleBit
)

func (own *report) addRules(rules ruleSet) {
	own.BitmapSigners, own.FaultyMonitors = own.BitmapSigners|uint8(rules), own.FaultyMonitors|uint8(rules>>8)
}

func (own *report) hasRule(ruleBit ruleSet) bool {
	return (ruleSet(own.FaultyMonitors)<<8|ruleSet(own.BitmapSigners))&ruleBit != 0
}

// hasRule reports whether all directories that have reported, and so many as quorum, set ruleBit.
// Every release must compute the same checkpoints from one log, so a rule can change only by an entry of that log.
func (s *state) hasRule(ruleBit ruleSet, quorum int) bool {
	for _, known := range s.reporters {
		if known.Report != (report{}) {
			quorum--
		}
	}
	return quorum <= 0 && s.countLackingRule(ruleBit) == 0
}

// countLackingRule returns the number of directories that have reported without ruleBit.
func (s *state) countLackingRule(ruleBit ruleSet) (count int) {
	for _, known := range s.reporters {
		if known.Report != (report{}) && !known.Report.hasRule(ruleBit) {
			count++
		}
	}
	return count
}

func (own *report) isAfter(older *report) bool {
	return own.AppliedHeight > older.AppliedHeight ||
		own.AppliedHeight == older.AppliedHeight && (own.Clock > older.Clock || own.ProvenHeight > older.ProvenHeight)
}

type signedReport struct {
	Signer    uint8
	Report    report
	Signature [ed25519.SignatureSize]byte
}

func (signed *signedReport) getSignatureInput(network keys.NetworkID, epoch *chain.Epoch) []byte {
	return codec.Append([]byte("treecast directory report"), network[:], uint64(epoch.ID()), &signed.Report)
}

func (signed *signedReport) isAuthentic(network keys.NetworkID, epoch *chain.Epoch) bool {
	directories := epoch.GetTerm().Directories
	return int(signed.Signer) < len(directories) && directories[signed.Signer].Key.Verify(signed.getSignatureInput(network, epoch), signed.Signature[:])
}

// reporter is a directory's latest report in the log, and the first checkpoint that has used it.
type reporter struct {
	Report     report
	SeenHeight chain.Height
	// SeenAt is a value of steadyClock.Now.
	SeenAt    clock.Network
	Candidacy candidacy
}

// steadyClock measures durations. Header.Time cannot, because it stands still after network time has stepped back.
type steadyClock struct{ Reported, Now clock.Network }

func (steady *steadyClock) recordReport(reported clock.Network) {
	if reported > 0 {
		steady.Reported, steady.Now = reported, steady.Now.Add(max(reported.Sub(steady.Reported), 0))
	}
}

func (s *state) isRecent(known *reporter) bool {
	return s.header.Height < known.SeenHeight+liveHeightCount || s.steady.Now.Sub(known.SeenAt) < liveTimeout
}

// reporterSet is indexed like chain.Term.Directories.
type reporterSet []reporter

// getSecondHighest returns a value that at least one honest directory has reached. A single directory is trusted.
func getSecondHighest[Value ~int64 | ~uint64](reporters reporterSet, getValue func(*reporter) Value) Value {
	values := make([]Value, len(reporters))
	for index := range reporters {
		values[index] = getValue(&reporters[index])
	}
	slices.Sort(values)
	return values[max(len(values)-2, 0)]
}

// addReport takes an authentic report for the checkpoint after height.
func (reporters reporterSet) addReport(signed *signedReport, height chain.Height) {
	if known := &reporters[signed.Signer]; signed.Report.isAfter(&known.Report) && signed.Report.AppliedHeight <= height {
		known.Report, known.SeenHeight = signed.Report, height+1
	}
}

func (reporters reporterSet) getProvenHeight() chain.Height {
	return getSecondHighest(reporters, func(known *reporter) chain.Height { return known.Report.ProvenHeight })
}

// getRecentValue is getSecondHighest without the directories that are not live, so that the last report of one cannot second a liar.
func getRecentValue[Value ~int64 | ~uint64](s *state, getValue func(*report) Value) Value {
	return getSecondHighest(s.reporters, func(known *reporter) Value {
		if !s.isRecent(known) {
			return 0
		}
		return getValue(&known.Report)
	})
}

func (s *state) getClock() clock.Network {
	return getRecentValue(s, func(recent *report) clock.Network { return recent.Clock })
}

func (s *state) getPooledEnd() chain.Position {
	return max(s.header.Listed.End, getRecentValue(s, func(recent *report) chain.Position { return recent.PooledEnd }))
}

func (s *state) isSaturated() bool {
	return getRecentValue(s, func(recent *report) int64 {
		if recent.IsSaturated {
			return 1
		}
		return 0
	}) > 0
}

// findParameters returns the parameters that quorum directories report, or else current.
func (reporters reporterSet) findParameters(quorum int, current parameters) parameters {
	counts := map[parameters]int{}
	for _, known := range reporters {
		if counts[known.Report.Parameters]++; counts[known.Report.Parameters] == quorum {
			return known.Report.Parameters
		}
	}
	return current
}

// updateLiveness sets header.LiveDirectories and header.Monitor.
func (s *state) updateLiveness(directories []chain.Directory) {
	s.header.LiveDirectories = 0
	for index := range s.reporters {
		known := &s.reporters[index]
		if known.SeenHeight == s.header.Height {
			known.SeenAt = s.steady.Now
		}
		if s.isRecent(known) && known.Report != (report{}) {
			s.header.LiveDirectories |= 1 << index
		}
	}
	s.electMonitor(directories)
}
