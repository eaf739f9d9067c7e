package proxy

import (
	"math/rand/v2"
	"slices"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/gossip"
	"treecast/internal/core/probe"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

const (
	// Each probe passes all of proxyCount proxies, and the first reply counts.
	proxyCount = 4
	// silenceTimeout replaces a proxy that has passed no reply for that long. It covers a handshake and a probe at round trips of 700 ms.
	silenceTimeout = 3 * time.Second
	// The oldest proxy is replaced every rotationInterval, or every stalledRotationInterval
	// without a proven majority. Age decides, because a proxy can fake any other merit.
	rotationInterval        = 2 * time.Minute
	stalledRotationInterval = 4 * time.Second
	// ConnectionTimeout closes a proxy connection on which nothing has arrived for that long.
	ConnectionTimeout = 5 * time.Second
)

// proxiedProber is a probe.Prober whose packets pass the proxies.
type proxiedProber struct {
	*probe.Prober
	// proxies are in the order of their selection.
	proxies   []selectedProxy
	rotatedAt clock.Local
}

type selectedProxy struct {
	relay roster.Index
	// heardAt is the time of its selection, or of its latest reply.
	heardAt clock.Local
}

// newProxiedProber starts from the direct prober's time, which its own samples must confirm.
func newProxiedProber(config probe.Config, random *rand.Rand, now clock.Local) *proxiedProber {
	config.Random, config.Clock, config.Output, config.Counters = random, new(*config.Clock), &wire.Output{}, &counter.Set{}
	config.Clock.DiscardSamples()
	return &proxiedProber{Prober: probe.New(config, now), rotatedAt: now}
}

func (prober *proxiedProber) tick(now clock.Local, output *wire.Output) {
	if now < prober.NextTick() {
		return
	}
	prober.replaceProxies(now)
	prober.Tick(now)
	for _, sent := range prober.Output.Take().Packets {
		target := sent.To
		if forwarding := sent.Packet.Probe.Forwarding; forwarding != nil {
			target = forwarding.Target
		}
		for _, proxy := range prober.proxies {
			forwarding := &wire.Forwarding{Prober: prober.Self, Target: target, Proxying: &wire.Proxying{Proxy: proxy.relay, Gateway: sent.To}}
			output.SendPacket(proxy.relay, wire.Packet{Probe: &wire.Probe{Nonce: sent.Packet.Probe.Nonce, Forwarding: forwarding}})
		}
	}
}

// replaceProxies draws from this member's gossip candidates, for which relays reserve their connections.
func (prober *proxiedProber) replaceProxies(now clock.Local) {
	interval := rotationInterval
	if getLevel(prober.Prober) < levelProven {
		interval = stalledRotationInterval
	}
	kept := slices.DeleteFunc(slices.Clone(prober.proxies), func(proxy selectedProxy) bool { return now.Sub(proxy.heardAt) >= silenceTimeout })
	if len(kept) == proxyCount && now.Sub(prober.rotatedAt) >= interval {
		kept, prober.rotatedAt = kept[1:], now
	}
	if len(kept) == proxyCount {
		return
	}
	candidates := gossip.ListCandidates(prober.Roster, prober.Self)
	prober.Random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	// The removed proxies come last, and return only in a network without others.
	isPrevious := func(relay roster.Index) bool { return findProxy(prober.proxies, relay) >= 0 }
	for _, relay := range append(slices.DeleteFunc(slices.Clone(candidates), isPrevious), candidates...) {
		if len(kept) < proxyCount && findProxy(kept, relay) < 0 {
			kept = append(kept, selectedProxy{relay, now})
		}
	}
	prober.proxies = kept
}

func findProxy(proxies []selectedProxy, relay roster.Index) int {
	return slices.IndexFunc(proxies, func(proxy selectedProxy) bool { return proxy.relay == relay })
}

func (prober *proxiedProber) recordReply(now clock.Local, from roster.Index) {
	if index := findProxy(prober.proxies, from); index >= 0 {
		prober.proxies[index].heardAt = now
	}
}
