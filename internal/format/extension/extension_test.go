package extension_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"treecast/internal/format/extension"
)

func TestParseNamesWhatIsMalformed(t *testing.T) {
	for expected, encoded := range map[string][]byte{
		"in its header":    {0, 1, 0},
		"0x0001 is trunc":  {0, 1, 0, 2, 9},
		"0x0001 is repeat": {0, 1, 0, 0, 0, 1, 0, 0},
		"out of order":     {0, 2, 0, 0, 0, 1, 0, 0},
		"the limit":        extension.Append(nil, []extension.Field{{Value: make([]byte, extension.MaxSize)}}),
	} {
		if _, err := extension.Parse(encoded); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse returned %v; expected an error with %q", err, expected)
		}
	}
}

func TestOnlyCriticalFieldsRequireAnUpgrade(t *testing.T) {
	if err := extension.CheckSkippable([]extension.Field{{Tag: extension.Critical - 1}}); err != nil {
		t.Errorf("an optional field gave %v", err)
	}
	err := extension.CheckSkippable([]extension.Field{{Tag: 1}, {Tag: extension.Critical | 1}})
	if !errors.Is(err, extension.ErrUpgradeRequired) {
		t.Errorf("a critical field gave %v; expected ErrUpgradeRequired", err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(extension.Append(nil, []extension.Field{{Tag: 1}, {Tag: extension.Critical, Value: []byte("value")}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if fields, err := extension.Parse(encoded); err == nil && !bytes.Equal(extension.Append(nil, fields), encoded) {
			t.Errorf("%x encodes as %x", encoded, extension.Append(nil, fields))
		}
	})
}
