package fuzz

import (
	"math/rand/v2"

	"treecast/internal/format/message"
	"treecast/internal/lab/scenario"
)

// conditions are the features of a schedule that come from a random stream of their own, so that a further one
// changes only the schedules that have it.
type conditions struct {
	hasDownloadBudgets, hasPublicChannels, hasPermanentTokens bool
	// hasNATReaders: any desks behind NAT do not relay.
	hasNATReaders bool
	// hasOverload: the honest senders offer more than the uplinks can carry.
	hasOverload bool
	// dayCount days follow the other faults, each with an appointment.
	dayCount int
	// closesHours: the network then runs until the chain has closed the hours of the first day.
	closesHours bool
}

func sampleConditions(seed uint64) conditions {
	random := rand.New(rand.NewPCG(seed, 1))
	sampled := conditions{hasDownloadBudgets: random.Float64() < 0.1, hasPublicChannels: random.Float64() < 0.15, hasPermanentTokens: random.Float64() < 0.06}
	switch value := random.Float64(); {
	case seed%injectorSeedInterval == 0: // A flood would last throughout the days, and replace the overload.
	case value < 0.03:
		sampled.hasOverload = true
	case value < 0.1:
		sampled.dayCount, sampled.closesHours = 2+random.IntN(2), value < 0.034
	}
	sampled.hasNATReaders = random.Float64() < 0.4
	return sampled
}

// writeOverload offers up to 1.5 times the rate that one uplink of overloadUplinkMbit can pass on.
func (g *generator) writeOverload() {
	const maxRate = overloadUplinkMbit * 1e6 / 8 / message.MaxPayloadSize
	duration := g.sampleUniform(10, 25)
	g.duration += duration
	g.writeHeader("[[phase]]")
	g.writeKey("duration_s", duration)
	g.writeKey("rate", g.sampleUniform(0.7, 1.5)*maxRate)
	g.writeKey("channel_share", 0.5)
	g.writeKey("channel_length", 3)
	g.writeKey("unlimited", true)
	g.writeKeyWithChance(0.5, "public", true)
}

// writeDays lets the network's time pass dayCount days after the other faults. The nodes are down for most of each day,
// which the simulator skips. Some desks finally lose their disks, and need the whole history.
func (g *generator) writeDays() {
	const (
		dayLoadDuration = 30
		// closingDuration seconds under load have over chain.HourClosingDelay heights.
		closingDuration, closingRate = 3000, 2
	)
	at := max(g.duration, g.faultEnd) + g.sampleUniform(20, 40)
	g.writePause(at - g.duration)
	for range g.dayCount {
		outage := g.sampleUniform(13, 23) * 3600
		g.writeFaultHeader(scenario.FaultRestartAll, at, outage)
		g.writeFaultHeader(scenario.FaultDirectoryReplacement, at+outage+g.sampleUniform(5, dayLoadDuration), 0)
		g.writePause(outage)
		g.writePhase(dayLoadDuration)
		g.writePause(dayLoadDuration)
		at += outage + 2*dayLoadDuration
	}
	if g.closesHours {
		g.writeHeader("[[phase]]")
		g.writeKey("duration_s", closingDuration)
		g.writeKey("rate", closingRate)
		g.writeKey("payload_size", 8)
		at += closingDuration
	}
	g.writeFaultHeader(scenario.FaultCrash, at, g.sampleLogUniform(1, 10))
	g.writeKey("share", g.sampleUniform(0.1, 0.2))
	g.writeKey("disk", string(scenario.DiskEmpty))
	g.writePhase(dayLoadDuration)
}
