package api

import (
	"cmp"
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
	"strings"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/envelope"
)

const (
	loginCodeLifetime = 2 * time.Minute
	sessionLifetime   = 7 * 24 * time.Hour
	// maxLoginCount bounds the login codes that are neither used nor expired.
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
	if origin == opaqueOrigin && request.URL.Path == envelope.Path {
		return nil // The envelope authenticates its sender.
	}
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
// A session token is "EXPIRY.ID.MAC". It is valid while sessions has its ID, and
// until the API token changes.
type authenticator struct {
	tokenDigest [sha256.Size]byte
	sessions    *sessionTable

	mutex sync.Mutex
	// expiryByCodeID holds the unused login codes.
	expiryByCodeID map[string]time.Time
}

func newAuthenticator(apiToken, sessionDirectory string) *authenticator {
	return &authenticator{
		tokenDigest: sha256.Sum256([]byte(apiToken)),
		sessions:    newSessionTable(sessionDirectory), expiryByCodeID: map[string]time.Time{},
	}
}

// computeCodeID returns the ID of a login code, which is also that of its session.
func computeCodeID(code string) string {
	digest := sha256.Sum256([]byte(code))
	return hex.EncodeToString(digest[:16])
}

// getAccessLevel compares digests, so that timing reveals not even the token's length.
func (auth *authenticator) getAccessLevel(token string) (accessLevel, error) {
	if digest := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(digest[:], auth.tokenDigest[:]) == 1 {
		return accessAPIToken, nil
	}
	claimed := parseSession(token)
	if !hmac.Equal([]byte(token), []byte(auth.signSession(claimed))) {
		return accessPublic, nil
	}
	if isValid, err := auth.sessions.isValid(claimed); !isValid {
		return accessPublic, err
	}
	return accessSession, nil
}

// checkAccess returns an error unless the request's token has at least the level required.
func (auth *authenticator) checkAccess(request *http.Request, required accessLevel) error {
	level, err := auth.getAccessLevel(getBearerToken(request))
	if level >= required {
		return nil
	}
	return cmp.Or[error](err, newError(client.CodeUnauthorized, "expected the header \"Authorization: Bearer TOKEN\" with this node's api_token"))
}

func (auth *authenticator) signSession(signed session) string {
	claims := signed.String() + "."
	mac := hmac.New(sha256.New, auth.tokenDigest[:])
	mac.Write([]byte("treecast session " + claims))
	return claims + hex.EncodeToString(mac.Sum(nil))
}

func (auth *authenticator) serveLoginCode(writer http.ResponseWriter, _ *http.Request, _ url.Values) error {
	auth.mutex.Lock()
	defer auth.mutex.Unlock()
	maps.DeleteFunc(auth.expiryByCodeID, func(_ string, expiry time.Time) bool { return time.Now().After(expiry) })
	if len(auth.expiryByCodeID) >= maxLoginCount {
		return &client.Error{Code: client.CodeBusy, Message: fmt.Sprintf("%d login codes are unused", maxLoginCount), RetryAfter: loginCodeLifetime}
	}
	// The conversion to UTC drops the monotonic reading, which stands still while the host is suspended.
	code, expiry := rand.Text(), time.Now().Add(loginCodeLifetime).UTC()
	auth.expiryByCodeID[computeCodeID(code)] = expiry
	writeJSON(writer, http.StatusCreated, client.Credential{Token: code, ExpiresAt: expiry})
	return nil
}

// redeemCode starts the session of an unused login code. write is nil for any other id.
func (auth *authenticator) redeemCode(id string) (created session, write *sessionWrite) {
	auth.mutex.Lock()
	defer auth.mutex.Unlock()
	if !time.Now().Before(auth.expiryByCodeID[id]) {
		return session{}, nil
	}
	delete(auth.expiryByCodeID, id)
	created = session{time.Now().Add(sessionLifetime).Unix(), id}
	return created, auth.sessions.addSession(created)
}

// serveSession revokes the session of a code that is presented twice: another user
// of the host may have read the code in the browser's arguments and been faster.
func (auth *authenticator) serveSession(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	id := computeCodeID(getBearerToken(request))
	if created, write := auth.redeemCode(id); write != nil {
		_ = write.waitForResult() // The session works without its file.
		writeJSON(writer, http.StatusCreated, client.Credential{Token: auth.signSession(created), ExpiresAt: time.Unix(created.expiry, 0).UTC()})
		return nil
	}
	write, err := auth.sessions.revokeSession(id)
	if write == nil {
		return cmp.Or[error](err, newError(client.CodeUnauthorized, "the link has expired"))
	}
	const reuseMessage = "the link was already used; if not by you, change api_token in the node's configuration"
	if err := write.waitForResult(); err != nil {
		return newError(client.CodeUnauthorized, "%s, because the revocation of its session is not stored: %v", reuseMessage, err)
	}
	return newError(client.CodeUnauthorized, reuseMessage)
}
