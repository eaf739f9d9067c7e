// Package deviceserver is the opt-in HTTPS listener, which serves the web inbox and the API to paired devices.
//
// docs/devices.md lists its invariants. This package bounds what a client can use, and api.DeviceHandler decides what it may do.
package deviceserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/host/api"
	"treecast/internal/host/apitls"
	"treecast/internal/host/config"
	"treecast/internal/host/web"
)

const (
	// readHeaderTimeout also bounds the TLS handshake.
	readHeaderTimeout = 10 * time.Second
	transferTimeout   = 30 * time.Second
	idleTimeout       = time.Minute
	// maxHeaderSize has room for the longest query. net/http allows 4 KiB more.
	maxHeaderSize = 16 << 10
	maxBodySize   = 64 << 10

	authorityPath = "/authority.crt"
)

// Server is one listener's certificate and limits.
type Server struct {
	settings config.HTTPS
	// certificates and tlsConfig are nil behind a proxy.
	certificates *certificateSource
	tlsConfig    *tls.Config
	logger       *slog.Logger

	devices     api.DeviceHandler
	connections connectionTable
	requests    requestTable
	// anonymousRate limits the requests without a device's token, and pairingRate those among them that try a code.
	anonymousRate, pairingRate *addressLimiter
}

// New loads the certificate of settings, or generates one in stateDirectory.
func New(settings config.HTTPS, apiToken, stateDirectory string, logger *slog.Logger) (*Server, error) {
	server := &Server{
		settings: settings, logger: logger,
		anonymousRate: newAddressLimiter(anonymousRequestRate, anonymousRequestBurst), pairingRate: newAddressLimiter(pairingAttemptRate, pairingAttemptBurst),
	}
	if settings.IsBehindProxy {
		return server, nil
	}
	server.certificates = &certificateSource{settings: settings, directory: stateDirectory, logger: logger}
	if err := server.certificates.loadCertificate(time.Now()); err != nil {
		return nil, fmt.Errorf("load the HTTPS certificate: %w", err)
	}
	server.tlsConfig = &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return server.certificates.getCertificate(time.Now()), nil
		},
	}
	if server.certificates.isGenerated() {
		server.tlsConfig.GetConfigForClient = apitls.NewConfigSelector(apiToken)
	}
	return server, nil
}

// GetSite returns the argument of api.NewHandlers.
func (server *Server) GetSite() api.DeviceSite {
	site := api.DeviceSite{Host: server.settings.GetHost()}
	if server.certificates.isGenerated() {
		site.GetDigests = server.certificates.getDigests
	}
	return site
}

// Prepare returns the HTTP server for devices, and the listener that it must serve in place of socket. Call it once.
// HTTP/2 is off, so that a connection has one request at a time.
func (server *Server) Prepare(socket net.Listener, devices api.DeviceHandler) (*http.Server, net.Listener) {
	server.devices = devices
	var listener net.Listener = limitedListener{socket, &server.connections, nil}
	if server.tlsConfig != nil {
		listener = tls.NewListener(limitedListener{socket, &server.connections, newHandshakeLimiter(&server.requests)}, server.tlsConfig)
	}
	return &http.Server{
		Handler: http.HandlerFunc(server.serveRequest), ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		ConnContext: addConnection, ErrorLog: log.New(panicLog{server.logger}, "", 0), DisableGeneralOptionsHandler: true,
	}, listener
}

// panicLog drops the other errors of net/http, with which any client could fill the log.
type panicLog struct{ logger *slog.Logger }

func (output panicLog) Write(line []byte) (int, error) {
	if strings.HasPrefix(string(line), "http: panic") {
		output.logger.Error(string(line))
	}
	return len(line), nil
}

func (server *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Time{}) // An earlier response has set one. It fails only for a closed connection.
	if request.ContentLength != 0 {
		_ = controller.SetReadDeadline(time.Now().Add(transferTimeout)) // net/http reads even the body of a refused request.
	}
	request.Body = http.MaxBytesReader(writer, request.Body, maxBodySize)
	name, err := server.devices.IdentifyDevice(request)
	if err == nil {
		err = server.serveDevice(writer, request, name)
	} else {
		err = server.serveAnonymous(writer, request)
	}
	if err != nil {
		writer.Header().Set("Connection", "close")
		api.WriteError(writer, err)
	}
}

func (server *Server) serveDevice(writer http.ResponseWriter, request *http.Request, name string) error {
	release, err := server.requests.admitRequest(request.Context(), name, server.getClientAddress(request))
	if err != nil {
		return err
	}
	defer release()
	defer server.connections.protectConnection(getConnection(request.Context()))()
	server.devices.ServeHTTP(writer, request)
	return nil
}

func (server *Server) serveAnonymous(writer http.ResponseWriter, request *http.Request) error {
	address := server.getClientAddress(request)
	if !server.anonymousRate.allowEvent(address) {
		// CodeBusy would tell a client that repeats a submission that it is not stored.
		return &client.Error{Code: client.CodeUnavailable, Message: "this address has made too many requests without a paired device's token"}
	}
	if err := server.devices.CheckHost(request); err != nil {
		return err
	}
	if request.Method == http.MethodGet && server.serveFile(writer, request.URL.Path) {
		return nil
	}
	if request.URL.Path == api.PairingPath && !server.pairingRate.allowEvent(address) {
		return &client.Error{Code: client.CodeBusy, Message: "this address has made too many attempts to pair", RetryAfter: pairingAttemptInterval}
	}
	writer.Header().Set("Connection", "close")
	server.devices.ServeHTTP(writer, request)
	return nil
}

// serveFile reports whether path is that of a public file. None has any data of the desk.
func (server *Server) serveFile(writer http.ResponseWriter, path string) bool {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(transferTimeout))
	if path != authorityPath || !server.certificates.isGenerated() {
		return web.ServeFile(writer, path)
	}
	writer.Header().Set("Content-Type", "application/x-x509-ca-cert")
	writer.Header().Set("Cache-Control", "no-store")
	_, _ = writer.Write(server.certificates.getCertificate(time.Now()).Certificate[1]) // It fails only if the client has gone.
	return true
}

// getClientAddress trusts the last entry of X-Forwarded-For only behind a proxy, which has appended it.
func (server *Server) getClientAddress(request *http.Request) netip.Prefix {
	if values := request.Header.Values("X-Forwarded-For"); server.settings.IsBehindProxy && len(values) > 0 {
		last := values[len(values)-1]
		if ip, err := netip.ParseAddr(strings.TrimSpace(last[strings.LastIndexByte(last, ',')+1:])); err == nil {
			return getClientPrefix(ip)
		}
	}
	return getConnection(request.Context()).address
}

type connectionContextKey struct{}

func addConnection(ctx context.Context, accepted net.Conn) context.Context {
	if encrypted, isTLS := accepted.(*tls.Conn); isTLS {
		accepted = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionContextKey{}, accepted)
}

func getConnection(ctx context.Context) *connection {
	return ctx.Value(connectionContextKey{}).(*connection)
}
