package gossip

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/wire"
)

// receiver has a neighbor's offers that this node may still request.
type receiver struct {
	offers        []offer // oldest first
	receivedCount uint64
}

type offer struct {
	wire.Offer
	// want is nil once the offer is settled.
	want       *want
	number     uint64
	receivedAt clock.Local
	// need is the inbox's answer at receivedAt.
	need inbox.Need
}

func (r *receiver) countSettled() uint64 {
	if len(r.offers) > 0 {
		return r.offers[0].number
	}
	return r.receivedCount
}

func (gossip *Gossip) handleOffers(now clock.Local, neighbor *link, offers []wire.Offer) error {
	r := &neighbor.receiver
	if r.receivedCount+uint64(len(offers)) > neighbor.announcer.lastStatus.SettledCount+wire.OfferWindow {
		return errors.New("offers exceed the window")
	}
	if len(offers) > 0 {
		neighbor.routes.offeredAt = now
	}
	for _, received := range offers {
		need := gossip.Inbox.RateOffer(received.Key(), received.HasToken)
		if need == inbox.NeedListed || need == inbox.NeedUnlisted && (!gossip.declineOffer(now, neighbor, received) || gossip.deferOffer(now, neighbor, received, r.receivedCount)) {
			// An offer that the budget allows now can still wait for a minute behind declined ones.
			if need == inbox.NeedUnlisted && gossip.Inbox.Budget.IsLimited() && len(r.offers) > 0 && neighbor.isRegular() {
				gossip.Inbox.DeclineOffer(now, received.Key(), received.HasToken, neighbor.holderBit, gossip.dialer.getQuorum())
			}
			wanted := gossip.getWant(now, received.Short)
			wanted.isPushed = received.IsPushed && (wanted.isPushed || wanted.referenceCount == 0)
			wanted.referenceCount++
			wanted.holderBits |= neighbor.holderBit
			gossip.settleEarlierOffer(r, wanted)
			r.offers = append(r.offers, offer{received, wanted, r.receivedCount, now, need})
		} else if neighbor.holderBit != 0 {
			if entry := gossip.Inbox.FindPooled(received.Short); entry != nil {
				entry.HolderBits |= neighbor.holderBit
			}
		}
		r.receivedCount++
	}
	return nil
}

// settleEarlierOffer lets a repeated offer replace the queued one. After a failure, the links take turns
// for a want more slowly than they repeat its offer, so their queues would grow until their windows close.
func (gossip *Gossip) settleEarlierOffer(r *receiver, wanted *want) {
	if len(wanted.failures) == 0 {
		return
	}
	if index := slices.IndexFunc(r.offers, func(queued offer) bool { return queued.want == wanted }); index >= 0 {
		gossip.releaseWant(wanted)
		r.offers = slices.Delete(r.offers, index, index+1)
	}
}

// pullOffers requests the link's offers, oldest first, until window requests are open.
func (gossip *Gossip) pullOffers(now clock.Local, neighbor *link, window int) {
	r, isIdle, delay := &neighbor.receiver, neighbor.countRequests() == 0, gossip.getRequestDelay(neighbor)
	for index := range r.offers {
		queued := &r.offers[index]
		if !queued.want.isDone && (len(neighbor.puller.requests) >= window || now.Sub(queued.receivedAt) < delay || !gossip.pullOffer(now, neighbor, queued, isIdle)) {
			break
		}
		if queued.want != nil && queued.want.isDone {
			gossip.settleOffer(queued)
		}
	}
	r.offers = slices.DeleteFunc(r.offers, func(queued offer) bool { return queued.want == nil })
}

// pullOffer requests, settles or passes over one offer. It returns false if the later ones must wait behind it.
func (gossip *Gossip) pullOffer(now clock.Local, neighbor *link, queued *offer, isIdle bool) bool {
	if !gossip.mayRequest(now, neighbor, queued.want, isIdle) {
		return true
	}
	need := queued.need
	if now != queued.receivedAt {
		need = gossip.Inbox.RateOffer(queued.Key(), queued.HasToken)
	}
	if need == inbox.NeedUnlisted && gossip.declineOffer(now, neighbor, queued.Offer) {
		if gossip.deferOffer(now, neighbor, queued.Offer, queued.number) {
			return false
		}
		need = inbox.NeedNone
	}
	if need == inbox.NeedUnlisted && (!gossip.hasRoomForOffer(queued.HasToken) || !gossip.takeIntake(now, queued.want)) {
		return false
	}
	if need != inbox.NeedNone {
		gossip.sendRequest(now, neighbor, &neighbor.puller.requestQueue, queued.want, wire.Request{OfferNumber: queued.number})
	}
	gossip.settleOffer(queued)
	return true
}

// hasRoomForOffer counts the open requests too, because a link does not repeat the offer of a body that the inbox has refused.
func (gossip *Gossip) hasRoomForOffer(hasToken bool) bool {
	return gossip.Inbox.HasPoolRoom(hasToken) && !gossip.Inbox.AwaitsBufferRoom(gossip.countRequests(), hasToken)
}

func (gossip *Gossip) countRequests() (count int) {
	for _, neighbor := range gossip.links {
		count += neighbor.countRequests()
	}
	return count
}

func (gossip *Gossip) settleOffer(queued *offer) {
	gossip.releaseWant(queued.want)
	queued.want = nil
}

const (
	// A node takes unlisted messages at intakeFactor times max_broadcast_rate, which is above every flood
	// threshold, so that the directories see a flood. intakeBurst covers the releases of a round, and a stall.
	intakeFactor = 2
	intakeBurst  = 3 * time.Second
	// A message that spreadHolderCount outbound neighbors offer has passed their limits, and is exempt.
	// A node that returns during an outage of the directories thus gets the pools' backlog at full speed.
	spreadHolderCount = 3
)

// intake is a token bucket on the unlisted messages that a node downloads.
type intake struct {
	count     float64
	renewedAt clock.Local
	// isExhausted: an offer has had to wait since renewedAt.
	isExhausted bool
}

func (gossip *Gossip) takeIntake(now clock.Local, wanted *want) bool {
	switch {
	case bits.OnesCount64(wanted.holderBits) >= spreadHolderCount:
	case gossip.intake.count >= 1:
		gossip.intake.count--
	default:
		gossip.intake.isExhausted = true
		gossip.scheduleAnnounce(now + 1)
		return false
	}
	return true
}

// renewIntake lets the links take turns while the bucket is the limit, so that a flooding neighbor gets only its share.
func (gossip *Gossip) renewIntake(now clock.Local) {
	bucket, rate := &gossip.intake, intakeFactor*float64(gossip.Roster.Parameters.MaxBroadcastRate)
	wasExhausted := bucket.isExhausted
	for index := range gossip.stripes {
		s, stripeRate := &gossip.stripes[index], rate/float64(len(gossip.stripes))
		s.allowance = min(s.allowance+stripeRate*now.Sub(bucket.renewedAt).Seconds(), max(stripeRate*intakeBurst.Seconds(), wire.MaxPushCount))
	}
	*bucket = intake{count: min(bucket.count+rate*now.Sub(bucket.renewedAt).Seconds(), max(rate*intakeBurst.Seconds(), wire.MaxRequestCount)), renewedAt: now}
	if wasExhausted {
		gossip.takeTurns(func(neighbor *link) bool { return gossip.pull(now, neighbor, 1) > 0 })
	}
}

// measureBacklog runs once per sweep.
func (gossip *Gossip) measureBacklog(now clock.Local) {
	gossip.lag = gossip.measureLag(now)
	gossip.isSaturated = gossip.Inbox.HasPoolRoom(false) && gossip.countLinks(func(l *link) bool {
		return l.isRegular() && l.getOfferAge(now) > backlogLag && len(l.puller.requests) > 0
	}) >= gossip.dialer.getQuorum()
	gossip.isBehind = gossip.isSaturated || gossip.IsLagging(now) && !gossip.Inbox.Budget.IsLimited()
	gossip.isBacklogged = gossip.isBehind || gossip.Inbox.IsFetchingHistory()
}

// IsLagging reports whether a new listed message has been missing for backlogLag. With a download budget, that says nothing about the links.
func (gossip *Gossip) IsLagging(now clock.Local) bool { return gossip.Inbox.GetLag(now) > backlogLag }

// measureLag returns the median, over the outbound links, of the wait of the oldest offer or request.
func (gossip *Gossip) measureLag(now clock.Local) time.Duration {
	ages := make([]time.Duration, 1, 2*outboundLinkTarget)
	for _, neighbor := range gossip.links {
		if neighbor.isRegular() {
			ages = append(ages, max(neighbor.getOfferAge(now)-gossip.getRequestDelay(neighbor), 0)+neighbor.puller.getRequestAge(now))
		}
	}
	slices.Sort(ages)
	return ages[len(ages)/2]
}

// GetLag returns how far the node is behind most of its outbound neighbors.
func (gossip *Gossip) GetLag() time.Duration { return gossip.lag }

// getOfferAge returns how long the link's oldest offer has waited, or 0.
func (neighbor *link) getOfferAge(now clock.Local) time.Duration {
	if len(neighbor.receiver.offers) == 0 {
		return 0
	}
	return now.Sub(neighbor.receiver.offers[0].receivedAt)
}

// IsSaturated reports whether most outbound neighbors offer messages faster than this node downloads them.
func (gossip *Gossip) IsSaturated() bool { return gossip.isSaturated }

// IsBacklogged reports whether the node lacks messages that the network has had for some seconds.
func (gossip *Gossip) IsBacklogged() bool { return gossip.isBacklogged }
