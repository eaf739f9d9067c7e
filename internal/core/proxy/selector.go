// Package proxy lets a desk whose network blocks UDP read. Links carry all that a reader needs except its probes, so a second
// probe.Prober sends those by TCP to a few relays, its proxies, which pass them on as datagrams.
//
// Invariants:
//
//  1. The proxied prober draws its relays and judges their replies as the direct one does. Each reply has the tag
//     of the probed relay, so a proxy can only drop or delay it. One honest proxy prevents both.
//  2. The direct prober never stops, and is selected whenever its evidence is as good. Each has its own estimate of network time.
//  3. Nothing here depends on the outbox.
package proxy

import (
	"math/rand/v2"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/probe"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// UDP counts as failing if a node without a majority gets replies to under minAnsweredShare of the direct
	// probes in a window of testDuration.
	testDuration     = 2 * time.Second
	minAnsweredShare = 1.0 / 3
)

// evidenceLevel orders what a prober can support.
type evidenceLevel uint8

const (
	levelNone evidenceLevel = iota
	// levelProvisional is a time or a majority. Either permits links, on which a node gets a newer roster.
	levelProvisional
	// levelProven is a majority and its proven time.
	levelProven
)

func getLevel(prober *probe.Prober) evidenceLevel {
	switch isSynchronized := prober.Clock.IsSynchronized(); {
	case prober.HasMajority() && isSynchronized && prober.IsTimeProven():
		return levelProven
	case prober.HasMajority() || isSynchronized:
		return levelProvisional
	}
	return levelNone
}

// Selector runs a node's probers, and selects one. The Clock of the direct prober's initial Config always has the selected one's estimate.
type Selector struct {
	Direct *probe.Prober
	random *rand.Rand
	// proxied is nil unless UDP has failed, and has not given a majority since.
	proxied   *proxiedProber
	isProxied bool
	window    testWindow
}

// testWindow holds the direct prober's counters at its start.
type testWindow struct {
	startedAt                clock.Local
	sentCount, answeredCount uint64
	// isProxiedBetter has held throughout. A window restarts when it changes, so that an outage which has just ended does not look like blocked UDP.
	isProxiedBetter bool
}

// NewSelector returns a Selector that has selected direct.
func NewSelector(direct *probe.Prober, random *rand.Rand, now clock.Local) *Selector {
	return &Selector{Direct: direct, random: random, window: testWindow{startedAt: now}}
}

// IsProxied reports whether the proxied prober is selected.
func (selector *Selector) IsProxied() bool { return selector.isProxied }

// GetSelected returns the prober whose evidence the node uses.
func (selector *Selector) GetSelected() *probe.Prober {
	if selector.isProxied {
		return selector.proxied.Prober
	}
	return selector.Direct
}

// ForEach calls visit for each running prober.
func (selector *Selector) ForEach(visit func(*probe.Prober)) {
	if visit(selector.Direct); selector.proxied != nil {
		visit(selector.proxied.Prober)
	}
}

// NextTick returns when Tick is next due.
func (selector *Selector) NextTick() clock.Local {
	if selector.proxied == nil {
		return selector.Direct.NextTick()
	}
	return min(selector.Direct.NextTick(), selector.proxied.NextTick())
}

// Tick runs the probers, and may change the selection. Without mayUseProxies, only the direct one runs.
func (selector *Selector) Tick(now clock.Local, mayUseProxies bool) {
	direct := selector.Direct
	direct.Tick(now)
	isProxiedBetter := selector.proxied != nil && getLevel(selector.proxied.Prober) > getLevel(direct)
	if !mayUseProxies || direct.HasMajority() && (!selector.isProxied || !isProxiedBetter) {
		selector.setProxied(false)
		selector.proxied = nil
		selector.startWindow(now, false)
		return
	}
	switch {
	case selector.isProxied:
		selector.setProxied(getLevel(selector.proxied.Prober) >= getLevel(direct))
		selector.startWindow(now, false)
	case isProxiedBetter != selector.window.isProxiedBetter:
		selector.startWindow(now, isProxiedBetter)
	case now.Sub(selector.window.startedAt) >= testDuration:
		if selector.isUDPFailing() && selector.proxied == nil {
			selector.proxied = newProxiedProber(direct.Config, selector.random, now)
		}
		selector.setProxied(selector.isUDPFailing() && isProxiedBetter)
		selector.startWindow(now, isProxiedBetter)
	}
	if selector.proxied != nil {
		selector.proxied.tick(now, direct.Output)
	}
}

func (selector *Selector) startWindow(now clock.Local, isProxiedBetter bool) {
	counters := selector.Direct.Counters
	selector.window = testWindow{now, counters[counter.ProbeSent], counters[counter.ProbeAnswered], isProxiedBetter}
}

func (selector *Selector) isUDPFailing() bool {
	counters, window := selector.Direct.Counters, selector.window
	return float64(counters[counter.ProbeAnswered]-window.answeredCount) < minAnsweredShare*float64(counters[counter.ProbeSent]-window.sentCount)
}

// setProxied exchanges the storage of the two estimators, so that each prober keeps its estimate.
func (selector *Selector) setProxied(isProxied bool) {
	if isProxied == selector.isProxied {
		return
	}
	direct, proxied := selector.Direct, selector.proxied
	*direct.Clock, *proxied.Clock = *proxied.Clock, *direct.Clock
	direct.Clock, proxied.Clock, selector.isProxied = proxied.Clock, direct.Clock, isProxied
}

// HandleProxiedReply takes a reply with wire.Proxying whose tag is verified.
func (selector *Selector) HandleProxiedReply(now clock.Local, from roster.Index, reply *wire.ProbeReply) {
	if proxied := selector.proxied; proxied != nil && from == reply.Forwarding.Proxying.Proxy {
		proxied.recordReply(now, from)
		proxied.HandleReply(now, reply.Forwarding.Proxying.Gateway, reply)
	}
}
