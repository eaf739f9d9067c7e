package availability

import (
	"bytes"
	"testing"
)

func TestExcludedCountIsPositiveWith32BitIntegers(t *testing.T) {
	bitmap := Bitmap{encoded: bytes.Repeat([]byte{0xff}, prefixSize)}
	if count := bitmap.ExcludedCount(); count <= 0 {
		t.Errorf("the largest count is read as %d", count)
	}
}
