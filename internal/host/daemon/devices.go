package daemon

import (
	"context"
	"fmt"
	"net"

	"treecast/internal/host/api"
	"treecast/internal/host/config"
	"treecast/internal/host/deviceserver"
	"treecast/internal/host/transport"
)

// deviceListener is the bound HTTPS listener. It is the zero value if that is off.
type deviceListener struct {
	socket net.Listener
	server *deviceserver.Server
}

func (daemon *daemon) listenForDevices(ctx context.Context, settings config.HTTPS) (closeSocket func(), err error) {
	if !settings.Address.IsValid() {
		return func() {}, nil
	}
	server, err := deviceserver.New(settings, daemon.apiToken, daemon.sessionDirectory, daemon.logger)
	if err != nil {
		return nil, err
	}
	socket, err := transport.ListenTCP(ctx, settings.Address)
	if err != nil {
		return nil, fmt.Errorf("bind https_address: %w", err)
	}
	daemon.devices = deviceListener{socket, server}
	return func() { _ = socket.Close() }, nil
}

// startAPIServers is startAPIServer for the loopback API and the HTTPS listener.
func (daemon *daemon) startAPIServers(backend api.Backend, fail func(error)) (stop func()) {
	var site api.DeviceSite
	stopDevices := func() {}
	if daemon.devices.server != nil {
		site = daemon.devices.server.GetSite()
	}
	handler, deviceHandler := api.NewHandlers(daemon.apiToken, daemon.sessionDirectory, backend, daemon.apiLog, site)
	if daemon.devices.server != nil {
		server, listener := daemon.devices.server.Prepare(daemon.devices.socket, deviceHandler)
		stopDevices = startHTTPServer(server, listener, fail)
	}
	stopLocal := startAPIServer(daemon.apiListener, daemon.apiToken, handler, daemon.logger, fail)
	return func() {
		stopDevices()
		stopLocal()
	}
}
