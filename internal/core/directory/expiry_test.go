package directory

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/message"
)

const day = 24 * time.Hour

// passTime also closes the hours that have expired by then.
func (f *fixture) passTime(elapsed time.Duration) {
	f.sealAfter(elapsed)
	for range 3 {
		f.sealAfter(time.Millisecond)
	}
}

// listChunk lists chain.IndexChunkLength messages, which start with first.
func (f *fixture) listChunk(first ...*message.Message) {
	bodies := first
	for len(bodies) < chain.IndexChunkLength {
		bodies = append(bodies, f.newChannel().Sign(f.getHour(), "tip"))
	}
	for part := range slices.Chunk(bodies, chain.MaxVerdictCount) {
		f.sealAfter(time.Millisecond, part...)
	}
}

func newExpiringFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	*f.limits = expiryLimits{chain.IndexChunkLength, 1}
	return f
}

func TestIndexStopsGrowingAtASteadyLoad(t *testing.T) {
	t.Parallel()
	f := newExpiringFixture(t)
	for period, expectedCount := range []uint64{1, 2, 3, 3, 3, 3} {
		f.listChunk()
		if f.passTime(40 * day); f.state.header.GetIndexSpan().Count() != expectedCount*chain.IndexChunkLength {
			t.Fatalf("after period %d, the index has %v; expected %d chunks", period, f.state.header.GetIndexSpan(), expectedCount)
		}
	}
	if f.passTime(1000 * day); f.state.header.GetIndexSpan().Count() != chain.IndexChunkLength {
		t.Errorf("the index of an idle network has %v; expected its least length", f.state.header.GetIndexSpan())
	}
}

// The last version that the sender may sign is replayed in every hour around the expiry, and the channel is forked.
func TestNoPermittedVersionIsListedAgainAfterTheExpiry(t *testing.T) {
	t.Parallel()
	f := newExpiringFixture(t)
	// The first version has the latest hour that can be listed, which gives the latest renewal.
	originals, renewed := f.newChannel().SignVersions(f.getHour()+1, f.getHour()+1+chain.RenewalHours, 2)
	channel := f.newChannel()
	first := channel.Sign(f.getHour(), "first")
	fork := *channel
	f.listChunk(originals[0], originals[1], first)
	f.listChunk(channel.Sign(f.getHour(), "second"))
	f.passTime(89 * day)
	for hourCount := 0; f.state.header.IndexStart == 0 || hourCount < 5*24; hourCount++ {
		f.passTime(time.Hour)
		forked := fork
		if listings := f.sealAfter(time.Second, slices.Concat(originals, renewed, []*message.Message{first, forked.Sign(f.getHour(), "fork")})...).Listings; len(listings) > 0 || hourCount > 6*24 {
			t.Fatalf("%d hours after day 89, the index starts at %d, and %v are listed", hourCount, f.state.header.IndexStart, listings)
		}
	}
	f.assertVerdicts([]*message.Message{channel.Sign(f.getHour(), "third")}, []chain.Position{chain.MaxVerdictCount + 1})
}

func TestUndatedRecordsExpireWithTheNextDatedOnes(t *testing.T) {
	t.Parallel()
	f := newExpiringFixture(t)
	for range 6 {
		var bodies []*message.Message
		for range chain.MaxVerdictCount {
			bodies = append(bodies, f.newChannel().Sign(f.getHour(), "tip"))
		}
		f.applyData(encodeBodies(bodies...))
		f.applyData(codec.AppendList([]byte{entryUndatedSeal}, f.signReports(time.Second)))
	}
	f.passTime(100 * day)
	f.listChunk()
	for _, expected := range []chain.Position{0, 3 * chain.IndexChunkLength} {
		if f.passTime(50 * day); f.state.header.IndexStart != expected {
			t.Errorf("the index starts at %d; expected %d", f.state.header.IndexStart, expected)
		}
	}
}

func FuzzParseChunk(f *testing.F) {
	f.Add(appendChunk(nil, IndexChunk{4096, chain.Hash{1}, []chain.IndexRecord{{ID: message.ID{1}}, {ID: message.ID{2}, PredecessorDistance: 300, CheckpointHour: 500_000}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		chunk, isValid := parseChunk(encoded)
		if !isValid {
			return
		}
		canonical := appendChunk(nil, chunk)
		if again, isValid := parseChunk(canonical); !isValid || !bytes.Equal(appendChunk(nil, again), canonical) || len(chunk.Records) > chain.IndexChunkLength {
			t.Errorf("the chunk of %d records changes in a round trip", len(chunk.Records))
		}
	})
}
