package node

import (
	"fmt"
	"math/rand/v2"

	"treecast/internal/core/availability"
	"treecast/internal/core/presence"
	"treecast/internal/format/clock"
	"treecast/internal/format/csprng"
	"treecast/internal/format/roster"
)

// createSurveyor draws a generator only if config asks for surveys.
func (node *Node) createSurveyor(config Config, newGenerator func() *csprng.Generator) {
	if config.SurveyInterval > 0 {
		node.surveyor = &presence.Surveyor{Self: config.Self, Interval: config.SurveyInterval, Random: rand.New(newGenerator()), Output: &node.output}
	}
}

func (node *Node) tickPresence(now clock.Local) {
	isClaimed := node.availability.GetNewest(node.now.Network).ClaimedOfflineShare() > 0
	node.offlineSampler.Tick(now, node.roster, node.availability.IsDirectory(node.self), isClaimed && node.monitor == nil && node.probers.Direct.HasMajority())
	if node.surveyor != nil {
		node.surveyor.Tick(now, presence.View{Roster: node.roster, Epoch: node.inbox.Chain.Epoch(), Head: node.inbox.Chain.Head()})
	}
}

func (node *Node) addPresenceStatus(status *Status) {
	if status.IsStandby = node.roster.Member(node.self).IsStandby; node.surveyor != nil {
		status.Survey = node.surveyor.GetLatest()
	}
}

// describeRelayShortage returns the message of the warning too_few_relays, or an empty one. bitmap may be nil.
func describeRelayShortage(members *roster.Roster, bitmap *availability.Bitmap) string {
	if budget := members.GetChannelBudget(); !budget.HasTooFewRelays {
		if bitmap.OfflineShare() == 0 || !budget.ExposesSingleTips(bitmap.GetEligibleShare(members)) {
			return ""
		}
		return fmt.Sprintf("%.0f%% of the relays are offline, so colluders could be too many of the others to hide a sender; wait until more are back", 100*bitmap.OfflineShare())
	}
	remedy := "more desks must open their port"
	if count := members.StandbyCount(); count > 0 {
		remedy = fmt.Sprintf("%d more are on standby, because they are offline or often so; more desks must relay day and night", count)
	}
	return fmt.Sprintf("only %d of %d members relay, so colluders could be too many of the relays to hide a sender; %s", members.RelayCount(), members.ActiveCount(), remedy)
}

// HandleAddressList implements Core.
func (node *Node) HandleAddressList(list *roster.AddressList) { node.gossip.AddAddressList(list) }

// HandleNoticeList implements Core.
func (node *Node) HandleNoticeList(list *roster.NoticeList) { node.gossip.AddNoticeList(list) }

// takeRosterView returns Actions.Roster.
func (node *Node) takeRosterView() *roster.Roster {
	activated, list := node.activatedRoster, node.gossip.GetAddressList()
	if activated == nil && list == node.appliedAddresses {
		return nil
	}
	node.activatedRoster, node.appliedAddresses = nil, list
	return node.roster.WithAddresses(list)
}
