package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"

	"treecast/internal/host/apitls"
)

// requestContextKey passes a request's context to dialNode. net/http keeps its values, but not its deadline.
type requestContextKey struct{}

// dialNode returns a TLS connection whose other end knows the token.
func (client *Client) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if requestCtx, exists := ctx.Value(requestContextKey{}).(context.Context); exists {
		defer context.AfterFunc(requestCtx, cancel)()
	}
	dialer := tls.Dialer{Config: apitls.NewClientConfig(client.token)}
	connection, err := dialer.DialContext(ctx, network, address)
	if errors.Is(err, apitls.ErrWrongKey) {
		return nil, &Error{Code: CodeUnauthorized, Message: err.Error(), StatusCode: http.StatusUnauthorized}
	}
	if _, isOtherProtocol := errors.AsType[tls.RecordHeaderError](err); isOtherProtocol {
		return nil, permanentError{fmt.Errorf("the listener at %s does not support TLS, so it got no request; "+
			"restart a node of an earlier release, and replace an HTTP proxy by a TCP tunnel", address)}
	}
	// crypto/tls reports an alert in this way. The node sends none in response to this client's hello.
	if alert, isSocket := errors.AsType[*net.OpError](err); isSocket && alert.Op == "remote error" {
		return nil, permanentError{fmt.Errorf("the listener at %s is not the node, so it got no request: %w", address, err)}
	}
	return connection, err
}
