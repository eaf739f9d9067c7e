// Package nodeproof lets a node prove to a local client that it knows the client's token,
// before the client sends that token. While the node is down, any program can bind its port.
package nodeproof

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The header of a request that holds a nonce, and that of its response.
const (
	ChallengeHeader = "Treecast-Challenge"
	ProofHeader     = "Treecast-Proof"
)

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
