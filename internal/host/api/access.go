package api

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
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
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/apitls"
	"treecast/internal/host/envelope"
)

const (
	loginCodeLifetime = 2 * time.Minute
	sessionLifetime   = 7 * 24 * time.Hour
	// maxLoginCount bounds the login codes that are neither used nor expired.
	maxLoginCount = 256
)

var errUnauthorized = newError(client.CodeUnauthorized,
	"expected the header \"Authorization: Bearer TOKEN\" with this node's api_token, or a named token that is not revoked")

// checkRequestSource refuses what a page of another origin makes a browser send.
// After DNS rebinding that page is same-origin, but its Host is not loopback.
func checkRequestSource(request *http.Request) error {
	hostName := (&url.URL{Host: request.Host}).Hostname()
	if address, _ := netip.ParseAddr(hostName); !address.IsLoopback() && !strings.EqualFold(hostName, "localhost") {
		return newError(client.CodeForbidden, "the Host header is %.100q; expected a loopback IP address or localhost", request.Host)
	}
	if request.Header.Get("Origin") == opaqueOrigin && request.URL.Path == envelope.Path {
		return nil // The envelope authenticates its sender.
	}
	if isForeignRequest(request, "http://"+request.Host) {
		return newError(client.CodeForbidden, "the request comes from a web page; only the page that \"treecast inbox\" writes may use the API")
	}
	return nil
}

// isForeignRequest reports whether a browser has sent request for a page of another origin than ownOrigin.
func isForeignRequest(request *http.Request, ownOrigin string) bool {
	origin, site := request.Header.Get("Origin"), request.Header.Get("Sec-Fetch-Site")
	return origin != "" && origin != ownOrigin || site != "" && site != "same-origin" && site != "none"
}

func getBearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// authenticator identifies the caller of each request. A browser gets no API token: a token's holder
// creates a single-use login code, which it exchanges for the session token in the page.
// A session token is "EXPIRY.ID.MAC", or "EXPIRY.ID-GRANT.MAC" for a named token. It is valid
// while sessions has its ID and tokens has that token, and until the api_token changes.
type authenticator struct {
	tokenDigest [sha256.Size]byte
	tokens      *tokenTable
	sessions    *sessionTable
	grantCipher cipher.AEAD

	mutex sync.Mutex
	// unusedCodes holds the login codes by their ID.
	unusedCodes map[string]loginCode
}

type loginCode struct {
	expiry  time.Time
	creator caller
}

func newAuthenticator(apiToken, sessionDirectory string) *authenticator {
	auth := &authenticator{
		tokenDigest: sha256.Sum256([]byte(apiToken)),
		tokens:      &tokenTable{directory: filepath.Join(sessionDirectory, tokenDirectoryName), prefix: apitls.GetTokenPrefix(apiToken)},
		sessions:    newSessionTable(sessionDirectory, apitls.GetTokenPrefix(apiToken)), unusedCodes: map[string]loginCode{},
	}
	_ = auth.tokens.loadLocked()                                            // No request has begun. The first one repeats a failed read.
	block, _ := aes.NewCipher(computeMAC(auth.tokenDigest[:], "grant", "")) // All sizes are valid constants.
	auth.grantCipher, _ = cipher.NewGCMWithRandomNonce(block)
	return auth
}

// computeCodeID returns the ID of a login code, which is also that of its session.
func computeCodeID(code string) string {
	digest := sha256.Sum256([]byte(code))
	return hex.EncodeToString(digest[:16])
}

// identifyCaller compares digests, so that timing reveals not even the token's length.
func (auth *authenticator) identifyCaller(token string) (caller, error) {
	digest := sha256.Sum256([]byte(token))
	if subtle.ConstantTimeCompare(digest[:], auth.tokenDigest[:]) == 1 {
		return caller{}, nil
	}
	if strings.HasPrefix(token, auth.tokens.prefix) {
		return auth.findNamedCaller(digest, caller{namespace: deriveNamespaceKey(token)})
	}
	claimed := parseClaims(token)
	if !hmac.Equal([]byte(token), []byte(auth.signSession(claimed))) {
		return caller{}, errUnauthorized
	}
	if isValid, err := auth.sessions.isValid(claimed.session); !isValid {
		return caller{}, cmp.Or[error](err, errUnauthorized)
	}
	if claimed.grant == "" {
		return caller{isSession: true}, nil
	}
	sealed, _ := hex.DecodeString(claimed.grant) // Open fails for a partial result.
	grant, err := auth.grantCipher.Open(nil, nil, sealed, nil)
	if err != nil {
		return caller{}, errUnauthorized
	}
	return auth.findNamedCaller([sha256.Size]byte(grant), caller{namespace: grant[sha256.Size:], isSession: true})
}

// findNamedCaller completes named with the token that has digest.
func (auth *authenticator) findNamedCaller(digest [sha256.Size]byte, named caller) (_ caller, err error) {
	if named.token, err = auth.tokens.findByDigest(digest); named.token == nil {
		return caller{}, cmp.Or[error](err, errUnauthorized)
	}
	return named, nil
}

// authorizeRequest returns the request's caller, or an error unless it meets rule, which is not accessPublic.
func (auth *authenticator) authorizeRequest(request *http.Request, rule accessRule) (caller, error) {
	identified, err := auth.identifyCaller(getBearerToken(request))
	if err != nil {
		return caller{}, err
	}
	return identified, identified.checkRule(rule)
}

// checkAccess repeats the authorization during a long response.
func (auth *authenticator) checkAccess(request *http.Request, rule accessRule) error {
	_, err := auth.authorizeRequest(request, rule)
	return err
}

// sessionClaims is a session token without its MAC.
type sessionClaims struct {
	session
	// grant is a named token's digest and namespaceKey, encrypted. Only the browser keeps it, so
	// the node's files do not show whose session this is. It is empty for the api_token.
	grant string
}

func parseClaims(text string) sessionClaims {
	claims := sessionClaims{session: parseSession(text)}
	claims.id, claims.grant, _ = strings.Cut(claims.id, "-")
	return claims
}

func (auth *authenticator) signSession(claims sessionClaims) string {
	text := claims.String()
	if claims.grant != "" {
		text += "-" + claims.grant
	}
	return text + "." + hex.EncodeToString(computeMAC(auth.tokenDigest[:], "session", text+"."))
}

func (auth *authenticator) serveLoginCode(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	auth.mutex.Lock()
	defer auth.mutex.Unlock()
	maps.DeleteFunc(auth.unusedCodes, func(_ string, code loginCode) bool { return !code.isValid() })
	if len(auth.unusedCodes) >= maxLoginCount {
		return &client.Error{Code: client.CodeBusy, Message: fmt.Sprintf("%d login codes are unused", maxLoginCount), RetryAfter: loginCodeLifetime}
	}
	// The conversion to UTC drops the monotonic reading, which stands still while the host is suspended.
	code, expiry := rand.Text(), time.Now().Add(loginCodeLifetime).UTC()
	auth.unusedCodes[computeCodeID(code)] = loginCode{expiry, getCaller(request.Context())}
	writeJSON(writer, http.StatusCreated, client.Credential{Token: code, ExpiresAt: expiry})
	return nil
}

func (code loginCode) isValid() bool {
	return time.Now().Before(code.expiry) && !code.creator.isRevoked()
}

// redeemCode starts the session of an unused login code. write is nil for any other id.
func (auth *authenticator) redeemCode(id string) (created sessionClaims, write *sessionWrite) {
	auth.mutex.Lock()
	defer auth.mutex.Unlock()
	code := auth.unusedCodes[id]
	if !code.isValid() {
		return sessionClaims{}, nil
	}
	delete(auth.unusedCodes, id)
	created.session = session{time.Now().Add(sessionLifetime).Unix(), id}
	if creator := code.creator; creator.token != nil {
		created.grant = hex.EncodeToString(auth.grantCipher.Seal(nil, nil, slices.Concat(creator.token.digest[:], []byte(creator.namespace)), nil))
	}
	return created, auth.sessions.addSession(created.session)
}

// serveSession revokes the session of a code that is presented twice: whoever
// has stolen the code may have been faster.
func (auth *authenticator) serveSession(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	id := computeCodeID(getBearerToken(request))
	if created, write := auth.redeemCode(id); write != nil {
		_ = write.waitForResult() // The session works without its file.
		writeJSON(writer, http.StatusCreated, client.Credential{Token: auth.signSession(created), ExpiresAt: time.Unix(created.expiry, 0).UTC()})
		return nil
	}
	write, err := auth.sessions.revokeSession(id)
	if write == nil {
		return cmp.Or[error](err, newError(client.CodeUnauthorized, "the login code has expired"))
	}
	const reuseMessage = "the login code was already used; if not by you, change api_token in the node's configuration"
	if err := write.waitForResult(); err != nil {
		return newError(client.CodeUnauthorized, "%s, because the revocation of its session is not stored: %v", reuseMessage, err)
	}
	return newError(client.CodeUnauthorized, reuseMessage)
}
