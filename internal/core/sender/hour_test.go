package sender_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/core/sender"
	"treecast/internal/format/csprng"
	"treecast/internal/format/message"
	"treecast/internal/testutil/seedtest"
)

const roundsPerHour = int(time.Hour / time.Second)

func TestShortOutageRarelyLeavesAPassedHour(t *testing.T) {
	const sampleCount, outageRounds = 2000, 60
	f, passedCount := newFixture(t), 0
	for sample := range sampleCount {
		// Every one of these outages crosses the full hour.
		f.round, f.stored = roundsPerHour-1-sample%outageRounds, outbox.Snapshot{}
		f.restart()
		switch hour := f.submit("").Hour(); hour {
		case startHour:
			passedCount++
		case startHour + 1:
		default:
			t.Fatalf("the signed hour is %d; an inbox takes %d or %d", hour, startHour, startHour+1)
		}
	}
	if passedCount > sampleCount/50 {
		t.Errorf("%d of %d messages carry the hour before the outage; expected about 1%%", passedCount, sampleCount)
	}
}

// outages leave the outbox, in round 0, without a Tick or a network until resumeRound.
var outages = map[string]func(f *fixture, resumeRound int){
	"restart": func(f *fixture, resumeRound int) {
		f.round = resumeRound
		f.restart()
	},
	"suspend": func(f *fixture, resumeRound int) {
		f.runUntil(1) // a burst has begun
		f.round = resumeRound
	},
	"no trees": func(f *fixture, resumeRound int) {
		f.SetConditions(sender.Conditions{NoTreeReason: "too distant"})
		f.runUntil(resumeRound)
		f.SetConditions(ready)
	},
	"lost cells": func(f *fixture, resumeRound int) {
		f.SetConditions(sender.Conditions{AreCellsLost: true})
		f.runUntil(resumeRound)
		f.SetConditions(ready)
	},
	"full disk": func(f *fixture, resumeRound int) {
		f.SetConditions(sender.Conditions{IsDiskFailing: true})
		f.runUntil(resumeRound)
		f.SetConditions(ready)
	},
	"unnoticed cut": func(f *fixture, resumeRound int) {
		f.SetConditions(sender.Conditions{LastReplyAt: f.getTime().Local})
		f.runUntil(resumeRound)
		f.SetConditions(ready)
	},
	"partition": func(f *fixture, resumeRound int) {
		f.SetConditions(sender.Conditions{NotReadyReason: "cut off"})
		f.runUntil(resumeRound)
		f.SetConditions(ready)
	},
}

// measureDeferral returns the rounds until the first attempt of each message.
func (f *fixture) measureDeferral(sent ...*message.Message) []int {
	start := f.round
	clear(f.attemptRounds)
	for len(f.attemptRounds) < len(sent) && f.round < start+2*roundsPerHour {
		f.runUntil(f.round + 1)
	}
	var delays []int
	for _, waiting := range sent {
		if len(f.attemptRounds[waiting.ID()]) == 0 {
			f.t.Fatalf("sequence %d got no attempt", waiting.Sequence())
		}
		delays = append(delays, f.attemptRounds[waiting.ID()][0]-start)
	}
	return delays
}

// newLongLivedFixture has enough members for a deferral to hide a sender after an hour.
func newLongLivedFixture(t *testing.T) *fixture {
	f := newSizedFixture(t, 40_000)
	f.Roster.Parameters.MessageLifetimeHours = 24
	f.resetNetwork()
	return f
}

func TestReleaseOfAPassedHourDoesNotShowWhenTheNodeReturned(t *testing.T) {
	const sampleCount, resumeRound = 40, roundsPerHour + 10
	f := newLongLivedFixture(t)
	for name, interrupt := range seedtest.IterateMap(outages) {
		var delays []int
		for sample := range sampleCount {
			f.round, f.Random = 0, csprng.New([32]byte{byte(sample)})
			f.resetNetwork()
			sent := f.submit("")
			interrupt(f, resumeRound)
			delays = append(delays, f.measureDeferral(sent)...)
		}
		// The Kolmogorov-Smirnov distance from the uniform distribution, at a level of 1%.
		slices.Sort(delays)
		for index, delay := range delays {
			if math.Abs(float64(delay)/float64(roundsPerHour)-float64(index)/sampleCount) > 1.63/math.Sqrt(sampleCount) {
				t.Fatalf("%s: the delays are %v s; expected a uniform spread over an hour", name, delays)
			}
		}
	}
}

func TestDeferralLeavesTimeBeforeExpiry(t *testing.T) {
	f := newLongLivedFixture(t)
	f.Roster.Parameters.MessageLifetimeHours = 1
	for sample := range 10 {
		f.round, f.Random = 0, csprng.New([32]byte{byte(sample)})
		f.resetNetwork()
		sent := f.storeFixedMessage()
		outages["restart"](f, roundsPerHour)
		if delay := f.measureDeferral(sent)[0]; delay > 25*60+retryRounds+treeRounds {
			t.Errorf("the broadcast waited for %d rounds; expected at most half of its remaining 50 minutes", delay)
		}
	}
}

// storeFixedMessage returns a pending broadcast of an earlier release, which cannot be renewed.
func (f *fixture) storeFixedMessage() *message.Message {
	fixed := f.signForeignMessage()
	f.stored.Records = []outbox.Record{{Message: fixed, Receipt: outbox.Receipt{ID: fixed.ID(), Tag: fixed.Tag(), Sequence: 1, State: outbox.StatePending}}}
	return fixed
}
