package nodeproof

import (
	"net/netip"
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

func FuzzVerifyAddress(f *testing.F) {
	expected := netip.MustParseAddrPort("127.0.0.1:7401")
	valid := SignAddress("token", "nonce", expected)
	for _, proof := range []string{valid, valid[1:], SignAddress("other", "nonce", expected), SignAddress("token", "other", expected), ""} {
		f.Add(proof)
	}
	f.Fuzz(func(t *testing.T, proof string) {
		if address := VerifyAddress("token", "nonce", proof); address.IsValid() != (proof == valid) || address.IsValid() && address != expected {
			t.Errorf("VerifyAddress(%q) = %s", proof, address)
		}
	})
}
