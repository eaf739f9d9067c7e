package main

import (
	"cmp"

	"treecast/internal/lab/scenario"
)

// behaviorFlags replace keys of the scenario's [adversary] table.
type behaviorFlags struct {
	Behavior            string   `placeholder:"NAME" help:"The colluders' behavior, instead of adversary.behavior."`
	BehaviorDelayMs     *uint16  `placeholder:"MS" help:"Instead of adversary.delay_ms."`
	BehaviorProbability *float64 `placeholder:"P" help:"Instead of adversary.probability."`
	BehaviorCount       *uint16  `placeholder:"N" help:"Instead of adversary.count."`
}

func (flags *behaviorFlags) overrideAdversary(settings *scenario.Adversary) {
	settings.Behavior = cmp.Or(flags.Behavior, settings.Behavior)
	if flags.BehaviorDelayMs != nil {
		settings.Delay = scenario.Milliseconds(*flags.BehaviorDelayMs)
	}
	if flags.BehaviorProbability != nil {
		settings.Probability = *flags.BehaviorProbability
	}
	if flags.BehaviorCount != nil {
		settings.Count = int(*flags.BehaviorCount)
	}
}
