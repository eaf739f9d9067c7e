package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"treecast/internal/host/apitls"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	// shutdownTimeout is how long responses in progress get to finish.
	shutdownTimeout = 2 * time.Second
	// sendBufferSize replaces the kernel's several megabytes. A blocked write continues only once a third
	// of the buffer is free, so with those a slow reader would look like one that has stopped.
	sendBufferSize = 128 << 10
)

func limitSendBuffer(connection net.Conn, state http.ConnState) {
	if socket, isTCP := connection.(*apitls.Conn).Conn.(*net.TCPConn); isTCP && state == http.StateNew {
		_ = socket.SetWriteBuffer(sendBufferSize) // It fails only for a closed connection.
	}
}

// startAPIServer serves handler on listener, and calls fail if that ends by
// itself. stop ends every request's context and waits for the responses.
func startAPIServer(listener net.Listener, token string, handler http.Handler, logger *slog.Logger, fail func(error)) (stop func()) {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		ConnState:         limitSendBuffer,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	return startHTTPServer(server, apitls.NewListener(listener, token), fail)
}

func startHTTPServer(server *http.Server, listener net.Listener, fail func(error)) (stop func()) {
	requestCtx, cancelRequests := context.WithCancelCause(context.Background())
	server.BaseContext = func(net.Listener) context.Context { return requestCtx }
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			fail(fmt.Errorf("serve the API: %w", err))
		}
	}()
	return func() {
		cancelRequests(errStopped)
		ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			_ = server.Close()
		}
		<-done
	}
}
