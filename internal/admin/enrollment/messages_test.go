package enrollment

import (
	"bytes"
	"testing"
)

func FuzzUnmarshalMemberKeys(f *testing.F) {
	valid, _ := MemberKeys{}.MarshalText()
	f.Add(valid)
	f.Fuzz(func(t *testing.T, text []byte) {
		var public MemberKeys
		if public.UnmarshalText(text) != nil {
			return
		}
		if encoded, err := public.MarshalText(); err != nil || !bytes.EqualFold(encoded, text) {
			t.Errorf("%q encodes as %q (error: %v)", text, encoded, err)
		}
	})
}
