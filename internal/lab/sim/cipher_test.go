package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"treecast/internal/format/onion"
	"treecast/internal/lab/scenario"
)

// Both suites must pass the same checks, or large runs would test another protocol.
func TestCipherSuitesAcceptAndRejectAlike(t *testing.T) {
	for _, suite := range []scenario.CipherSuite{scenario.CipherSuiteReal, scenario.CipherSuiteFast} {
		t.Run(string(suite), func(t *testing.T) {
			plan := newNetworkPlan(t, "")
			plan.CipherSuite = suite
			simulation, err := newSimulation(plan, Options{})
			if err != nil {
				t.Fatal(err)
			}
			sender, recipient := simulation.newHeaderCipher(simulation.roster, 0), simulation.newHeaderCipher(simulation.roster, 1)
			random, data, plaintext := rand.NewChaCha8([32]byte{}), []byte("associated data"), bytes.Repeat([]byte("p"), 40)
			sealed, err := sender.Seal(random, 1, data, plaintext)
			if err != nil || len(sealed) != len(plaintext)+onion.HeaderOverhead {
				t.Fatalf("Seal returned %d bytes and error %v", len(sealed), err)
			}
			if opened, err := recipient.Open(data, sealed); err != nil || !bytes.Equal(opened, plaintext) {
				t.Errorf("Open = %q, %v; expected %q", opened, err, plaintext)
			}
			assertRejected := func(subject string, cipher onion.HeaderCipher, data, sealed []byte) {
				if _, err := cipher.Open(data, sealed); err == nil {
					t.Errorf("Open accepted %s", subject)
				}
			}
			assertRejected("another recipient's header", sender, data, sealed)
			assertRejected("other associated data", recipient, data[1:], sealed)
			assertRejected("a truncated header", recipient, data, sealed[:20])
			resealed, _ := sender.Seal(random, 1, data, plaintext)
			for index := range sealed {
				changed := bytes.Clone(sealed)
				changed[index] ^= 1
				assertRejected("a changed header", recipient, data, changed)
				if window := sealed[index:min(index+4, len(sealed))]; len(window) == 4 && bytes.Contains(append(resealed, plaintext...), window) {
					t.Errorf("the bytes at offset %d link the header to its plaintext or to another sealing", index)
				}
			}
		})
	}
}
