package wire

import (
	"bytes"
	"reflect"
	"testing"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

func FuzzRosterParts(f *testing.F) {
	f.Add(uint64(2), uint32(512), []byte("certificate"), []byte("records"))
	f.Add(uint64(1<<63), uint32(roster.MaxMemberCount+1), []byte{}, []byte{})
	f.Add(uint64(0), uint32(0), make([]byte, MaxCertificateSize), make([]byte, roster.MaxChunkSize))
	f.Add(uint64(0), uint32(0), []byte{}, make([]byte, roster.MaxChunkSize+1))
	f.Fuzz(func(t *testing.T, serial uint64, index uint32, certificate, records []byte) {
		frame := &Frame{
			Status:        &Status{RosterSerial: serial},
			RosterOffer:   &RosterOffer{Serial: serial, Certificate: append([]byte(nil), certificate...)},
			RosterRequest: &RosterRequest{Serial: serial, BaseSerial: serial / 2, First: roster.Index(index)},
			RosterChunk:   &RosterChunk{serial, roster.Chunk{First: roster.Index(index / 2), End: roster.Index(index), Records: append([]byte(nil), records...)}},
		}
		encoded := AppendFrame(nil, frame)
		parsed, err := ParseFrame(keys.NetworkID{}, encoded)
		isValid := index <= roster.MaxMemberCount && len(certificate) <= MaxCertificateSize && len(records) <= roster.MaxChunkSize
		if (err == nil) != isValid || isValid && (!reflect.DeepEqual(parsed, frame) || !bytes.Equal(AppendFrame(nil, parsed), encoded)) {
			t.Errorf("got %v; expected a round trip exactly if the parts are within their limits", err)
		}
	})
}
