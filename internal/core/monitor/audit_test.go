package monitor_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/core/monitor"
	"treecast/internal/core/schedule"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

// fullBatchSize is at least the batch limit of each audited layer.
const fullBatchSize = 200

// population assigns roles by a member's percentile, which is its index modulo 100. The first 20 collude.
type population struct {
	// The first absentColluderCount percentiles are left out, and forward nothing. So do the last offlineCount
	// and brokenCount, and the first victimCount honest ones are left out although they work.
	absentColluderCount, offlineCount, brokenCount, victimCount roster.Index
	// hasClosedPorts: the broken relays report a closed port. losesProbes: no probe leaves the auditor.
	hasClosedPorts, losesProbes bool
	// The honest relays at floodedHop, which is 1 for the audited relay and 2 for its child, have full batches, from which they discard three probes in four.
	floodedHop int
}

func (roles population) buildAbsence(memberCount int) schedule.Absence {
	absence := make(schedule.Absence, memberCount/8)
	for member := range roster.Index(memberCount) {
		if percentile := member % 100; percentile < roles.absentColluderCount || percentile-20 < roles.victimCount || percentile >= 100-roles.offlineCount-roles.brokenCount {
			absence[member/8] |= 1 << (member % 8)
		}
	}
	return absence
}

// reportProbe lets colluders frame: they deny as children, and confirm and drop otherwise.
func (roles population) reportProbe(auditor *monitor.Auditor, probe availability.AuditProbe) {
	hasArrived := !roles.losesProbes
	for index, relay := range probe.Path[probe.Layer-1:] {
		isColluder, isOffline, isFaulty := relay%100 < 20, relay%100 >= 100-roles.offlineCount, relay%100 >= 100-roles.offlineCount-roles.brokenCount
		report := wire.DutyReport{Round: probe.Round, Layer: uint8(probe.Layer + index)}
		if index+1 == roles.floodedHop && !isColluder {
			report.Digests, hasArrived = make([]wire.KeyDigest, fullBatchSize), hasArrived && probe.Seed[0]%4 == 0
		}
		if hasArrived && (!isColluder || index == 0) {
			report.Digests = append(report.Digests, onion.ComputePathDigest(probe.PathOrder, probe.Layer+index))
		}
		if !isOffline {
			auditor.HandleHeartbeat(relay, &wire.Heartbeat{IsPortClosed: isFaulty && roles.hasClosedPorts, Reports: []wire.DutyReport{report}})
		}
		hasArrived = hasArrived && !isFaulty && relay%100 >= roles.absentColluderCount
	}
}

// runAudit returns the level after each of roundCount rounds from firstRound on.
func (roles population) runAudit(auditor *monitor.Auditor, duties *schedule.Schedule, firstRound, roundCount int) (levels []availability.AuditLevel) {
	absence := roles.buildAbsence(duties.Roster().MemberCount())
	for round := firstRound; round < firstRound+roundCount; round++ {
		for _, order := range auditor.DrawProbes(duties, uint64(round), absence) {
			roles.reportProbe(auditor, order)
		}
		auditor.Output.Take()
		levels = append(levels, auditor.GetLevel(absence))
	}
	return levels
}

func newAuditor() *monitor.Auditor {
	return &monitor.Auditor{Self: 55, Random: rand.NewChaCha8([32]byte{}), Output: &wire.Output{}}
}

func newLargeSchedule(t *testing.T, memberCount int) *schedule.Schedule {
	return newMixedSchedule(t, memberCount, 0, 0)
}

// newMixedSchedule has outbound relays from firstPercentile to before endPercentile.
func newMixedSchedule(t *testing.T, memberCount, firstPercentile, endPercentile int) *schedule.Schedule {
	return schedule.New(rostertest.NewNetwork(t, memberCount, func(_ *roster.Parameters, members []roster.Member) {
		for block := range slices.Chunk(members, 100) {
			rostertest.MakeOutbound(block[firstPercentile:endPercentile])
		}
	}).Roster)
}

func TestAuditLevelStaysBelowTheShareOfAbsentColluders(t *testing.T) {
	t.Parallel()
	const roundCount, settledRound = 3000, 50
	for network, duties := range map[string]*schedule.Schedule{
		"1,000 members": newLargeSchedule(t, 1000), "4,000 members": newLargeSchedule(t, 4000),
		"honest outbound relays": newMixedSchedule(t, 1000, 25, 65), "outbound colluders": newMixedSchedule(t, 1000, 0, 40),
	} {
		for name, test := range map[string]struct {
			population
			minLevel availability.AuditLevel
		}{
			"all colluders drop":           {population{absentColluderCount: 20, offlineCount: 10}, 2},
			"half of them drop":            {population{absentColluderCount: 10, offlineCount: 10}, 0},
			"only honest relays":           {population{victimCount: 20, offlineCount: 15}, 0},
			"droppers hide honest relays":  {population{absentColluderCount: 7, victimCount: 13, offlineCount: 15}, 0},
			"fewer droppers hide them":     {population{absentColluderCount: 2, victimCount: 18, offlineCount: 15}, 0},
			"many relays are offline":      {population{offlineCount: 35}, 0},
			"faulty relays are online":     {population{brokenCount: 15, victimCount: 5}, 0},
			"victims are flooded":          {population{victimCount: 25, offlineCount: 15, floodedHop: 1}, 0},
			"children are flooded":         {population{victimCount: 25, offlineCount: 15, floodedHop: 2}, 0},
			"many ports are closed":        {population{brokenCount: 30, hasClosedPorts: true}, 0},
			"the auditor's cells are lost": {population{victimCount: 25, offlineCount: 10, losesProbes: true}, 0},
		} {
			var countsByLevel [availability.MaxAuditLevel + 1]int
			wrongCount := 0
			for round, level := range test.runAudit(newAuditor(), duties, 1000, roundCount) {
				if countsByLevel[level]++; float64(level)*availability.AuditLevelShare > float64(test.absentColluderCount)/20 || round >= settledRound && level < test.minLevel {
					wrongCount++
				}
			}
			if t.Logf("%s, %s: the rounds by level are %v", network, name, countsByLevel); wrongCount > roundCount/100 {
				t.Errorf("%s, %s: %d rounds have a wrong level; expected at most 1%%", network, name, wrongCount)
			}
		}
	}
}

func TestAuditDoesNotCoverColludersThatHaveReturned(t *testing.T) {
	duties, droppers, victims := newLargeSchedule(t, 1000), population{absentColluderCount: 20, offlineCount: 10}, population{victimCount: 20, offlineCount: 10}
	for _, isMissed := range []bool{false, true} {
		auditor := newAuditor()
		if levels := droppers.runAudit(auditor, duties, 1000, 100); levels[1] != 0 || levels[99] != availability.MaxAuditLevel || auditor.GetLevel(victims.buildAbsence(1000)) != 0 {
			t.Fatalf("the levels are %v; expected 0 before the first reports, then the highest, and 0 for other relays", levels)
		}
		if !isMissed {
			victims.runAudit(auditor, duties, 1100, 20)
		}
		if level := droppers.runAudit(auditor, duties, 1120, 1)[0]; level != 0 {
			t.Errorf("the level is %d after 20 rounds with colluders in the pools, which the auditor has missed: %t; expected 0", level, isMissed)
		}
	}
}

func TestMonitorCannotKeepAnOldAuditByRestartingTheLaterOnes(t *testing.T) {
	duties, auditor := newLargeSchedule(t, 1000), newAuditor()
	if level := (population{brokenCount: 30}).runAudit(auditor, duties, 1000, 70)[69]; level == 0 {
		t.Fatal("the level is 0 while 30% of the relays drop; expected a higher one")
	}
	// Those relays work again, and the monitor leaves out more of them in one round of 30.
	absence, widened := population{brokenCount: 30}.buildAbsence(1000), population{brokenCount: 40}.buildAbsence(1000)
	for round := uint64(1070); round < 1370; round++ {
		active := absence
		if round%30 == 0 {
			active = widened
		}
		for _, order := range auditor.DrawProbes(duties, round, active) {
			population{}.reportProbe(auditor, order)
		}
	}
	if level := auditor.GetLevel(absence); level != 0 {
		t.Errorf("the level is %d after the absent relays have worked for 300 rounds; expected 0", level)
	}
}

func TestColludersOfOnePoolCannotStandForAll(t *testing.T) {
	duties := newLargeSchedule(t, 4000)
	const firstRound = 4 * schedule.EpochRoundCount
	for layer := 2; layer <= 4; layer++ {
		absence, auditor := population{victimCount: 15, offlineCount: 10}.buildAbsence(4000), newAuditor()
		for offset := range duties.GetPoolSize(layer) {
			if relay := duties.GetPoolMember(firstRound, layer, offset); relay%100 < 20 {
				absence[relay/8] |= 1 << (relay % 8)
			}
		}
		for round := range uint64(schedule.EpochRoundCount) {
			for _, probe := range auditor.DrawProbes(duties, firstRound+round, absence) {
				population{absentColluderCount: 20, offlineCount: 10}.reportProbe(auditor, probe)
			}
			auditor.Output.Take()
		}
		if level, share := auditor.GetLevel(absence), float64(duties.GetPoolSize(layer))/4000; float64(level)*availability.AuditLevelShare > share {
			t.Errorf("the level is %d while the %.2f of the colluders that are in layer %d are left out", level, share, layer)
		}
	}
}
