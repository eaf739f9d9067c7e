package monitor

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"weak"

	"treecast/internal/core/availability"
	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

func TestEndedProbeIsFreedAlthoughAnOpenOneSharesItsDuty(t *testing.T) {
	const round = 1000
	monitor := New(Config{Availability: &availability.Tracker{}, Roster: rostertest.NewNetwork(t, 1000, nil).Roster, Random: rand.NewChaCha8([32]byte{})}, 0)
	monitor.addProbe(1, &wire.PathOrder{Round: round, Path: []roster.Index{2, 3}})
	ended := weak.Make(&monitor.cohorts[0].probes[0].path[0])
	monitor.addProbe(1, &wire.PathOrder{Round: round, Path: []roster.Index{2, 4}})
	monitor.addProbe(1, &wire.PathOrder{Round: round, Delay: 20, Path: []roster.Index{5, 4}})
	monitor.judgeCohorts(clock.Instant{Network: monitor.schedule.GetRoundStart(round).Add(monitor.schedule.TreeDuration() + 2*time.Second)})
	if runtime.GC(); ended.Value() != nil || len(monitor.cohorts) != 1 {
		t.Errorf("%d cohorts are open, and the ended probe is %v; expected 1 and nil", len(monitor.cohorts), ended.Value())
	}
}
