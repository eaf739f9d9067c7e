package directory

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/fasttoken"
	"treecast/internal/testutil/messagetest"
)

// unsyncedStorage never syncs, so the database keeps all records in memory.
type unsyncedStorage struct {
	Storage
	readErr error
}

func (*unsyncedStorage) WriteIndex(IndexWrite) {}

func (storage *unsyncedStorage) FindPositions(IndexKey) ([]chain.Position, error) {
	return nil, storage.readErr
}

func (storage *unsyncedStorage) ReadIndex(span chain.Range) (IndexChunk, error) {
	return IndexChunk{First: span.First, Records: make([]chain.IndexRecord, span.Count())}, storage.readErr
}

type fixture struct {
	testing.TB
	sequencer
	storage unsyncedStorage
	keys    []ed25519.PrivateKey
	// template is the basis of every directory's next report.
	template     report
	channelCount int
}

func newFixture(t testing.TB, directoryCount int) *fixture {
	f, operator := &fixture{TB: t}, keys.NewOperatorPrivate([keys.Size]byte{1})
	var directories []chain.Directory
	for index := range directoryCount {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize))
		f.keys, directories = append(f.keys, key), append(directories, chain.Directory{Member: roster.Index(index), Key: chain.DirectoryKey(key[ed25519.SeedSize:])})
	}
	epoch, err := chain.SignEpoch(operator, 0, nil, chain.Header{}, chain.IndexInherited, directories)
	if err != nil {
		t.Fatal(err)
	}
	index := &listingIndex{db: &database{storage: &f.storage}}
	f.sequencer = sequencer{network: operator.Public().NetworkID(), epoch: epoch, index: index, limits: new(protocolLimits), state: newState(epoch), isTokenBound: fasttoken.Scheme{}.IsBound}
	f.template = report{Clock: message.Hour(500_000).Start(), Parameters: parameters{HistorySize: 1 << 20, HistoryDuration: time.Hour, LifetimeHours: 24, ThresholdRate: 100}}
	return f
}

func (f *fixture) getHour() message.Hour { return message.GetHour(f.template.Clock) }

func (f *fixture) newChannel() *messagetest.Channel {
	f.channelCount++
	return messagetest.NewChannel(f.network, fmt.Sprint(f.channelCount))
}

func (f *fixture) signReport(signer int, signed report) signedReport {
	result := signedReport{Signer: uint8(signer), Report: signed}
	copy(result.Signature[:], ed25519.Sign(f.keys[signer], result.getSignatureInput(f.network, f.epoch)))
	return result
}

// signReports advances the time, and returns each directory's proof of the latest height.
func (f *fixture) signReports(elapsed time.Duration) (reports []signedReport) {
	f.template.Clock, f.template.AppliedHeight, f.template.ProvenHeight = f.template.Clock.Add(elapsed), f.state.header.Height, f.state.header.Height
	for signer := range f.keys {
		reports = append(reports, f.signReport(signer, f.template))
	}
	return reports
}

func encodeBodies(bodies ...*message.Message) []byte {
	data := []byte{entryBodies}
	for _, body := range bodies {
		data = codec.AppendList(data, body.Bytes())
	}
	return data
}

func (f *fixture) applyData(data []byte) *chain.Checkpoint {
	f.Helper()
	checkpoint, _, err := f.applyEntry(data)
	if checkpoint != nil {
		_, err = chain.ParseCheckpoint(checkpoint.Bytes())
	}
	if err != nil {
		f.Fatal(err)
	}
	return checkpoint
}

func (f *fixture) applySeal(reports ...signedReport) *chain.Checkpoint {
	return f.applyData(codec.AppendList([]byte{entrySeal}, reports))
}

func (f *fixture) sealAfter(elapsed time.Duration, bodies ...*message.Message) *chain.Checkpoint {
	f.applyData(encodeBodies(bodies...))
	return f.applySeal(f.signReports(elapsed)...)
}

// assertVerdicts compares the predecessor distances of the listings, and the reasons of the rejections.
func (f *fixture) assertVerdicts(bodies []*message.Message, expectedDistances []chain.Position, expectedReasons ...chain.Reason) {
	f.Helper()
	checkpoint := f.sealAfter(time.Second, bodies...)
	if !slices.EqualFunc(checkpoint.Listings, expectedDistances, func(listing chain.Listing, distance chain.Position) bool {
		return listing.PredecessorDistance == distance
	}) ||
		!slices.EqualFunc(checkpoint.Rejections, expectedReasons, func(rejection chain.Rejection, reason chain.Reason) bool { return rejection.Reason == reason }) {
		f.Fatalf("the verdicts are %v and %v; expected the distances %v and reasons %v", checkpoint.Listings, checkpoint.Rejections, expectedDistances, expectedReasons)
	}
}

func TestVerdicts(t *testing.T) {
	f := newFixture(t, 1)
	channel := f.newChannel()
	first := channel.SignMany(f.getHour(), 1)
	fork, otherFork := *channel, *channel
	successors := channel.SignMany(f.getHour(), 3)
	f.assertVerdicts([]*message.Message{successors[1], successors[1], successors[0]}, nil, chain.ReasonOrphan, chain.ReasonOrphan)
	f.assertVerdicts(nil, nil)
	f.assertVerdicts([]*message.Message{successors[2], fork.Sign(f.getHour(), "fork"), first[0], f.newChannel().Sign(f.getHour(), "other")},
		[]chain.Position{0, 0, 2, 1, 1}, chain.ReasonSequenceTaken)
	f.assertVerdicts(append(first, successors...), nil)
	f.assertVerdicts([]*message.Message{otherFork.Sign(f.getHour(), "late fork")}, nil, chain.ReasonSequenceTaken)
	f.assertVerdicts([]*message.Message{f.newChannel().Sign(f.getHour()+1, "next"), f.newChannel().Sign(f.getHour()+2, "future")}, []chain.Position{0}, chain.ReasonHour)
	originals, renewed := f.newChannel().SignVersions(f.getHour()-1, f.getHour(), 2)
	f.assertVerdicts([]*message.Message{originals[0], renewed[0], renewed[1]}, []chain.Position{0, 1})
	f.assertVerdicts(originals, nil)
}

func TestRepeatOfAMessageBelowTheFloorIsSetAside(t *testing.T) {
	f := newFixture(t, 1)
	originals, renewed := f.newChannel().SignVersions(f.getHour(), f.getHour()+100, 1)
	f.assertVerdicts(originals, []chain.Position{0})
	f.sealAfter(time.Second)
	f.sealAfter(100 * time.Hour)
	f.sealAfter(time.Second)
	f.assertVerdicts(renewed, nil, chain.ReasonListed)
}

func TestHistoryOfAMessageStartsAtItsReplication(t *testing.T) {
	f := newFixture(t, 1)
	f.sealAfter(time.Second, f.newChannel().Sign(f.getHour(), "tip"))
	f.sealAfter(2 * time.Hour)
	for _, expected := range []chain.Position{0, 1} {
		f.sealAfter(40 * time.Minute)
		if floor := f.sealAfter(time.Second).Floor; floor != expected {
			t.Errorf("the floor is %d; expected %d", floor, expected)
		}
	}
}

func TestOrphansAreBoundedAndExpire(t *testing.T) {
	for age, expectedCount := range map[int]int{chain.OrphanLifetime: 1 + maxOrphanCount, chain.OrphanLifetime + 1: 1} {
		f := newFixture(t, 1)
		feed := f.newChannel().SignMany(f.getHour(), chain.MaxVerdictCount+10)
		if count := len(f.sealAfter(time.Second, feed[1:]...).Rejections); count != chain.MaxVerdictCount {
			t.Errorf("%d orphans have a verdict; expected %d", count, chain.MaxVerdictCount)
		}
		for range age - 1 {
			f.sealAfter(time.Second)
		}
		if count := len(f.sealAfter(time.Second, feed[0]).Listings); count != expectedCount {
			t.Errorf("%d messages are listed after %d heights; expected %d", count, age, expectedCount)
		}
	}
}

// H9: no entry can stop the chain.
func TestInvalidInputsAreIgnored(t *testing.T) {
	f := newFixture(t, 4)
	if f.applySeal(f.signReports(0)[:2]...) != nil {
		t.Fatal("two of four directories have set the parameters")
	}
	stale := f.signReports(time.Second)
	f.sealAfter(time.Second)
	expected := f.sealAfter(time.Second).Header
	forged := f.signReports(time.Hour)
	forged[0].Signature[0]++
	forged[1].Signer, forged[2].Signer = 2, 200
	if header := f.applySeal(append(forged, stale[:2]...)...).Header; header.Time != expected.Time || header.ReplicatedHeight != expected.ReplicatedHeight {
		t.Errorf("forged and stale reports have changed the header to %+v", header)
	}
	feed := f.newChannel().SignMany(message.GetHour(expected.Time), 5)
	damaged := encodeBodies(feed...)
	damaged[len(damaged)-40]++
	for _, data := range [][]byte{nil, {0}, {entrySeal}, {entrySeal, 255, 255, 255, 255}, {entryBodies, 0, 0, 0, 9, 1}, damaged} {
		if f.applyData(data) != nil {
			t.Errorf("the entry %x has made a checkpoint", data)
		}
	}
	f.assertVerdicts(nil, []chain.Position{0, 1, 1, 1})
}

func TestFailedReadChangesNothing(t *testing.T) {
	f, reference := newFixture(t, 1), newFixture(t, 1)
	feed := f.newChannel().SignMany(f.getHour(), 3)
	f.applyData(encodeBodies(feed...))
	seal := codec.AppendList([]byte{entrySeal}, f.signReports(time.Second))
	f.storage.readErr = errors.New("read failed")
	if _, _, err := f.applyEntry(seal); err == nil {
		t.Fatal("expected the storage's error")
	}
	if f.storage.readErr = nil; f.applyData(seal).Hash() != reference.sealAfter(time.Second, feed...).Hash() {
		t.Error("the repeated entry has made another checkpoint")
	}
}

func TestParametersChangeWithAQuorum(t *testing.T) {
	f := newFixture(t, 4)
	f.template.Parameters.HasPreferredMonitor = true
	for updatedCount, expected := range []roster.Index{0, 0, 0, 3} {
		reports := f.signReports(time.Second)
		updated := f.template
		updated.Parameters.PreferredMonitor = 3
		for signer := range updatedCount {
			reports[signer] = f.signReport(signer, updated)
		}
		if monitor := f.applySeal(reports...).Monitor; monitor != expected {
			t.Errorf("with %d updated rosters, the monitor is %d; expected %d", updatedCount, monitor, expected)
		}
	}
}

func TestTwoVotesReplaceTheMonitor(t *testing.T) {
	f := newFixture(t, 4)
	f.template.Parameters.HasPreferredMonitor = true
	for _, step := range []struct {
		voterCount        int
		accused, expected roster.Index
	}{{1, 0, 0}, {2, 0, 1}, {0, 0, 1}, {2, 1, 2}} {
		reports := f.signReports(time.Second)
		accusing := f.template
		accusing.FaultyMonitors = 1 << step.accused
		for voter := range step.voterCount {
			reports[3-voter] = f.signReport(3-voter, accusing)
		}
		if monitor := f.applySeal(reports...).Monitor; monitor != step.expected {
			t.Errorf("after %d votes against %d, the monitor is %d; expected %d", step.voterCount, step.accused, monitor, step.expected)
		}
	}
}

func TestLeaderCannotReplaceAWorkingMonitorByOmittingItsReports(t *testing.T) {
	f := newFixture(t, 4)
	for expected, bitmapSigners := range []uint8{1, 0} {
		f.template.BitmapSigners = bitmapSigners
		for range 5 {
			f.applySeal(f.signReports(time.Second)[1:]...)
		}
		if monitor := f.state.header.Monitor; int(monitor) != expected {
			t.Errorf("with the bitmap signers %04b, the monitor is %d; expected %d", bitmapSigners, monitor, expected)
		}
	}
}

func TestFloorFollowsSizeAndDuration(t *testing.T) {
	f := newFixture(t, 1)
	channel := f.newChannel()
	var size int
	for range 1000 {
		body := channel.Sign(f.getHour(), strings.Repeat("x", 2000))
		size = len(body.Bytes()) + listingOverhead
		f.sealAfter(time.Second, body)
	}
	header := f.state.header
	if keptSize := int(header.ReplicatedEnd-header.Floor) * size; keptSize < 1<<20 || keptSize > 1<<20+1<<20/floorStepCount || header.BarHour != f.getHour()+1 ||
		header.Time.Sub(header.FloorTime) != time.Duration(header.Listed.End-header.Floor)*time.Second || len(f.state.history) > 2*floorStepCount {
		t.Errorf("%d bytes in %d segments lie above the floor of %+v", keptSize, len(f.state.history), header)
	}
	if floor := f.sealAfter(time.Hour - 100*time.Second).Floor; floor > header.Floor+3 {
		t.Errorf("an unreplicated Time has raised the floor to %d", floor)
	}
	if floor := f.sealAfter(time.Second).Floor; floor < 896 || floor > 899 {
		t.Errorf("the floor is %d; expected the last 101 of 1000 messages above it", floor)
	}
}

// H13.
func TestOutageExpiresNothingAndIsNoFlood(t *testing.T) {
	f := newFixture(t, 1)
	f.state.header.FirstOpenHour = f.getHour() - 24
	f.sealAfter(time.Second)
	hour := f.getHour()
	if checkpoint := f.sealAfter(26*time.Hour, f.newChannel().SignMany(hour, 2000)...); len(checkpoint.Listings) != 2000 {
		t.Errorf("%d of 2000 messages are listed", len(checkpoint.Listings))
	}
	if mode := f.sealAfter(minSealInterval, f.newChannel().SignMany(hour, 2000)...).TokenMode; mode != chain.TokensOff {
		t.Errorf("the backlog has caused the token mode %d", mode)
	}
	for range chain.HourClosingDelay - 2 {
		f.sealAfter(time.Millisecond)
	}
	f.assertVerdicts(f.newChannel().SignMany(hour, 1), []chain.Position{0})
	f.assertVerdicts(f.newChannel().SignMany(hour+1, 1), nil, chain.ReasonHour)
	f.assertVerdicts(f.newChannel().SignMany(hour+2, 1), []chain.Position{0})
}

func TestFloodAndSaturationStartTokenMode(t *testing.T) {
	f := newFixture(t, 4)
	f.sealAfter(time.Second)
	if mode := f.sealAfter(time.Second, f.newChannel().SignMany(f.getHour(), 500)[1:]...).TokenMode; mode != chain.TokensAnnounced {
		t.Errorf("a flood of orphans gives the token mode %d", mode)
	}
	f = newFixture(t, 4)
	f.template.IsSaturated = true
	if mode := f.sealAfter(time.Second).TokenMode; mode != chain.TokensEnforced {
		t.Errorf("saturation gives the token mode %d", mode)
	}
}

func TestStepBackOfAllClocksIsNoFloodAndHidesNoFailure(t *testing.T) {
	f := newFixture(t, 4)
	latest := f.sealAfter(time.Hour).Time
	f.sealAfter(-time.Hour)
	for range 10 {
		f.applyData(encodeBodies(f.newChannel().SignMany(f.getHour(), 50)...))
		f.applySeal(f.signReports(time.Second)[1:]...)
	}
	if header := f.state.header; header.Time != latest || header.TokenMode != chain.TokensOff || header.LiveDirectories != 0b1110 || header.Monitor != 1 {
		t.Errorf("the header is %+v", header)
	}
}

func FuzzApplyEntry(f *testing.F) {
	source := newFixture(f, 1)
	f.Add(encodeBodies(source.newChannel().SignMany(source.getHour(), 2)...))
	f.Add(codec.AppendList([]byte{entrySeal}, source.signReports(0)))
	f.Add(codec.Append([]byte{entryRegistryChange}, &chain.RegistryChange{Next: chain.RegistryVersion{ID: [16]byte{1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		target := newFixture(t, 1)
		if target.applyData(data); target.sealAfter(time.Second) == nil {
			t.Error("the entry has stopped the chain")
		}
	})
}

func FuzzParseState(f *testing.F) {
	source := newFixture(f, 1)
	source.sealAfter(time.Second, source.newChannel().Sign(source.getHour(), "listed"))
	checkpoint := source.sealAfter(time.Second, source.newChannel().SignMany(source.getHour(), 2)[1])
	valid := encodeState(source.state, checkpoint.WithSignatures([]chain.Signature{checkpoint.Sign(source.network, 0, source.keys[0])}))
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, _ := parseState(source.network, source.epoch, encoded); (parsed != nil) != bytes.Equal(encoded, valid) {
			t.Errorf("parseState returned %v; expected it to accept exactly the signed state", parsed)
		}
	})
}

func TestBarCoversEveryCheckpointOfAMergedSegment(t *testing.T) {
	f := newFixture(t, 1)
	hour := f.getHour()
	f.sealAfter(time.Second, f.newChannel().Sign(hour, "present"))
	f.sealAfter(time.Second, f.newChannel().Sign(hour-5, "earlier"))
	f.sealAfter(time.Second)
	f.sealAfter(2 * time.Hour)
	if head := f.sealAfter(time.Second); head.Floor != 2 || head.BarHour != hour+1 {
		t.Errorf("Floor is %d and BarHour %d; expected 2 and %d", head.Floor, head.BarHour, hour+1)
	}
}
