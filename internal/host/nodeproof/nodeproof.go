// Package nodeproof lets a node prove to a local client that it knows the client's token,
// before the client sends that token. While the node is down, any program can bind its port.
package nodeproof

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"treecast/internal/host/bootid"
)

// The header of a request that holds a nonce, and those of its response.
const (
	ChallengeHeader = "Treecast-Challenge"
	ProofHeader     = "Treecast-Proof"
	AddressHeader   = "Treecast-Address"
	OwnerHeader     = "Treecast-Owner"
)

// NewNonce returns the nonce of a client that has connected to dialed. The proof covers the
// nonce, so a listener that forwards it cannot hide that address from the node.
func NewNonce(dialed string) string { return rand.Text() + "@" + dialed }

// ParseDialedAddress returns the address in nonce, or the zero value if it has none.
func ParseDialedAddress(nonce string) netip.AddrPort {
	_, text, _ := strings.Cut(nonce, "@")
	address, _ := netip.ParseAddrPort(text)
	return address
}

// Sign returns the proof of a node that has been listening on its address for uptime.
func Sign(token, nonce string, uptime time.Duration) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write(fmt.Appendf(nil, "treecast node proof %d %s", uptime.Microseconds(), nonce))
	return fmt.Sprintf("%d.%x", uptime.Microseconds(), mac.Sum(nil))
}

// Verify returns the uptime that proof states, and whether Sign made it for token and nonce.
func Verify(token, nonce, proof string) (uptime time.Duration, isValid bool) {
	uptimeText, _, _ := strings.Cut(proof, ".")
	microseconds, _ := strconv.ParseInt(uptimeText, 10, 64) // A malformed value fails the comparison.
	uptime = time.Duration(microseconds) * time.Microsecond
	return uptime, hmac.Equal([]byte(proof), []byte(Sign(token, nonce, uptime)))
}

// SignAddress returns the proof of a node that listens on address.
func SignAddress(token, nonce string, address netip.AddrPort) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write(fmt.Appendf(nil, "treecast node address %s %s", address, nonce))
	return fmt.Sprintf("%s %x", address, mac.Sum(nil))
}

// VerifyAddress returns the address that proof states, or the zero value unless SignAddress made it for token and nonce.
func VerifyAddress(token, nonce, proof string) netip.AddrPort {
	addressText, _, _ := strings.Cut(proof, " ")
	address, err := netip.ParseAddrPort(addressText)
	if err != nil || !hmac.Equal([]byte(proof), []byte(SignAddress(token, nonce, address))) {
		return netip.AddrPort{}
	}
	return address
}

// SignOwner returns the proof of a node that runs as userID. It is valid only on this host, since user IDs are local.
func SignOwner(token, nonce string, userID uint32) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write(fmt.Appendf(nil, "treecast node owner %d %q %s", userID, bootid.GetID(), nonce))
	return fmt.Sprintf("%x", mac.Sum(nil))
}

// VerifyOwner reports whether SignOwner made proof for token, nonce and userID.
func VerifyOwner(token, nonce, proof string, userID uint32) bool {
	return hmac.Equal([]byte(proof), []byte(SignOwner(token, nonce, userID)))
}
