package archivehost

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"treecast/internal/core/archive"
	"treecast/internal/format/clock"
	"treecast/internal/format/piece"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// A transfer has these bytes. A credit is a count of chunks, and a size of 0 refuses the request.
//
//	reader  number(8) credit(1) { credit(1) }
//	holder  size(4) piece

var errRefused = errors.New("the holder lacks the piece or is busy")

type download struct {
	cancel context.CancelFunc
	// credits never fills, because each stands for an outstanding chunk.
	credits chan uint8
}

func (host *Host) startDownload(request archive.Request) {
	ctx, cancel := context.WithCancel(host.lifetime)
	open := &download{cancel, make(chan uint8, math.MaxUint8)}
	host.downloads[request.ID] = open
	host.goroutines.Go(func() {
		var encoded []byte
		var fetched *piece.Piece
		if host.config.CallHolder(ctx, request.Holder, func(session net.Conn) (err error) {
			encoded, err = host.receivePiece(ctx, session, request, open.credits)
			return err
		}) == nil {
			fetched, _ = piece.Parse(host.storage.network, host.storage.operator, encoded) // A malformed piece is a failure like any other.
		}
		host.runEvent(func(now clock.Local) { host.archiver.HandlePiece(now, request.ID, fetched) })
	})
}

// receivePiece reads only the chunks for which it has passed on credit, so the announced size allocates nothing.
func (host *Host) receivePiece(ctx context.Context, session net.Conn, request archive.Request, credits <-chan uint8) (encoded []byte, err error) {
	unsent, outstandingCount := binary.BigEndian.AppendUint64(nil, uint64(request.Number)), 0
	var size uint32
	for len(encoded) == 0 || len(encoded) < int(size) {
		for outstandingCount == 0 || len(credits) > 0 {
			select {
			case count := <-credits:
				unsent, outstandingCount = append(unsent, count), outstandingCount+int(count)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		if len(unsent) > 0 {
			if _, err := session.Write(unsent); err != nil {
				return nil, err
			}
		}
		if unsent = nil; size == 0 && (binary.Read(session, binary.BigEndian, &size) != nil || size == 0 || size > piece.MaxSize) {
			return nil, errRefused
		}
		start := len(encoded)
		end := min(start+piece.ChunkSize, int(size))
		encoded = slices.Grow(encoded, max(end, min(int(size), piece.UsualMaxSize))-start)[:end]
		if _, err := io.ReadFull(session, encoded[start:]); err != nil {
			return nil, err
		}
		outstandingCount--
		host.runEvent(func(now clock.Local) { host.archiver.HandleChunk(now, request.ID, int(size)) })
	}
	return encoded, nil
}

// ServeReader is the handler of transport.Transport.SetArchiveHandler.
func (host *Host) ServeReader(reader roster.Index, session net.Conn) {
	var request struct {
		Number piece.Number
		Credit uint8
	}
	_ = session.SetDeadline(time.Now().Add(archive.CreditTimeout))
	if binary.Read(session, binary.BigEndian, &request) != nil {
		return
	}
	var record archive.Record
	var isStarted bool
	var encoded []byte
	host.runEvent(func(clock.Local) { record, isStarted = host.archiver.StartUpload(reader, request.Number) })
	if isStarted {
		defer host.runEvent(func(clock.Local) { host.archiver.EndUpload(reader) })
		var err error
		if encoded, err = host.storage.readEncoded(record); encoded == nil && err == nil {
			host.runEvent(func(clock.Local) { host.archiver.HandleDamage(record) })
		}
	}
	header := binary.BigEndian.AppendUint32(nil, uint32(len(encoded)))
	if len(encoded) == 0 {
		_, _ = session.Write(header) // The connection ends anyway.
	}
	for chunk := range slices.Chunk(encoded, piece.ChunkSize) {
		_ = session.SetDeadline(time.Now().Add(archive.CreditTimeout))
		if request.Credit == 0 && binary.Read(session, binary.BigEndian, &request.Credit) != nil || request.Credit == 0 {
			return
		}
		if !host.waitForUplink() {
			return
		}
		if _, err := session.Write(append(header, chunk...)); err != nil {
			return
		}
		header, request.Credit = nil, request.Credit-1
	}
}

// waitForUplink reports whether a chunk may leave. It gives up after the reader has, or once the Host has stopped.
func (host *Host) waitForUplink() bool {
	ctx, cancel := context.WithTimeout(host.lifetime, archive.CreditTimeout)
	defer cancel()
	select {
	case host.uploadTurn <- struct{}{}:
		defer func() { <-host.uploadTurn }()
	case <-ctx.Done():
		return false
	}
	for {
		delay := host.config.Source.TakeUpload(host.config.ReadTime(), archive.ChunkCost)
		if delay == 0 || wait.Sleep(ctx, delay) != nil {
			return delay == 0
		}
	}
}
