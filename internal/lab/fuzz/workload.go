package fuzz

import "treecast/internal/format/message"

// writeWorkload divides the duration into one to three phases.
func (g *generator) writeWorkload() {
	phaseCount := 1 + g.random.IntN(3)
	for range phaseCount {
		g.writePhase(g.duration / float64(phaseCount))
	}
	if g.hasOverload {
		g.writeOverload()
	}
}

func (g *generator) writePhase(duration float64) {
	g.writeHeader("[[phase]]")
	g.writeKey("duration_s", duration)
	g.writeKey("rate", g.sampleLogUniform(0.3, g.maxRate))
	g.writeKey("payload_size", choose(g, []int{8, 64}, []int{8, message.MaxPayloadSize}))
	g.writeKeyWithChance(0.2, "burst_share", 1)
	g.writeKeyWithChance(0.4, "sender_zipf", g.sampleUniform(0.5, 1.5))
	if g.sampleChance(0.7) {
		g.writeChannels()
	}
}

func (g *generator) writeChannels() {
	length := choose(g, 2, 3, 6, 20)
	g.writeKey("channel_share", g.sampleUniform(0.3, 1))
	g.writeKey("channel_length", length)
	if g.hasPublicChannels {
		g.writeKey("unlimited", true)
		g.writeKeyWithChance(0.7, "public", true)
	} else {
		g.writeKeyWithChance(0.6, "unlimited", true)
	}
	// A channel that spans the workload has predecessors on both sides of a fault.
	g.writeKey("channel_spacing_s", choose(g, 0, 0.3, g.duration/float64(2*length), g.duration/float64(length)))
	g.writeKeyWithChance(0.3, "next_after_accept", true)
}
