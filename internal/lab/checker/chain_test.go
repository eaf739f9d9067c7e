package checker

import (
	"strings"
	"testing"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

// appendCheckpoint records the next checkpoint of epoch 1, after edit has changed a header that continues the chain.
func (f *fixture) appendCheckpoint(edit func(*chain.Header), listings ...chain.Listing) {
	if len(f.chain.epochs) == 0 {
		f.RecordEpoch(0, &chain.Epoch{Terms: []chain.Term{{ID: 1}}})
	}
	header := chain.Header{Epoch: 1}
	if count := len(f.chain.checkpoints); count > 0 {
		header = f.chain.checkpoints[count-1].Header
	}
	header.Height += 2 // The hash of a checkpoint is compared only at the next height.
	header.Listed = chain.Range{First: header.Listed.End, End: header.Listed.End + chain.Position(len(listings))}
	if edit != nil {
		edit(&header)
	}
	f.chain.checkpoints = append(f.chain.checkpoints, signedCheckpoint{&chain.Checkpoint{Header: header, Listings: listings}, 5 * second})
}

func (f *fixture) newListing(number int, predecessorDistance chain.Position) chain.Listing {
	return chain.Listing{ID: f.receipts[number].ID, PredecessorDistance: predecessorDistance}
}

// No broken node of the package defect triggers these rules.
func TestEachRuleOfTheChain(t *testing.T) {
	reportListed := func(f *fixture, floor chain.Position) {
		f.store(oneShot, outbox.StateFailed)
		f.broadcasts[oneShot].isReportedListed = true
		f.appendCheckpoint(func(header *chain.Header) { header.ReplicatedEnd, header.Floor = 1, floor }, f.newListing(oneShot, 0))
	}
	// The checkpoint has the time 5.4 s, so a single tip may be accepted at 7 s, and a channel's second one at 7.4 s.
	acceptAt := func(number int, at time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.accept(number)
			f.broadcasts[number].acceptedAt, f.broadcasts[number].outcomeNetworkTime = 5500*time.Millisecond, clock.Network(at)
			f.appendCheckpoint(func(header *chain.Header) {
				header.ReplicatedEnd, header.Time = 3, clock.Network(5400*time.Millisecond)
			},
				f.newListing(0, 0), f.newListing(1, 1), f.newListing(oneShot, 0))
		}
	}
	for _, test := range []recordCase{
		{"single tip at its moment", "", acceptAt(oneShot, 7*second)},
		{"single tip before its moment", "I10", acceptAt(oneShot, 6850*time.Millisecond)},
		{"channel at its moment", "", acceptAt(1, 7400*time.Millisecond)},
		{"channel at a single tip's moment", "I10", acceptAt(1, 7*second)},
		{"channel in order", "", func(f *fixture) { f.appendCheckpoint(nil, f.newListing(0, 0), f.newListing(1, 1), f.newListing(2, 1)) }},
		{"time falls", "I1 checkpoints whose", func(f *fixture) {
			f.appendCheckpoint(func(header *chain.Header) { header.Time = 2 })
			f.appendCheckpoint(func(header *chain.Header) { header.Time = 1 })
		}},
		{"floor falls", "I1 checkpoints whose", func(f *fixture) {
			f.appendCheckpoint(func(header *chain.Header) { header.Floor = 1 })
			f.appendCheckpoint(func(header *chain.Header) { header.Floor = 0 })
		}},
		{"two successors", "I3 messages or sequences", func(f *fixture) {
			f.appendCheckpoint(nil, f.newListing(0, 0), f.newListing(1, 1), chain.Listing{ID: message.ID{9}, PredecessorDistance: 2})
		}},
		{"skipped predecessor", "I3 listings that do not follow", func(f *fixture) { f.appendCheckpoint(nil, f.newListing(0, 0), f.newListing(2, 1)) }},
		{"reported as listed below the floor", "", func(f *fixture) { reportListed(f, 1) }},
		{"reported as listed above the floor", "I8 broadcasts reported as listed", func(f *fixture) { reportListed(f, 0) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, report := newFixture(t), Report{}
			for number := range 3 {
				f.store(number, outbox.StatePending)
			}
			test.record(f)
			f.checkHeaders(&report)
			f.checkOutcomes(&report, f.checkListings(&report).placements)
			violations := report.Violations
			if len(violations) != min(len(test.expected), 1) || len(violations) == 1 && !strings.HasPrefix(violations[0].Promise+" "+violations[0].Message, test.expected) {
				t.Errorf("violations are %q; expected %q", violations, test.expected)
			}
		})
	}
}

func TestSkipReplacesADeliveryOnlyOnceAndInTime(t *testing.T) {
	skipAt := func(f *fixture, at time.Duration) {
		f.accept(oneShot)
		f.deliver(0, 999, 8*second, oneShot)
		f.recorders[999].hasBudget = true
		f.recorders[999].RecordSkippedID(at, f.receipts[oneShot].ID)
	}
	checkRecords(t, []recordCase{
		{"skip at the deadline", "", func(f *fixture) { skipAt(f, acceptTime+DeliveryDeadline) }},
		{"later skip", "P1 late deliveries or skips", func(f *fixture) { skipAt(f, acceptTime+DeliveryDeadline+second) }},
		{"delivery after a skip", "P2 broadcasts that one log has both", func(f *fixture) {
			skipAt(f, 20*second)
			f.deliver(999, testPeerCount, 25*second, oneShot)
		}},
	})
}
