package api

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"treecast/client"
)

const (
	loginCodeLifetime = 2 * time.Minute
	sessionLifetime   = 7 * 24 * time.Hour
	// maxLoginCount bounds the unexpired login codes and revoked sessions.
	maxLoginCount = 256
)

// accessLevel is what a request has proved, or what a route requires.
type accessLevel int

const (
	accessPublic accessLevel = iota
	accessSession
	accessAPIToken
)

// checkRequestSource refuses what a page of another origin makes a browser send.
// After DNS rebinding that page is same-origin, but its Host is not loopback.
func checkRequestSource(request *http.Request) error {
	hostName := (&url.URL{Host: request.Host}).Hostname()
	if address, _ := netip.ParseAddr(hostName); !address.IsLoopback() && !strings.EqualFold(hostName, "localhost") {
		return newError(client.CodeForbidden, "the Host header is %.100q; expected a loopback IP address or localhost", request.Host)
	}
	origin, site := request.Header.Get("Origin"), request.Header.Get("Sec-Fetch-Site")
	if origin != "" && origin != "http://"+request.Host || site != "" && site != "same-origin" && site != "none" {
		return newError(client.CodeForbidden, "the request comes from another web page; only the node's own page may use the API")
	}
	return nil
}

func getBearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// authenticator lets a browser in without the API token. The holder of that token
// creates a single-use login code, which the page exchanges for a session token.
// A session token is "EXPIRY.NONCE.MAC", so it outlives a restart of the node but
// not a change of the API token.
type authenticator struct {
	tokenDigest [sha256.Size]byte

	mutex  sync.Mutex
	logins map[[sha256.Size]byte]*login // by the digest of the code
}

// login is the state of one code.
type login struct {
	expiry time.Time
	// sessionToken is empty until the code is redeemed.
	sessionToken string
	isRevoked    bool
}

func newAuthenticator(apiToken string) *authenticator {
	return &authenticator{tokenDigest: sha256.Sum256([]byte(apiToken)), logins: map[[sha256.Size]byte]*login{}}
}

// getAccessLevel compares digests, so that timing reveals not even the token's length.
func (auth *authenticator) getAccessLevel(token string) accessLevel {
	if digest := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(digest[:], auth.tokenDigest[:]) == 1 {
		return accessAPIToken
	}
	expiryText, rest, _ := strings.Cut(token, ".")
	nonce, _, _ := strings.Cut(rest, ".")
	expiry, _ := strconv.ParseInt(expiryText, 10, 64) // A malformed value fails the comparison.
	if !hmac.Equal([]byte(token), []byte(auth.signSession(expiry, nonce))) || time.Now().Unix() >= expiry {
		return accessPublic
	}
	auth.mutex.Lock()
	defer auth.mutex.Unlock()
	for _, recorded := range auth.logins {
		if recorded.isRevoked && recorded.sessionToken == token {
			return accessPublic
		}
	}
	return accessSession
}

func (auth *authenticator) signSession(expiry int64, nonce string) string {
	claims := fmt.Sprintf("%d.%s.", expiry, nonce)
	mac := hmac.New(sha256.New, auth.tokenDigest[:])
	mac.Write([]byte("treecast session " + claims))
	return claims + hex.EncodeToString(mac.Sum(nil))
}

func (auth *authenticator) serveLoginCode(writer http.ResponseWriter, _ *http.Request, _ url.Values) error {
	auth.mutex.Lock()
	defer auth.mutex.Unlock()
	maps.DeleteFunc(auth.logins, func(_ [sha256.Size]byte, recorded *login) bool { return time.Now().After(recorded.expiry) })
	if len(auth.logins) >= maxLoginCount {
		return &client.Error{Code: client.CodeBusy, Message: fmt.Sprintf("%d login codes are in use", maxLoginCount), RetryAfter: loginCodeLifetime}
	}
	code, expiry := rand.Text(), time.Now().Add(loginCodeLifetime)
	auth.logins[sha256.Sum256([]byte(code))] = &login{expiry: expiry}
	writeJSON(writer, http.StatusCreated, client.Credential{Token: code, ExpiresAt: expiry.UTC()})
	return nil
}

// serveSession revokes the session of a code that is presented twice: another user
// of the host may have read the code in the browser's arguments and been faster.
func (auth *authenticator) serveSession(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	auth.mutex.Lock()
	defer auth.mutex.Unlock()
	recorded, expiry := auth.logins[sha256.Sum256([]byte(getBearerToken(request)))], time.Now().Add(sessionLifetime)
	switch {
	case recorded == nil || time.Now().After(recorded.expiry):
		return newError(client.CodeUnauthorized, "the link has expired")
	case recorded.sessionToken != "":
		recorded.isRevoked, recorded.expiry = true, expiry
		return newError(client.CodeUnauthorized, "the link was already used; if not by you, change api_token in the node's configuration")
	}
	recorded.sessionToken = auth.signSession(expiry.Unix(), rand.Text())
	writeJSON(writer, http.StatusCreated, client.Credential{Token: recorded.sessionToken, ExpiresAt: expiry.UTC()})
	return nil
}
