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

func TestOwnerProofIsValidOnlyForItsUserAndNonce(t *testing.T) {
	proof := SignOwner("token", "nonce", 1000)
	if !VerifyOwner("token", "nonce", proof, 1000) || VerifyOwner("token", "nonce", proof, 1001) || VerifyOwner("token", "other", proof, 1000) {
		t.Error("VerifyOwner does not accept exactly the signed user ID and nonce")
	}
}
