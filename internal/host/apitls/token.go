package apitls

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"strings"
)

// A named token is "treecast_KEY_SECRET". KEY is the node's public key, so its holder can verify the node but not impersonate it.
const namedTokenLabel = "treecast_"

// GetTokenPrefix returns the public start of every named token of the node that has apiToken.
func GetTokenPrefix(apiToken string) string {
	return namedTokenLabel + hex.EncodeToString(derivePublicKey(apiToken)) + "_"
}

// GenerateNamedToken returns a new token with a prefix from GetTokenPrefix.
func GenerateNamedToken(prefix string) string { return prefix + rand.Text() }

func derivePublicKey(apiToken string) ed25519.PublicKey {
	return deriveKey(apiToken).Public().(ed25519.PublicKey)
}

// ParseNamedToken returns the node's key if token has the form of a named one.
func ParseNamedToken(token string) (_ ed25519.PublicKey, isNamed bool) {
	rest, hasLabel := strings.CutPrefix(token, namedTokenLabel)
	keyText, _, hasSecret := strings.Cut(rest, "_")
	key, err := hex.DecodeString(keyText)
	return key, hasLabel && hasSecret && err == nil && len(key) == ed25519.PublicKeySize
}

// getPinnedKey returns the node's key for a named token or an api_token.
func getPinnedKey(token string) ed25519.PublicKey {
	if key, isNamed := ParseNamedToken(token); isNamed {
		return key
	}
	return derivePublicKey(token)
}

// FormatPin returns the digest of the key of the node that token is for, as curl's --pinnedpubkey takes it.
func FormatPin(token string) string {
	encoded, _ := x509.MarshalPKIXPublicKey(getPinnedKey(token)) // An Ed25519 key cannot fail.
	digest := sha256.Sum256(encoded)
	return "sha256//" + base64.StdEncoding.EncodeToString(digest[:])
}
