package wire_test

import (
	"bytes"
	"reflect"
	"testing"

	"treecast/internal/format/wire"
)

func TestBundleRoundTripsAndHoldsOnlyWholeCells(t *testing.T) {
	cells := []wire.Packet{newCell(64), newCell(100), newCell(64)}
	for count := 1; count <= len(cells); count++ {
		encoded := wire.AppendBundle(nil, cells[:count])
		if parsed, err := wire.ParseBundle(nil, encoded); err != nil || !reflect.DeepEqual(parsed, cells[:count]) || len(encoded) > wire.GetBundleSize(cells[:count]) {
			t.Errorf("%d cells took %d bytes, and parsed as %d with the error %v", count, len(encoded), len(parsed), err)
		}
	}
	valid := wire.AppendBundle(nil, cells[:2])
	for name, encoded := range map[string][]byte{
		"empty":      valid[:1],
		"one cell":   valid[:wire.GetBundleSize(cells[:1])],
		"truncated":  valid[:len(valid)-1],
		"extra byte": append(bytes.Clone(valid), 0),
		"probe":      wire.AppendBundle(nil, []wire.Packet{cells[0], probe}),
	} {
		if _, err := wire.ParseBundle(nil, encoded); err == nil {
			t.Errorf("%s: the bundle was accepted", name)
		}
	}
}

func FuzzParseBundle(f *testing.F) {
	f.Add(wire.AppendBundle(nil, []wire.Packet{newCell(64), newCell(100)}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := wire.ParseBundle(nil, encoded); err == nil && !bytes.Equal(wire.AppendBundle(nil, parsed), encoded) {
			t.Error("an accepted bundle has another encoding")
		}
	})
}
