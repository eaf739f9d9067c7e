package nodeproof

import (
	"testing"
	"time"
)

func FuzzVerify(f *testing.F) {
	valid := Sign("token", "nonce", time.Second)
	for _, proof := range []string{valid, "9" + valid, Sign("other", "nonce", time.Second), Sign("token", "other", time.Second), ""} {
		f.Add(proof)
	}
	f.Fuzz(func(t *testing.T, proof string) {
		if uptime, isValid := Verify("token", "nonce", proof); isValid != (proof == valid) || isValid && uptime != time.Second {
			t.Errorf("Verify(%q) = %s, %t", proof, uptime, isValid)
		}
	})
}
