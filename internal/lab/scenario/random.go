package scenario

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// newSource returns a generator for one purpose, so that a change to one part of
// a scenario leaves the choices of the other parts as they are.
func (scenario *Scenario) newSource(purpose string, number int) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "scenario %d %s %d", scenario.Seed, purpose, number)))
}

// countShare returns the number of peers that share stands for.
func (scenario *Scenario) countShare(share float64) int {
	return int(math.Round(share * float64(scenario.PeerCount)))
}

func (interval Range) sample(random *rand.Rand) float64 {
	return interval.Min + random.Float64()*(interval.Max-interval.Min)
}

// sampleArrivals returns the times of a Poisson process from start to end.
func sampleArrivals(random *rand.Rand, ratePerSecond float64, start, end time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for at := start.Seconds(); ratePerSecond > 0; {
			at += random.ExpFloat64() / ratePerSecond
			if at >= end.Seconds() || !yield(Seconds(at).Duration()) {
				return
			}
		}
	}
}

func shuffle[T comparable](random *rand.Rand, values []T) {
	random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
}

// zipf holds the cumulative weights of ranks from 0, where rank r has weight
// (r+1)^-exponent. rand.Zipf does not allow exponents of 1 or less.
type zipf []float64

func newZipf(rankCount int, exponent float64) zipf {
	cumulative, total := make(zipf, rankCount), 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	return cumulative
}

func (cumulative zipf) getTotalWeight() float64 { return cumulative[len(cumulative)-1] }

func (cumulative zipf) sampleRank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(cumulative, random.Float64()*cumulative.getTotalWeight())
	return rank
}
