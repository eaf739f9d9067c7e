package api

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"

	"treecast/internal/core/outbox"
)

// namespaceKey separates a named token's channels, idempotency keys and receipts from all others. It
// derives from the token's secret and is never stored, so the node's files do not show whose they are.
type namespaceKey []byte

// paddedNameSize holds a length byte and the longest channel name.
const paddedNameSize = 1 + outbox.MaxChannelNameSize

func deriveNamespaceKey(token string) namespaceKey { return computeMAC([]byte(token), "namespace", "") }

// computeMAC returns 32 bytes. purpose must not contain a space.
func computeMAC(key []byte, purpose, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte("treecast " + purpose + " " + text))
	return mac.Sum(nil)
}

func (key namespaceKey) applyKeyStream(iv, data []byte) {
	block, _ := aes.NewCipher(computeMAC(key, "channel-key", "")) // The key's size is valid.
	cipher.NewCTR(block, iv).XORKeyStream(data, data)
}

// encryptName returns the outbox's name for a channel name of at most outbox.MaxChannelNameSize bytes.
// It is deterministic: the IV is the name's MAC, as in SIV.
func (key namespaceKey) encryptName(name string) string {
	iv, padded := computeMAC(key, "channel-iv", name)[:aes.BlockSize], make([]byte, paddedNameSize)
	padded[0] = byte(copy(padded[1:], name))
	key.applyKeyStream(iv, padded)
	return base64.RawURLEncoding.EncodeToString(append(iv, padded...))
}

// decryptName fails for the channel of another token.
func (key namespaceKey) decryptName(encrypted string) (name string, isOwn bool) {
	decoded, err := base64.RawURLEncoding.DecodeString(encrypted)
	if err != nil || len(decoded) != aes.BlockSize+paddedNameSize {
		return "", false
	}
	padded := decoded[aes.BlockSize:]
	key.applyKeyStream(decoded[:aes.BlockSize], padded)
	name = string(padded[1:][:min(padded[0], outbox.MaxChannelNameSize)])
	return name, key.encryptName(name) == encrypted
}

// isEncryptedName relies on every result of encryptName being longer than a name that a client may use.
func isEncryptedName(name string) bool { return len(name) > outbox.MaxChannelNameSize }
