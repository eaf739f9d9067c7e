package observation

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"runtime"
	"slices"
	"sync"

	"treecast/internal/format/clock"
	"treecast/internal/format/roster"
)

// streamSpan is the interval that one stream covers, by its colluder's clock.
type streamSpan struct {
	colluder    roster.Index
	from, until clock.Local
}

func (collector *Collector) addSpan(span streamSpan) {
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	collector.spans[span.colluder] = append(collector.spans[span.colluder], span)
}

// HasStream reports whether a merged stream of colluder was written at some time from from to until.
func (collector *Collector) HasStream(colluder roster.Index, from, until clock.Local) bool {
	return slices.ContainsFunc(collector.spans[colluder], func(span streamSpan) bool { return span.from <= until && from <= span.until })
}

// MergeStreams adds the streams of one run, in and below directory, to an empty collector.
func (collector *Collector) MergeStreams(directory fs.FS) error {
	var paths []string
	err := fs.WalkDir(directory, ".", func(name string, _ fs.DirEntry, err error) error {
		if isStream, _ := path.Match(StreamPattern, path.Base(name)); isStream {
			paths = append(paths, name)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return err
	}
	headers, errs := make([]*streamHeader, len(paths)), make([]error, len(paths))
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for first := range workerCount {
		group.Go(func() {
			for index := first; index < len(paths); index += workerCount {
				headers[index], errs[index] = collector.mergeStream(directory, paths[index])
			}
		})
	}
	group.Wait()
	if index := slices.IndexFunc(errs, func(err error) bool { return err != nil }); index >= 0 {
		return fmt.Errorf("%s: %w", paths[index], errs[index])
	}
	return collector.applyHeaders(slices.DeleteFunc(headers, func(header *streamHeader) bool { return header == nil }))
}

// mergeStream ignores a truncated last batch, which a killed process leaves. The
// header is nil if that is the first.
func (collector *Collector) mergeStream(directory fs.FS, name string) (header *streamHeader, err error) {
	content, err := fs.ReadFile(directory, name)
	if err != nil {
		return nil, err
	}
	var span streamSpan
	for decoder := gob.NewDecoder(bytes.NewReader(content)); ; {
		var batch streamBatch
		switch err := decoder.Decode(&batch); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			collector.addSpan(span)
			return header, nil
		case err != nil:
			return nil, err
		case (batch.Header == nil) == (header == nil):
			return nil, errors.New("the first batch, and no other, must have a header")
		case header == nil:
			header, span = batch.Header, streamSpan{colluder: batch.Header.Colluder, from: batch.WrittenAt}
		}
		span.until = batch.WrittenAt
		for _, update := range batch.Rounds {
			if err := collector.mergeRound(update); err != nil {
				return nil, err
			}
		}
		for _, update := range batch.Messages {
			if err := collector.mergeMessage(update); err != nil {
				return nil, err
			}
		}
	}
}

func (collector *Collector) hasUnknownPeer(peers ...uint32) bool {
	return slices.ContainsFunc(peers, func(peer uint32) bool { return int64(peer) >= int64(collector.memberCount) })
}

func (collector *Collector) mergeRound(update roundUpdate) error {
	if collector.hasUnknownPeer(update.Present...) {
		return fmt.Errorf("round %d has a peer that the roster does not have", update.Number)
	}
	collector.updateRound(update.Number, func(round *Round) {
		round.Cells, round.Hops = append(round.Cells, update.Cells...), append(round.Hops, update.Hops...)
		round.SlotExtensionMs = max(round.SlotExtensionMs, update.SlotExtensionMs)
		for _, peer := range update.Present {
			round.Present.Add(roster.Index(peer))
		}
	})
	return nil
}

func (collector *Collector) mergeMessage(update messageUpdate) error {
	seen := collector.findMessage(update.Digest)
	if seen == nil && update.ID == "" || len(update.Announcers) != len(update.AnnouncedMs) ||
		collector.hasUnknownPeer(update.Announcers...) || collector.hasUnknownPeer(update.Requesters...) {
		return fmt.Errorf("message %d lacks its ID or a time, or has a peer that the roster does not have", update.Digest)
	}
	if seen == nil {
		seen = &Message{ID: update.ID, Digest: update.Digest, Tag: update.Tag, Sequence: update.Sequence, PayloadSize: update.PayloadSize, IsRenewed: update.IsRenewed}
		seen.setSignedHour(update.Hour)
		seen = collector.storeMessage(seen, collector.memberCount)
	}
	for index, peer := range update.Announcers {
		seen.addAnnouncement(roster.Index(peer), int64(update.AnnouncedMs[index]))
	}
	for _, peer := range update.Requesters {
		seen.addRequester(roster.Index(peer))
	}
	return nil
}

// applyHeaders sets the roster, and checks the merged rounds against it.
func (collector *Collector) applyHeaders(headers []*streamHeader) error {
	index := slices.IndexFunc(headers, func(header *streamHeader) bool { return len(header.Roster) > 0 })
	if index < 0 {
		return errors.New("the observations of the colluder with the lowest index, which hold the roster, are missing")
	}
	first := headers[index]
	members, err := roster.Parse(first.Roster, first.Operator)
	if err != nil {
		return err
	}
	if members.MemberCount() != collector.memberCount || slices.ContainsFunc(headers, func(header *streamHeader) bool {
		return header.Operator != first.Operator || header.ObservedShare != first.ObservedShare
	}) {
		return errors.New("some observations are of another run, or of another observed share")
	}
	isValid := func(layer uint8, from, to roster.Index) bool {
		return layer >= 1 && int(layer) <= members.Parameters.Fanout.LayerCount() && members.Contains(from) && members.Contains(to)
	}
	for _, round := range collector.rounds {
		if slices.ContainsFunc(round.Cells, func(cell Cell) bool { return !isValid(cell.Layer, cell.Parent, cell.Relay) }) ||
			slices.ContainsFunc(round.Hops, func(hop Hop) bool { return !isValid(hop.Layer, hop.Relay, hop.Child) }) {
			return fmt.Errorf("round %d has a layer or a peer that the roster does not have", round.Number)
		}
	}
	collector.addRoster(members)
	collector.observedShare = first.ObservedShare
	return nil
}
