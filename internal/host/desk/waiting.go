package desk

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"treecast/internal/host/api"
	"treecast/internal/host/apitls"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
	"treecast/internal/host/transport"
)

// serveWaitingAPI answers on the API address, until ctx ends, for a node that is
// not a member yet.
func serveWaitingAPI(ctx context.Context, settings config.Node, watcher *keyWatcher) error {
	listener, err := transport.ListenTCP(ctx, settings.APIAddress)
	if err != nil {
		return fmt.Errorf("bind the API address: %w", err)
	}
	hasOutbox := isPresent(settings.KeyFile) || isPresent(settings.DataDir)
	handler := api.NewWaitingHandler(settings.APIToken, settings.KeyFile+api.SessionDirectorySuffix, hasOutbox, watcher.listJoiningWarnings, daemon.ReadRun)
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       time.Minute,
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	// Every response is immediate, and none may outlive this server on an open connection.
	defer func() {
		shutdownCtx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if server.Shutdown(shutdownCtx) != nil {
			_ = server.Close()
		}
	}()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	if err := server.Serve(apitls.NewListener(listener, settings.APIToken)); ctx.Err() == nil {
		return fmt.Errorf("serve the API: %w", err)
	}
	return nil
}
