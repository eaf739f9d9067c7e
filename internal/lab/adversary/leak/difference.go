package leak

import (
	"maps"
	"slices"

	"treecast/internal/format/roster"
)

// Difference says how one kind of observation differs between two runs. An observation is
// the number and the sum of that kind's values for one peer in one round.
// Cover is built with the same randomness as a message, so without loss or jitter the number and the times of cells
// and probes stay equal. Gossip differs at every peer, because other leaves release the message. Such divergence is
// no leak.
type Difference struct {
	Kind string `json:"kind"`
	// Candidates covers the two senders, and Others the remaining honest peers.
	Candidates DifferenceCounts `json:"candidates"`
	Others     DifferenceCounts `json:"others"`
}

// DifferenceCounts counts observations that exist in either run.
type DifferenceCounts struct {
	ObservedCount int `json:"observed"`
	// NumberChangedCount of them differ in their number, and ValueChangedCount only in their sum.
	NumberChangedCount int `json:"number_changed"`
	ValueChangedCount  int `json:"value_changed"`
}

func (counts *DifferenceCounts) addSeries(first, second series) {
	for _, expected := range first {
		counts.ObservedCount++
		switch actual := second.sumRounds(expected.round, expected.round); {
		case actual.count != expected.count:
			counts.NumberChangedCount++
		case actual.sum != expected.sum:
			counts.ValueChangedCount++
		}
	}
	for _, added := range second {
		if _, exists := first.find(added.round); !exists {
			counts.ObservedCount++
			counts.NumberChangedCount++
		}
	}
}

// getSeries accepts nil for a kind that was never recorded.
func (path *kind) getSeries(peer roster.Index) series {
	if path == nil {
		return nil
	}
	return path.series[peer]
}

// compareTaps returns a Difference for every kind, in alphabetical order.
func compareTaps(first, second *tap, candidates [2]roster.Index) (differences []Difference) {
	firstKinds, secondKinds := first.listKinds(), second.listKinds()
	allKinds := maps.Clone(firstKinds)
	maps.Copy(allKinds, secondKinds)
	for _, name := range slices.Sorted(maps.Keys(allKinds)) {
		difference := Difference{Kind: name}
		for peer := range roster.Index(len(first.plan.Peers)) {
			counts := &difference.Others
			if slices.Contains(candidates[:], peer) {
				counts = &difference.Candidates
			}
			counts.addSeries(firstKinds[name].getSeries(peer), secondKinds[name].getSeries(peer))
		}
		differences = append(differences, difference)
	}
	return differences
}
