package record

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/lab/checker"
	"treecast/internal/lab/scenario"
)

// Writer appends to the record of one host. It is safe for concurrent use.
type Writer struct {
	// Previous is the state in which the host's earlier processes left the record.
	Previous Resumption

	// syncMutex guards file and compressor. It is taken before mutex.
	syncMutex  sync.Mutex
	file       outputFile
	compressor *gzip.Writer

	mutex sync.Mutex
	// replayer sees every event, so that IsDrained needs no second pass.
	replayer *replayer
	lines    bytes.Buffer
	// bufferNumber counts the buffers that Sync has taken from lines.
	bufferNumber uint64
	batches      map[roster.Index]*batch
	isClosed     bool
	err          error
}

// outputFile is the part of *os.File that a Writer uses.
type outputFile interface {
	io.WriteCloser
	Sync() error
}

// Resumption is what a restarted host needs from its record.
type Resumption struct {
	// Exists is false at the host's first start.
	Exists bool
	// LastAt is the time of the last event.
	LastAt  time.Duration
	Cursors map[roster.Index]string
	// PendingReceipts has the KindReceipt event of each pending submission, by number.
	PendingReceipts map[int]Event
}

// batch collects one peer's deliveries in a KindDeliveries event.
type batch struct {
	event     Event
	lastIndex int
	lastAt    time.Duration
}

// Open reads the host's earlier files in directory and starts the next one.
func Open(directory string, plan *scenario.Plan, header Header, at time.Duration) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	paths, err := listFiles(directory, header.Host.Index)
	if err != nil {
		return nil, err
	}
	writer := &Writer{replayer: newReplayer(plan, checker.New(plan), header, nil), batches: map[roster.Index]*batch{}}
	// Every answer to a submission ends a member, and the other levels clear 640 KiB for each.
	writer.compressor, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed)
	if err := writer.replayer.replayFiles(paths); err != nil {
		return nil, err
	}
	if writer.replayer.usage != nil {
		return nil, fmt.Errorf("%s holds a finished run; a new run needs another directory", directory)
	}
	writer.Previous = writer.replayer.getResumption()
	path := filepath.Join(directory, getFileName(header.Host.Index, len(paths)))
	if writer.file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return nil, err
	}
	writer.Append(Event{Kind: KindHeader, At: at, Header: &header})
	if err := writer.Sync(); err != nil {
		return nil, errors.Join(err, writer.file.Close())
	}
	return writer, nil
}

// HasFiles reports whether directory holds a record of the host.
func HasFiles(directory string, hostIndex int) bool {
	paths, _ := listFiles(directory, hostIndex) // Open reports the error.
	return len(paths) > 0
}

// Append adds an event, which the next Sync writes.
func (writer *Writer) Append(event Event) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	switch {
	case event.Kind == KindHeartbeat || event.Kind == KindEnd:
		for peer := range writer.batches {
			writer.sealBatch(peer)
		}
	case event.Kind == KindBeginLog || event.Cursor != "":
		writer.sealBatch(event.Peer)
	}
	writer.appendLine(event)
	writer.isClosed = writer.isClosed || event.Kind == KindEnd
}

// DefineMessage returns the index under which AppendDelivery takes a message.
func (writer *Writer) DefineMessage(number int, identity Identity) (messageIndex int) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.appendLine(Event{Kind: KindMessage, Number: number, Identity: identity})
	return len(writer.replayer.messages) - 1
}

// AppendDelivery adds the next entry of a peer's log. It is written together with
// its cursor, after the next KindHeartbeat event.
func (writer *Writer) AppendDelivery(peer roster.Index, at time.Duration, messageIndex int, cursor string) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	open := writer.batches[peer]
	if open == nil {
		start := at.Truncate(time.Millisecond)
		open = &batch{event: Event{Kind: KindDeliveries, At: start, Peer: peer}, lastAt: start}
		writer.batches[peer] = open
	}
	deltaMs := max(0, (at - open.lastAt + time.Millisecond - 1).Milliseconds()) // rounded up
	open.event.IndexDeltas = append(open.event.IndexDeltas, messageIndex-open.lastIndex)
	open.event.TimeDeltasMs = append(open.event.TimeDeltasMs, deltaMs)
	open.event.Cursor, open.lastIndex = cursor, messageIndex
	open.lastAt += time.Duration(deltaMs) * time.Millisecond
}

func (writer *Writer) sealBatch(peer roster.Index) {
	if open := writer.batches[peer]; open != nil {
		writer.appendLine(open.event)
		delete(writer.batches, peer)
	}
}

func (writer *Writer) appendLine(event Event) {
	if writer.isClosed || writer.err != nil {
		return
	}
	if writer.err = writer.replayer.applyEvent(event); writer.err == nil {
		writer.err = json.NewEncoder(&writer.lines).Encode(event)
	}
}

// Sync makes the appended events durable. After an error, every later call fails.
// Concurrent calls share one sync, so each waits for at most two, however many are queued.
func (writer *Writer) Sync() error {
	writer.mutex.Lock()
	bufferNumber := writer.bufferNumber
	writer.mutex.Unlock()
	writer.syncMutex.Lock()
	defer writer.syncMutex.Unlock()
	writer.mutex.Lock()
	lines, err := bytes.Buffer{}, writer.err
	if writer.bufferNumber == bufferNumber {
		lines, writer.lines = writer.lines, bytes.Buffer{}
		writer.bufferNumber++
	}
	writer.mutex.Unlock()
	if err == nil && lines.Len() > 0 {
		err = writer.writeMember(lines.Bytes())
	}
	if err == nil {
		return nil
	}
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.err = err
	return fmt.Errorf("write the record: %w", err)
}

func (writer *Writer) writeMember(lines []byte) error {
	var member bytes.Buffer
	writer.compressor.Reset(&member)
	_, _ = writer.compressor.Write(lines) // A bytes.Buffer takes every write.
	_ = writer.compressor.Close()
	if _, err := writer.file.Write(member.Bytes()); err != nil {
		return err
	}
	return writer.file.Sync()
}

// IsDrained is checker.Checker.IsDrained for a record that holds all peers.
func (writer *Writer) IsDrained(now time.Duration) bool {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.replayer.checker.IsDrained(now)
}

// FindDeadline is checker.Checker.FindDeadline for a record that holds all peers.
func (writer *Writer) FindDeadline() time.Duration {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.replayer.checker.FindDeadline()
}

// Close syncs and closes the file. Later events are discarded.
func (writer *Writer) Close() error {
	writer.mutex.Lock()
	writer.isClosed = true
	writer.mutex.Unlock()
	return errors.Join(writer.Sync(), writer.file.Close())
}
