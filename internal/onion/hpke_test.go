package onion

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"math/rand/v2"
	"testing"

	"treecast/internal/roster/rostertest"
)

func TestHPKECipherInteroperatesWithTheStandardLibrary(t *testing.T) {
	network, random := rostertest.NewNetwork(t, 4, nil), rand.NewChaCha8([32]byte{1})
	private := network.Keys[2].Onion
	own := NewHPKECipher(network.Roster, private)
	reference, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(private[:])
	if err != nil {
		t.Fatal(err)
	}
	for size := range 50 {
		plaintext, associatedData := bytes.Repeat([]byte{byte(size)}, 1+7*size), []byte{byte(size)}
		sealed, err := own.Seal(random, 2, associatedData, plaintext)
		if err != nil {
			t.Fatal(err)
		}
		recipient, err := hpke.NewRecipient(sealed[:encapsulatedKeySize], reference, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(hpkeInfo))
		if err != nil {
			t.Fatal(err)
		}
		if opened, err := recipient.Open(associatedData, sealed[encapsulatedKeySize:]); err != nil || !bytes.Equal(opened, plaintext) {
			t.Fatalf("crypto/hpke opened %x with error %v; expected %x", opened, err, plaintext)
		}

		encapsulatedKey, sender, err := hpke.NewSender(reference.PublicKey(), hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(hpkeInfo))
		if err != nil {
			t.Fatal(err)
		}
		ciphertext, _ := sender.Seal(associatedData, plaintext)
		if opened, err := own.Open(associatedData, append(encapsulatedKey, ciphertext...)); err != nil || !bytes.Equal(opened, plaintext) {
			t.Fatalf("opened %x from crypto/hpke with error %v; expected %x", opened, err, plaintext)
		}
	}
	if _, err := own.Open(nil, make([]byte, HeaderOverhead)); !errors.Is(err, errLowOrderKey) {
		t.Errorf("an encapsulated key of 0 gave error %v; expected errLowOrderKey", err)
	}
}

func BenchmarkHeaderSealAndOpen(b *testing.B) {
	network, random := rostertest.NewNetwork(b, 4, nil), rand.NewChaCha8([32]byte{1})
	cipher, plaintext := NewHPKECipher(network.Roster, network.Keys[2].Onion), make([]byte, 300)
	for b.Loop() {
		sealed, _ := cipher.Seal(random, 2, nil, plaintext)
		if _, err := cipher.Open(nil, sealed); err != nil {
			b.Fatal(err)
		}
	}
}
