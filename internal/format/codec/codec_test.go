package codec

import (
	"bytes"
	"testing"
)

func FuzzAcceptedInputEncodesBack(f *testing.F) {
	f.Add(AppendList(AppendList(Append(nil, uint16(1)), []uint64{2, 3}), []byte("bytes")))
	f.Add([]byte{0, 1, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var number uint16
		reader := NewReader(encoded, &number)
		items, value := ReadList[uint64](reader), reader.ReadBytes()
		if isEqual := bytes.Equal(AppendList(AppendList(Append(nil, number), items), value), encoded); isEqual != (reader.Finish() == nil) {
			t.Errorf("%x has the error %v, and encodes back: %t", encoded, reader.Finish(), isEqual)
		}
	})
}
