package desk

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"treecast/internal/host/api"
	"treecast/internal/host/config"
	"treecast/internal/host/transport"
)

// serveWaitingAPI answers on the API address, until ctx ends, for a node that is
// not a member yet.
func serveWaitingAPI(ctx context.Context, settings config.Node, watcher *keyWatcher) error {
	listener, err := transport.ListenTCP(ctx, settings.APIAddress)
	if err != nil {
		return fmt.Errorf("bind the API address: %w", err)
	}
	handler := api.NewWaitingHandler(settings.APIToken, isPresent(settings.KeyFile) || isPresent(settings.DataDir), watcher.listJoiningWarnings)
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: handler}
	// Every response is immediate, and none may outlive this server on an open connection.
	server.SetKeepAlivesEnabled(false)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return fmt.Errorf("serve the API: %w", err)
	}
	return nil
}
