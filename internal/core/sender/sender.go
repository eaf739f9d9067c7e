// Package sender is the transmission policy of a node's own tips, whose durable records are in package outbox.
//
// A tip is stored (submit.go, write.go), waits for whatever an outage requires (uptime.go, deferral.go), and is sent in bursts
// (attempt.go) until it has returned (decide.go). Its listing in the chain (scan.go) decides its outcome (outcome.go).
// The sender reads the inbox and fills trees that would be emitted anyway. Only package node imports
// it, so nothing else can behave differently at a sender.
package sender

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
)

// Sender is the sending side of a node.
type Sender struct {
	environment
	account account
	scanner scanner
	holds   holds
	// releasedRound is the round of the last TakeReleases that could release.
	releasedRound clock.Network
	feedLimiter   feedLimiter
}

// New returns a Sender that resumes from a stored snapshot. Attempts from before
// the restart may be released until releaseAt, so their deadlines count from then.
func New(config Config, snapshot outbox.Snapshot, now, releaseAt clock.Local) *Sender {
	sender := &Sender{environment: environment{
		Config: config, random: rand.New(config.Random), conditions: Conditions{NotReadyReason: "the node is starting"},
		uptime: newUptime(snapshot, config.Inbox.Chain.Head()), epoch: snapshot.Epoch,
	}}
	sender.account = account{environment: &sender.environment}
	sender.scanner = newScanner(&sender.account, snapshot)
	var entries []outbox.Entry
	sender.store, entries = outbox.NewStore[*tip](snapshot, now, config.Random, sender.findEndCause)
	for _, entry := range entries {
		resumed := &tip{Entry: entry, environment: &sender.environment}
		resumed.amendedIDs, resumed.isResumed = snapshot.AmendedIDs[entry.Receipt.ID], !entry.IsFinal()
		if snapshot.IsRestored { // The lost state may have renewed it, so isClosedAtBase must fail in every later epoch and process.
			resumed.Search.Start = min(entry.Search.Start, config.Inbox.Chain.Epoch().FindTerm(snapshot.Epoch).Start.End)
		}
		if resumed.ArrivalCount >= maxArrivalCount {
			resumed.throttledUntil = now.Add(time.Duration(sender.random.Int64N(int64(throttleInterval))))
		}
		resumed.scheduleDecision(releaseAt)
		sender.addTip(resumed)
	}
	if !snapshot.IsFromCleanStop && config.Roster.IsLarge() {
		sender.account.chargeUnstoredAttempts()
	}
	sender.scanner.beginChannelCheck(snapshot, now, releaseAt.Add(roster.ToDuration(config.Roster.Parameters.RetryDelayMs)))
	return sender
}

func (sender *Sender) addTip(added *tip) {
	sender.assignDraw(added)
	if added.Message != nil {
		added.hourBeforeEpoch = added.Message.Hour()
	}
	if added.isInSeries() && !added.IsFinal() {
		added.seriesRole = sender.account.findSeriesRole(sender.account.listQueued())
	}
	sender.store.Add(added)
}

// SetRoster changes the parameters. The next write erases the channels that exceed them.
func (sender *Sender) SetRoster(members *roster.Roster) {
	if members != sender.Roster {
		sender.extendSettlement(members)
	}
	sender.Roster = members
}

// SetConditions updates what the outbox knows of the network.
func (sender *Sender) SetConditions(conditions Conditions) { sender.conditions = conditions }

// Tick reads the chain and makes the decisions that are due. Call it before the trees
// of a round are built, and several times a second.
func (sender *Sender) Tick(now clock.Instant) {
	if sender.conditions.isReady() {
		sender.readyAt = now
	}
	sender.followUptime(now)
	sender.scanner.followChain(now)
	sender.scanner.advanceChannelCheck(now)
	sender.store.ScheduleWrite(now.Network)
	sender.finishListedInGaps()
	predecessors := map[message.Tag]*tip{}
	for pending := range sender.store.Pending {
		if pending.IsStoring() {
			continue
		}
		sender.advanceTip(now, pending, predecessors[pending.Receipt.Tag])
		if !pending.IsFinal() {
			predecessors[pending.Receipt.Tag] = pending
		}
	}
	sender.store.ForgetReceipts(now.Local)
}

// GetReceipt returns the receipt of a broadcast that has not been erased yet.
func (sender *Sender) GetReceipt(id message.ID) (outbox.Receipt, bool) {
	if found := sender.store.Find(id); found != nil {
		receipt := found.getReportedReceipt()
		receipt.WasSkipped = found.wasSkipped
		return receipt, true
	}
	return outbox.Receipt{}, false
}

// CountPending returns the number of broadcasts without a stored outcome.
func (sender *Sender) CountPending() int {
	count := 0
	for _, candidate := range sender.store.List() {
		if candidate.GetReportedState() <= outbox.StatePending {
			count++
		}
	}
	return count
}

// HasWithheld reports whether a withheld broadcast has failed, and still has its receipt.
func (sender *Sender) HasWithheld() bool {
	return slices.ContainsFunc(sender.store.List(), func(e *tip) bool { return e.IsWithheld && e.Receipt.State == outbox.StateFailed })
}

// TakeReceipts returns the changes of state since the last call.
func (sender *Sender) TakeReceipts() []outbox.Receipt { return sender.store.TakeReceipts() }
