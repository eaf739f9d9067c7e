package api

import (
	"crypto/sha256"
	"maps"
	"net/http"
	"slices"
	"strings"

	"treecast/client"
)

// deviceRules are those of the routes that the HTTPS listener serves, apart from the pairing. A new rule is refused until it is listed here.
var deviceRules = []accessRule{accessAnyToken, accessStatus, accessRead, accessSend, accessCurate, accessReadOrCurate}

var errNotPaired = newError(client.CodeUnauthorized, `expected the header "Authorization: Bearer TOKEN" with the token of a paired device that is not revoked`)

// DeviceSite describes the HTTPS listener.
type DeviceSite struct {
	// Host is that of the listener's URL, without the port 443.
	Host string
	// GetDigests is nil unless the node generates its certificate. Only then does the listener also present the key that named tokens pin.
	GetDigests func() client.CertificateDigests
}

// DeviceHandler is the API of the HTTPS listener. It accepts no credential other than a paired device's token or a pairing code.
type DeviceHandler struct{ handler *handler }

// NewHandlers returns the result of NewHandler, and the same API for the devices that it pairs.
func NewHandlers(token, sessionDirectory string, backend Backend, log Storage, site DeviceSite) (http.Handler, DeviceHandler) {
	handler := newHandler(token, sessionDirectory, backend, log)
	handler.deviceSite = site
	return handler, DeviceHandler{handler}
}

func (c caller) isDevice() bool { return c.token != nil && c.token.IsDevice }

// IdentifyDevice returns the name of the device that has made request. It does not test whether another credential is valid.
func (devices DeviceHandler) IdentifyDevice(request *http.Request) (name string, err error) {
	switch record, err := devices.handler.auth.tokens.findByDigest(sha256.Sum256([]byte(getBearerToken(request)))); {
	case err != nil: // A page erases its token at CodeUnauthorized.
		return "", newError(client.CodeUnavailable, "the node cannot read its tokens")
	case record == nil || !record.IsDevice:
		return "", errNotPaired
	default:
		return record.Name, nil
	}
}

// CheckHost refuses a request for another host, as after DNS rebinding.
func (devices DeviceHandler) CheckHost(request *http.Request) error {
	if !strings.EqualFold(strings.TrimSuffix(request.Host, ":443"), devices.handler.deviceSite.Host) {
		return newError(client.CodeForbidden, "the Host header is %.100q; expected the host of https_url, which a reverse proxy must pass on", request.Host)
	}
	return nil
}

func (devices DeviceHandler) checkRequest(request *http.Request) error {
	if err := devices.CheckHost(request); err != nil {
		return err
	}
	if isForeignRequest(request, "https://"+devices.handler.deviceSite.Host) {
		return newError(client.CodeForbidden, "the request comes from a page of another origin")
	}
	if request.Method == http.MethodPost && request.URL.Path == PairingPath {
		return nil
	}
	if _, err := devices.IdentifyDevice(request); err != nil {
		return err
	}
	if endpoint, _ := devices.handler.findRoute(request.Method, request.URL.Path); !slices.Contains(deviceRules, endpoint.access) {
		return newError(client.CodeForbidden, "a paired device cannot use %.20s %.100q", request.Method, request.URL.Path)
	}
	return nil
}

func (devices DeviceHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	devices.handler.serveRequest(writer, request, devices.checkRequest)
}

// WriteError writes the API's response for err.
func WriteError(writer http.ResponseWriter, err error) {
	maps.Copy(writer.Header(), securityHeaders)
	writeError(writer, err)
}

// restrictStatus removes what a device does not need, and could use to time the desk's own tips.
func restrictStatus(status *client.Status) {
	status.Counters, status.Chain.PooledCount, status.Chain.OldestPooledSeconds, status.SchedulingDelaySeconds, status.BusyShare = map[string]uint64{}, 0, 0, 0, 0
}
