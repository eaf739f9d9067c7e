package roster

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"slices"
)

const (
	indexSize  = 4
	recordSize = indexSize + memberSize
	// MaxChunkSize bounds Chunk.Records.
	MaxChunkSize = 512 * recordSize
)

// Chunk describes the members from First to before End. It omits the entries that
// equal those of a base roster, which the receiver has.
type Chunk struct {
	First, End Index
	// Records holds index(4) entry for each member that is not omitted, in ascending
	// order. Every relay has rank 0 here, because one revocation shifts all ranks.
	Records []byte
}

// BuildChunk returns the longest chunk that starts at first. If base is nil, it
// omits nothing.
func (roster *Roster) BuildChunk(base *Roster, first Index) Chunk {
	chunk := Chunk{First: first, End: first}
	for ; roster.Contains(chunk.End) && len(chunk.Records) < MaxChunkSize; chunk.End++ {
		entry := roster.getEntry(chunk.End)
		if base == nil || !base.Contains(chunk.End) || !isSameMember(entry, base.getEntry(chunk.End)) {
			chunk.Records = append(binary.BigEndian.AppendUint32(chunk.Records, uint32(chunk.End)), entry[:rankOffset]...)
			chunk.Records = binary.BigEndian.AppendUint32(chunk.Records, getRole(entry))
		}
	}
	runtime.KeepAlive(roster)
	runtime.KeepAlive(base)
	return chunk
}

func isSameMember(a, b []byte) bool {
	return getRole(a) == getRole(b) && bytes.Equal(a[:rankOffset], b[:rankOffset])
}

// getRole returns the rank field of entry, with 0 for every relay.
func getRole(entry []byte) uint32 {
	if rank := getRank(entry); rank >= standbyRank {
		return rank
	}
	return 0
}

// Assembler writes the encoding of a roster from its chunks. The result is
// unverified until Parse has accepted it.
type Assembler struct {
	certificate *Certificate
	base        *Roster
	next        Index
	relays      relayTable
}

// NewAssembler returns an Assembler that takes omitted entries from base.
func NewAssembler(certificate *Certificate, base *Roster) *Assembler {
	return &Assembler{certificate: certificate, base: base, relays: relayTable{firstOutboundRank: certificate.firstOutboundRank}}
}

// IsComplete reports whether the whole encoding has been written.
func (assembler *Assembler) IsComplete() bool {
	return int(assembler.next) == assembler.certificate.memberCount
}

// WriteChunk writes the part of the encoding that the next chunk describes, in
// many small writes.
func (assembler *Assembler) WriteChunk(output io.Writer, chunk Chunk) error {
	defer runtime.KeepAlive(assembler.base)
	certificate, records := assembler.certificate, chunk.Records
	if chunk.First != assembler.next || chunk.End <= chunk.First || int64(chunk.End) > int64(certificate.memberCount) {
		return fmt.Errorf("roster chunk covers members %d to %d; expected %d to at most %d", chunk.First, chunk.End, assembler.next, certificate.memberCount)
	}
	prefix, signature := certificate.splitEncoding()
	if chunk.First == 0 {
		if _, err := output.Write(prefix); err != nil {
			return err
		}
	}
	entry := make([]byte, memberSize)
	for index := chunk.First; index < chunk.End; index++ {
		switch {
		case len(records) >= recordSize && Index(binary.BigEndian.Uint32(records)) == index:
			records = records[indexSize+copy(entry, records[indexSize:]):]
		case assembler.base.Contains(index):
			copy(entry, assembler.base.getEntry(index))
		default:
			return fmt.Errorf("roster chunk omits member %d, which is not in the base roster", index)
		}
		if getRole(entry) == 0 {
			binary.BigEndian.PutUint32(entry[rankOffset:], assembler.relays.addRelay(index, entry))
		}
		if _, err := output.Write(entry); err != nil {
			return err
		}
	}
	if len(records) > 0 {
		return fmt.Errorf("roster chunk has %d bytes of records that are truncated, out of order or out of range", len(records))
	}
	if assembler.next = chunk.End; !assembler.IsComplete() {
		return nil
	}
	_, err := output.Write(slices.Concat(assembler.relays.encode(), signature))
	return err
}
