package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"treecast/client"
)

const (
	// PairingPath is where a device exchanges its pairing code for a token.
	PairingPath = "/v1/devices"

	pairingCodeLifetime = 5 * time.Minute
	// maxPairingCount bounds the pairing codes that have not expired.
	maxPairingCount = 64
)

var deviceScopes = []client.Scope{client.ScopeRead, client.ScopeSend, client.ScopeCurate}

var errUnknownPairingCode = newError(client.CodeUnauthorized, `the pairing code is unknown or has expired; get a new one from "treecast device pair"`)

// pairingTable exists only in memory, so a restart ends every code.
type pairingTable struct {
	// mutex is taken after the tokens' writeMutex.
	mutex sync.Mutex
	// codes holds each code by its computeCodeID.
	codes map[string]*pairingCode
}

type pairingCode struct {
	expiry time.Time
	device client.NamedToken
	// created is the token for which the code was used, or nil. The tokens' writeMutex guards it.
	created *tokenRecord
}

func (code *pairingCode) isExpired() bool { return !time.Now().Before(code.expiry) }

// findCode returns nil for an unknown or expired code.
func (table *pairingTable) findCode(text string) *pairingCode {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if code := table.codes[computeCodeID(text)]; code != nil && !code.isExpired() {
		return code
	}
	return nil
}

// addCode ends the earlier code for the same name, of which the caller has checked that it has no token.
func (table *pairingTable) addCode(text string, added *pairingCode) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.codes, func(_ string, code *pairingCode) bool {
		return code.isExpired() || code.device.Name == added.device.Name
	})
	if len(table.codes) >= maxPairingCount {
		return &client.Error{Code: client.CodeBusy, Message: fmt.Sprintf("%d pairing codes have not expired", maxPairingCount), RetryAfter: pairingCodeLifetime}
	}
	if table.codes == nil {
		table.codes = map[string]*pairingCode{}
	}
	table.codes[computeCodeID(text)] = added
	return nil
}

// removeUnusedCode reports whether a device named name could still have paired. The caller holds the tokens' writeMutex.
func (table *pairingTable) removeUnusedCode(name string) (existed bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	count := len(table.codes)
	maps.DeleteFunc(table.codes, func(_ string, code *pairingCode) bool { return code.device.Name == name && code.created == nil })
	return len(table.codes) < count
}

func (handler *handler) servePairingCode(writer http.ResponseWriter, _ *http.Request, query url.Values) error {
	site := handler.deviceSite
	if site.Host == "" {
		return newError(client.CodeInvalidRequest, "the HTTPS listener is off; set https_address in the node's configuration, and restart the node")
	}
	device, err := parseToken(query, cmp.Or(query.Get("scope"), string(client.ScopeRead)), deviceScopes)
	if err = cmp.Or(err, handler.auth.tokens.checkCreation(device.Name)); err != nil {
		return err
	}
	// The conversion to UTC drops the monotonic reading, which stands still while the host is suspended.
	code, pairing := rand.Text(), client.Pairing{ExpiresAt: time.Now().Add(pairingCodeLifetime).UTC()}
	if site.GetDigests != nil {
		code, pairing.Certificate = handler.auth.tokens.prefix+code, site.GetDigests()
	}
	device.IsDevice, pairing.Link = true, "https://"+site.Host+client.PairingFragment+code
	if err = handler.pairings.addCode(code, &pairingCode{expiry: pairing.ExpiresAt, device: device}); err == nil {
		writeJSON(writer, http.StatusCreated, pairing)
	}
	return err
}

// servePairing revokes the device of a code that is presented twice: whoever has seen the code may have been faster.
func (handler *handler) servePairing(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	if handler.pairings.findCode(getBearerToken(request)) == nil { // A guess must not wait for the disk.
		return errUnknownPairingCode
	}
	created, err := handler.redeemPairingCode(context.WithoutCancel(request.Context()), getBearerToken(request))
	if err == nil {
		writeJSON(writer, http.StatusCreated, created)
	}
	return err
}

func (handler *handler) redeemPairingCode(ctx context.Context, text string) (client.NamedToken, error) {
	tokens := handler.auth.tokens
	tokens.writeMutex.Lock()
	defer tokens.writeMutex.Unlock()
	code := handler.pairings.findCode(text)
	if code == nil {
		return client.NamedToken{}, errUnknownPairingCode
	}
	if code.created != nil {
		const reuseMessage = "the pairing code was already used, so its device is now revoked; get a new code"
		if err := handler.revokeRecordLocked(ctx, code.created); err != nil {
			return client.NamedToken{}, newError(client.CodeUnauthorized, `%s, and run "treecast device revoke", because this revocation is incomplete`, reuseMessage)
		}
		return client.NamedToken{}, newError(client.CodeUnauthorized, reuseMessage)
	}
	created, err := tokens.createToken(code.device)
	if err == nil {
		records, _ := tokens.listRecords() // createToken has loaded them.
		code.created = records[findTokenIndex(records, created.Name)]
	}
	return created, err
}

// revokeRecordLocked does nothing if record is gone, because another token may have taken its name.
func (handler *handler) revokeRecordLocked(ctx context.Context, record *tokenRecord) error {
	if records, err := handler.auth.tokens.listRecords(); !slices.Contains(records, record) {
		return err
	}
	return handler.revokeTokenLocked(ctx, record.Name)
}

func (handler *handler) serveUnpairing(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	device := getCaller(request.Context())
	if !device.isDevice() {
		return newError(client.CodeInvalidRequest, "the token is not a paired device's")
	}
	handler.auth.tokens.writeMutex.Lock()
	err := handler.revokeRecordLocked(context.WithoutCancel(request.Context()), device.token)
	handler.auth.tokens.writeMutex.Unlock()
	if err == nil {
		writeJSON(writer, http.StatusOK, struct{}{})
	}
	return err
}
