package roster

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"testing"

	"treecast/internal/format/extension"
)

// SignUnsigned appends the signature to a roster that may be malformed, for FuzzParse.
func (signer Signer) SignUnsigned(unsigned []byte) []byte {
	start, _ := parsePrefix(unsigned, signer.Operator)
	size := min(start.size, len(unsigned))
	signature := signer.Key.Sign(sha256.Sum256(buildSignedPart(unsigned[:size], unsigned[size:])))
	return append(bytes.Clone(unsigned), signature...)
}

func TestParameterFieldHasOneEncodingAndALegacyValue(t *testing.T) {
	var count uint32
	var flag bool
	known := []parameterField{bindParameter(extension.Critical|1, &count, 7), bindParameter(3, &flag, false)}
	if unknown, err := decodeFields(
		known,
		nil,
	); err != nil || unknown != nil || count != 7 ||
		encodeFields(known, nil) != nil {
		t.Fatalf(
			"without fields, count is %d (error: %v); expected the legacy value 7 and an empty encoding",
			count,
			err,
		)
	}
	count, flag = 0, true
	skipped := []extension.Field{{Tag: 2, Value: []byte{9}}}
	encoded := encodeFields(known, skipped)
	count, flag = 1, false
	if unknown, err := decodeFields(
		known,
		encoded,
	); err != nil || !reflect.DeepEqual(unknown, skipped) || count != 0 ||
		!flag {
		t.Errorf("decoded %d, %t and %v (error: %v); expected 0, true and %v", count, flag, unknown, err, skipped)
	}
	for name, field := range map[string]extension.Field{
		"legacy value":    {Tag: extension.Critical | 1, Value: []byte{0, 0, 0, 7}},
		"empty value":     {Tag: extension.Critical | 1},
		"short value":     {Tag: extension.Critical | 1, Value: []byte{1}},
		"long value":      {Tag: extension.Critical | 1, Value: []byte{0, 0, 0, 1, 0}},
		"boolean value 2": {Tag: 3, Value: []byte{2}},
	} {
		if _, err := decodeFields(known, extension.Append(nil, []extension.Field{field})); err == nil {
			t.Errorf("accepted a field with the %s", name)
		}
	}
}
