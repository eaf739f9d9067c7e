package faults

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/networktest"
	"treecast/internal/testutil/scripted"
)

type (
	Member = scripted.Member
	Offer  = scripted.Offer
)

// P1: members that offer a tip and never supply it, or that acknowledge one and never take it, do not make it late.
func TestDishonestMemberDelaysNoTip(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "OfferIsWithdrawnAndRepeated", Spec: Spec{Relays: 24}, IsLong: true, Run: withholdFiveTips(withdrawRepeatedly)},
		{Name: "OfferIsRepeatedOnNewLinks", Spec: Spec{Relays: 24}, IsLong: true, Run: withholdFiveTips(reconnectRepeatedly)},
		{Name: "AFifthWithdrawsSlowlyInTurn", Spec: Spec{Relays: 45}, IsLong: true, Run: withdrawInTurn},
		{Name: "AllNeighborsOfAFeedCollude", Spec: Spec{Relays: 10, Desks: 1, Directories: 1}, Run: func(network *Network, nodes Group) {
			nodes[10].Stop()
			replaceWithScripts(nodes[2:10])
			network.RefuseConnections(nodes[10:], nodes[:2])
			nodes[10].Launch()
			nodes[10].WaitForStatus("it has 8 links", func(status client.Status) bool { return status.OutboundLinkCount >= 8 })
			tip := nodes[10].Store(feed)
			network.Heal()
			network.WaitUntilAccepted(2*minute, tip)
		}},
		{Name: "OrphansAtARelayWithAGap", Spec: Spec{Relays: 10, History: 30 * second}, Run: func(_ *Network, nodes Group) {
			nodes[8].Stop()
			nodes[:8].WaitForRemoval(nodes[1].Broadcast(unlimited))
			nodes[8].Start()
			nodes[8].WaitForGap()
			member := replaceWithScripts(nodes[9:])[0]
			offerSteadily(member, nodes[8:9], 10, func() *message.Message { return member.SignOrphan(scripted.GenerateKey()) })
			time.Sleep(8 * second)
			nodes[8].WaitForTips(deliveryTimeout, nodes[1].Broadcast(unlimited))
		}},
		{Name: "TwoSuccessorsOfNothingAroundRestarts", Spec: Spec{Relays: 12}, Run: func(_ *Network, nodes Group) {
			member, key := replaceWithScripts(nodes[11:])[0], scripted.GenerateKey()
			offerOnce(member, nodes[:11], func() *message.Message {
				return member.SignMessage(key, message.Reference{Sequence: 1, Hour: getExpiredHour(member), Digest: [32]byte(key)})
			})
			for _, relay := range nodes[1:7] {
				relay.Restart()
			}
			offerOnce(member, nodes[:11], func() *message.Message { return member.SignOrphan(key) })
			nodes[:11].Broadcast(single)
			time.Sleep(minute)
			nodes[:11].Broadcast(single)
		}},
	})
}

// P2: a member's own messages cause neither a gap nor a repeated ID.
func TestDishonestMemberMisleadsNoReader(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "TwoOfferExpiredMessagesToAnEmptyLog", Spec: Spec{Relays: 9}, Run: func(_ *Network, nodes Group) {
			nodes[1].Broadcast(single)
			for _, member := range replaceWithScripts(nodes[7:]) {
				offerSteadily(member, nodes[:7], 1, func() *message.Message {
					return member.SignDraft(scripted.GenerateKey(), message.Draft{Hour: getExpiredHour(member), Payload: []byte("expired")})
				})
			}
			nodes[4].Stop()
			nodes[4].EraseDisk()
			nodes[4].Start()
			time.Sleep(15 * second)
		}},
		{Name: "ThreeOfferTheSameOrphansAfterAGap", Spec: Spec{Relays: 10, History: 20 * second}, IsLong: true, Run: func(network *Network, nodes Group) {
			targets := nodes[4:7]
			targets.Stop()
			nodes.Exclude(targets...).WaitForRemoval(nodes[1].Broadcast(single))
			targets.Start()
			targets.ForEach((*Node).WaitForGap)
			for _, member := range replaceWithScripts(nodes[7:]) {
				offerSteadily(member, nodes[:7], 1, func() *message.Message { return member.SignOrphan(sha256.Sum256(fmt.Append(nil, time.Now().Unix()))) })
			}
			for deadline := time.Now().Add(70 * second); time.Now().Before(deadline); {
				targets.WaitForTips(10*second, nodes[1].Broadcast(single))
			}
			targets.ForEach(func(relay *Node) {
				network.Check(relay.CountGaps(client.GapTime) == 1, "%s has a further gap", relay.Name)
			})
		}},
		{Name: "SuccessorIsSignedAsAnOriginalForTenHours", Spec: Spec{Relays: 8}, Run: func(network *Network, nodes Group) {
			member, key := replaceWithScripts(nodes[7:])[0], scripted.GenerateKey()
			var first *message.Message
			offerOnce(member, nodes[1:2], func() *message.Message {
				first = member.SignDraft(key, message.Draft{Hour: member.GetHour() - 9, Payload: []byte("part 1")})
				return first
			})
			for age := range message.Hour(10) {
				offerOnce(member, nodes[1:2], func() *message.Message {
					predecessor := first.Reference()
					return member.SignDraft(key, message.Draft{Predecessor: predecessor, Hour: predecessor.Hour + age, Form: message.FormOriginal, Payload: []byte("part 2")})
				})
			}
			time.Sleep(10 * second)
			nodes[:7].ForEach(func(reader *Node) {
				network.Check(len(reader.ReadMessages()) == 2, "%s has %d messages; expected 2", reader.Name, len(reader.ReadMessages()))
			})
		}},
	})
}

// P5: members that fake a load below the limit make no honest desk busy.
func TestDishonestMemberFakesNoOverload(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "AThirdReportsAFlood", Spec: Spec{Relays: 21}, IsLong: true, Run: func(_ *Network, nodes Group) {
			for _, member := range replaceWithScripts(nodes[14:]) {
				member.Call(func() { member.EditActions = reportSaturation })
			}
			checkNoRationing(2*minute, nodes[:14])
		}},
		{Name: "200OrphansASecond", Spec: Spec{Relays: 10}, IsLong: true, Run: func(_ *Network, nodes Group) {
			member := replaceWithScripts(nodes[9:])[0]
			offerSteadily(member, nodes[1:2], 200, func() *message.Message { return member.SignOrphan(scripted.GenerateKey()) })
			checkNoRationing(90*second, nodes[:9])
			nodes[2].Broadcast(feed)
		}},
		{Name: "30ChosenIDsASecond", Spec: Spec{Relays: 10}, IsLong: true, Run: func(network *Network, nodes Group) {
			member := replaceWithScripts(nodes[9:])[0]
			offerSteadily(member, nodes[1:2], 30, func() *message.Message {
				for {
					if body := member.SignSingle(); body.Fingerprint().High < 1<<62 { // the quarter that leaves shed last
						return body
					}
				}
			})
			time.Sleep(100 * second)
			messageCount := len(nodes[2].ReadMessages())
			network.Check(messageCount > 2500, "%d of the member's 3000 messages have spread", messageCount)
			for range 10 {
				nodes[:9].ForEach(func(sender *Node) { network.CheckNoError(sender.Submit(single).Err) })
				time.Sleep(4 * second)
			}
		}},
	})
}

func reportSaturation(actions *node.Actions) {
	for _, sent := range actions.Packets {
		if reply := sent.Packet.ProbeReply; reply != nil {
			reply.Flood |= wire.ReportSaturated
		}
	}
}

func checkNoRationing(duration time.Duration, desks Group) {
	desks[0].Network.CheckNever(duration, "a desk requires tokens", func() bool {
		return slices.ContainsFunc(desks, func(desk *Node) bool { return isRationing(Group{desk}) })
	})
}

// replaceWithScripts stops nodes, and runs a scripted member with each one's key until the test ends.
func replaceWithScripts(nodes Group) (members []*Member) {
	nodes.Stop()
	for _, replaced := range nodes {
		var running sync.WaitGroup
		ctx, cancel := context.WithCancel(replaced.Network.Context())
		member := &Member{}
		replaced.Network.AllowMessages(func(entry client.Entry) bool { return member.HasSigned(entry.ID) })
		running.Go(func() {
			if err := member.Run(ctx, replaced.Config); err != nil {
				replaced.Network.Errorf("the script of %s has failed: %v", replaced.Name, err)
			}
		})
		replaced.Network.Cleanup(func() { cancel(); running.Wait() })
		members = append(members, member)
	}
	return members
}

// waitForLinks calls action once member has a link to each of targets.
func waitForLinks(member *Member, targets Group, action func(*scripted.Link)) {
	var isDone atomic.Bool
	member.Call(func() {
		member.Repeat(second/10, func() bool {
			links := listLinks(member, targets)
			if len(links) < len(targets) {
				return true
			}
			for _, link := range links {
				action(link)
			}
			isDone.Store(true)
			return false
		})
	})
	targets[0].Network.WaitUntil(setupTimeout, "a scripted member has its links", isDone.Load)
}

func listLinks(member *Member, targets Group) (links []*scripted.Link) {
	for _, target := range targets {
		if link := member.FindLink(roster.Index(target.Index)); link != nil {
			links = append(links, link)
		}
	}
	return links
}

func getExpiredHour(member *Member) message.Hour {
	return member.GetHour() - message.Hour(member.Config.Roster.Parameters.MessageLifetimeHours) - 1
}

// offerOnce offers one message to targets, and gives it a second to spread.
func offerOnce(member *Member, targets Group, sign func() *message.Message) {
	getBody := sync.OnceValue(sign)
	waitForLinks(member, targets, func(link *scripted.Link) { link.Announce(Offer{Body: getBody()}) })
	time.Sleep(second)
}

// offerSteadily offers rate new messages a second to targets. rate is 1 or a multiple of 10.
func offerSteadily(member *Member, targets Group, rate int, sign func() *message.Message) {
	waitForLinks(member, targets, func(*scripted.Link) {})
	member.Call(func() {
		member.Repeat(second/time.Duration(min(rate, 10)), func() bool {
			offers := make([]Offer, max(rate/10, 1))
			for index := range offers {
				offers[index].Body = sign()
			}
			for _, link := range listLinks(member, targets) {
				link.Announce(offers...)
			}
			return true
		})
	})
}

// interceptTip submits tips at sender until one of members gets one as a leaf, at least minLeadTime before its release, and passes that to attack.
// It returns when all honest nodes have delivered the tips.
func interceptTip(sender *Node, members []*Member, minLeadTime time.Duration, attack func(tip *message.Message, releaseAt clock.Local)) {
	var isIntercepted atomic.Bool
	for _, member := range members {
		member.Call(func() {
			member.HandleLeafTip = func(tip *message.Message, releaseAt clock.Local) {
				if releaseAt.Sub(member.Now) >= minLeadTime && !isIntercepted.Swap(true) {
					attack(tip, releaseAt)
				}
			}
		})
	}
	var tips Tips
	network := sender.Network
	network.WaitUntil(3*minute, "a scripted member is a leaf", func() bool {
		tips = append(tips, sender.Store(single))
		return network.Poll(1500*time.Millisecond, isIntercepted.Load)
	})
	network.WaitUntilAccepted(minute, tips...)
	network.Nodes.Filter((*Node).IsRunning).WaitForTips(deliveryTimeout, tips...)
}

// withholder returns the offer of tip for link, whose request is expected at requestAt. It keeps its attack up while isActive holds.
type withholder func(member *Member, link *scripted.Link, tip *message.Message, requestAt clock.Local, isActive func() bool) Offer

const (
	withdrawalDelay = 200 * time.Millisecond
	// minFirstWithdrawalDelay is the least time from the first offer to the first withdrawal or reconnection.
	minFirstWithdrawalDelay = 1300 * time.Millisecond
)

func withholdFiveTips(withhold withholder) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		member, targets := replaceWithScripts(nodes[23:])[0], nodes[2:8]
		for range 5 {
			var hasEnded atomic.Bool
			waitForLinks(member, targets, func(*scripted.Link) {})
			interceptTip(nodes[1], []*Member{member}, 750*time.Millisecond, func(tip *message.Message, releaseAt clock.Local) {
				requestAt := releaseAt.Add(-100 * time.Millisecond)
				middle := member.Now.Add(requestAt.Sub(member.Now) * 6 / 10)
				for _, link := range listLinks(member, targets) {
					// Three valid messages fill the request window, so that the tip is requested just before its release.
					var offers []Offer
					for _, replyAt := range []clock.Local{middle, middle, requestAt} {
						offers = append(offers, Offer{Body: member.SignSingle(), GetReplyTime: func() clock.Local { return replyAt }})
					}
					link.Announce(append(offers, withhold(member, link, tip, requestAt, func() bool { return !hasEnded.Load() }))...)
				}
			})
			hasEnded.Store(true)
			time.Sleep(3 * second) // The penalty of the member's links ends.
		}
		checkWithholding(network, member)
	}
}

func withdrawRepeatedly(member *Member, link *scripted.Link, tip *message.Message, _ clock.Local, _ func() bool) (offer Offer) {
	earliest := member.Now.Add(minFirstWithdrawalDelay)
	return Offer{
		Body:         tip,
		GetReplyTime: func() clock.Local { return max(member.Now.Add(withdrawalDelay), earliest) },
		Withdraw:     func(answer *wire.Frame) { link.AddOffer(answer, offer) },
	}
}

// reconnectRepeatedly replaces link before the shortest request timeout, 600 ms, and offers tip in each new link's first frame.
func reconnectRepeatedly(member *Member, link *scripted.Link, tip *message.Message, requestAt clock.Local, isActive func() bool) Offer {
	offer, editOthers := Offer{Body: tip, GetReplyTime: func() clock.Local { return clock.Never }}, member.EditHello
	member.EditHello = func(next *scripted.Link, frame *wire.Frame) {
		if next.Peer == link.Peer && isActive() {
			next.Salt = link.Salt
			next.AddOffer(frame, offer)
		} else if editOthers != nil {
			editOthers(next, frame)
		}
	}
	member.CallAt(max(requestAt.Add(withdrawalDelay), member.Now.Add(minFirstWithdrawalDelay)), func() {
		member.Repeat(500*time.Millisecond, func() bool {
			member.Dial(link.Peer)
			return isActive()
		})
	})
	return offer
}

func withdrawInTurn(network *Network, nodes Group) {
	members, targets := replaceWithScripts(nodes[36:]), nodes[2:8]
	for range 3 {
		// Each delay is below the request timeout that the earlier ones cause, and the last raises that to its maximum of 5 s.
		for _, delayMs := range []int{450, 450, 600, 900, 1400, 2200, 3400, 4500} {
			delay := time.Duration(delayMs) * time.Millisecond
			for _, member := range members {
				getBody := sync.OnceValue(member.SignSingle)
				waitForLinks(member, targets, func(link *scripted.Link) {
					link.Announce(Offer{Body: getBody(), GetReplyTime: func() clock.Local { return member.Now.Add(delay) }})
				})
			}
			time.Sleep(delay)
		}
		interceptTip(nodes[1], members, 0, func(tip *message.Message, _ clock.Local) {
			for _, target := range targets {
				offerInTurn(members, roster.Index(target.Index), tip, 0)
			}
		})
		time.Sleep(8 * second)
	}
	checkWithholding(network, members[0])
}

func checkWithholding(network *Network, member *Member) {
	network.Logf("the scripted member has withheld %d requested tips", member.WithheldCount.Load())
	network.Check(member.WithheldCount.Load() > 0, "no relay has requested a tip from the scripted member")
}

// offerInTurn lets members[0] offer tip now, and each further member when the previous one withdraws.
func offerInTurn(members []*Member, target roster.Index, tip *message.Message, withdrawAt clock.Local) {
	const holdDuration = 4750 * time.Millisecond
	if len(members) == 0 {
		return
	}
	members[0].Call(func() {
		members[0].FindLink(target).Announce(Offer{
			Body: tip,
			GetReplyTime: func() clock.Local {
				withdrawAt = cmp.Or(withdrawAt, members[0].Now.Add(holdDuration))
				return withdrawAt
			},
			Withdraw: func(*wire.Frame) { offerInTurn(members[1:], target, tip, withdrawAt.Add(holdDuration)) },
		})
	})
}
