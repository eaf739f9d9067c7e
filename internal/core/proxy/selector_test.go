package proxy

import (
	"slices"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/probe"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
	"treecast/internal/testutil/seedtest"
)

const (
	memberCount = 100
	// The members from firstColluder on are 20%.
	firstColluder = 80
	// The desk's own clock is clockError ahead.
	clockError = time.Hour
	stepSize   = 100 * time.Millisecond
	// switchTimeout leaves no chance to the draws while all relays answer.
	switchTimeout = 20 * time.Second
)

// fixture is member 0, and a network whose replies take stepSize.
type fixture struct {
	*Selector
	now           clock.Local
	clock         clock.Estimator
	mayUseProxies bool
	// hasUDP decides the direct probes, and isPassed the others.
	hasUDP   bool
	isPassed func(proxy, target roster.Index) bool
	// colluderError is that of the colluders' replies.
	colluderError time.Duration
	// usedProxies has the receivers of the proxied probes.
	usedProxies map[roster.Index]bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{now: clock.Local(1000 * time.Hour), mayUseProxies: true, usedProxies: map[roster.Index]bool{}}
	f.isPassed = func(_, _ roster.Index) bool { return true }
	f.Selector = NewSelector(probe.New(probe.Config{
		Roster: rostertest.NewNetwork(t, memberCount, nil).Roster, Random: seedtest.NewRandom("direct"), Clock: &f.clock,
		Output: &wire.Output{}, Counters: &counter.Set{}, RecordSurveyReply: func(*wire.ProbeReply) {},
	}, f.now), seedtest.NewRandom("proxied"), f.now)
	return f
}

// runUntil reports whether condition has held after a step within timeout.
func (f *fixture) runUntil(timeout time.Duration, condition func() bool) bool {
	for end := f.now.Add(timeout); f.now < end; {
		f.Tick(f.now, f.mayUseProxies)
		f.now = f.now.Add(stepSize)
		for _, sent := range f.Direct.Output.Take().Packets {
			f.answerProbe(sent.To, sent.Packet.Probe)
		}
		if condition() {
			return true
		}
	}
	return false
}

func (f *fixture) answerProbe(to roster.Index, sent *wire.Probe) {
	target, answeredAt := to, f.now.Add(-stepSize/2-clockError)
	if sent.Forwarding != nil {
		target, f.usedProxies[to] = sent.Forwarding.Target, true
	}
	if target >= firstColluder {
		answeredAt = answeredAt.Add(f.colluderError)
	}
	reply := &wire.ProbeReply{Nonce: sent.Nonce, Forwarding: sent.Forwarding, Time: clock.Instant{Local: answeredAt, Network: clock.Network(answeredAt)}}
	if sent.Forwarding == nil && f.hasUDP {
		f.Direct.HandleReply(f.now, to, reply)
	} else if sent.Forwarding != nil && f.isPassed(to, target) {
		f.HandleProxiedReply(f.now, to, reply)
	}
}

func (f *fixture) isProven() bool { return getLevel(f.GetSelected()) == levelProven }

func (f *fixture) checkTime(t *testing.T) {
	t.Helper()
	if offset := f.clock.GetInstant(f.now).Network.Sub(clock.Network(f.now.Add(-clockError))); offset.Abs() > stepSize || f.GetSelected().Clock != &f.clock {
		t.Fatalf("the node's network time is off by %v, or is not that of the selected prober", offset)
	}
}

func TestSelectionFollowsUDPInBothDirections(t *testing.T) {
	f := newFixture(t)
	for _, f.hasUDP = range []bool{false, true, false, true} {
		isExpected := func() bool { return f.IsProxied() != f.hasUDP && f.isProven() }
		if !f.runUntil(switchTimeout, isExpected) || f.runUntil(5*time.Minute, func() bool { return !isExpected() }) {
			t.Fatalf("with hasUDP %t, the selection is not stable from %v on", f.hasUDP, switchTimeout)
		}
		f.checkTime(t)
	}
	clear(f.usedProxies)
	if f.runUntil(time.Minute, func() bool { return len(f.usedProxies) > 0 }) {
		t.Error("a node with UDP uses a proxy")
	}
}

// The proxied prober is new, so it surveys faster and has its proof first.
func TestEndOfAnOutageDoesNotLookLikeBlockedUDP(t *testing.T) {
	f := newFixture(t)
	f.isPassed = func(_, _ roster.Index) bool { return f.hasUDP }
	for duration := 3 * time.Second; duration < 30*time.Second; duration += 700 * time.Millisecond {
		f.hasUDP = true
		if f.runUntil(time.Minute, f.IsProxied) {
			t.Fatalf("proxies are selected before an outage of %v", duration)
		}
		f.hasUDP = false
		f.runUntil(duration, f.IsProxied)
	}
	if len(f.usedProxies) == 0 {
		t.Error("no outage has started the proxied prober")
	}
}

func TestOneHonestProxySuffices(t *testing.T) {
	f := newFixture(t)
	f.colluderError = 24 * time.Hour
	f.isPassed = func(proxy, target roster.Index) bool {
		return target >= firstColluder || f.proxied.proxies[proxyCount-1].relay == proxy
	}
	if !f.runUntil(2*time.Minute, f.isProven) {
		t.Fatal("no proven time")
	}
	f.checkTime(t)
}

func TestCollusionOfAllProxiesProvesNothingAndEnds(t *testing.T) {
	f := newFixture(t)
	f.colluderError = 24 * time.Hour
	f.isPassed = func(_, target roster.Index) bool { return target >= firstColluder }
	if f.runUntil(10*time.Minute, func() bool { return f.GetSelected().HasMajority() || f.GetSelected().IsTimeProven() }) {
		t.Fatal("the colluders' replies give a majority")
	}
	// These pass enough replies not to be silent.
	colluding := slices.Clone(f.proxied.proxies)
	f.isPassed = func(proxy, target roster.Index) bool {
		return target >= firstColluder || findProxy(colluding, proxy) < 0
	}
	if !f.runUntil(2*time.Minute, f.isProven) {
		t.Fatal("the colluding proxies are not replaced")
	}
	f.checkTime(t)
}

func TestSilentProxiesAreReplaced(t *testing.T) {
	f := newFixture(t)
	f.runUntil(switchTimeout, f.isProven)
	silent := slices.Clone(f.proxied.proxies)
	f.isPassed = func(proxy, _ roster.Index) bool { return findProxy(silent, proxy) < 0 }
	if !f.runUntil(silenceTimeout+time.Second, func() bool {
		return !slices.ContainsFunc(f.proxied.proxies, func(proxy selectedProxy) bool { return findProxy(silent, proxy.relay) >= 0 })
	}) {
		t.Errorf("the proxies are %v; expected none of %v", f.proxied.proxies, silent)
	}
}

func TestNodeThatMayNotUseProxiesReturnsToItsDirectProber(t *testing.T) {
	f := newFixture(t)
	if !f.runUntil(switchTimeout, f.isProven) {
		t.Fatal("no proven time")
	}
	f.mayUseProxies = false
	clear(f.usedProxies)
	if f.runUntil(time.Minute, func() bool { return f.IsProxied() || f.clock.IsSynchronized() || len(f.usedProxies) > 0 }) {
		t.Error("the node uses a proxy, or its evidence")
	}
}
