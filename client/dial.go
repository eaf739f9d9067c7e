package client

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"treecast/internal/host/nodeproof"
)

// maxProofResponseSize bounds what is read from a listener that is not authenticated yet.
const maxProofResponseSize = 64 << 10

// requestContextKey passes a request's context to dialNode. net/http keeps its values, but not its deadline.
type requestContextKey struct{}

// dialNode returns a connection whose other end has proved that it knows the token.
func (client *Client) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if requestCtx, exists := ctx.Value(requestContextKey{}).(context.Context); exists {
		defer context.AfterFunc(requestCtx, cancel)()
	}
	for {
		dialTime := time.Now()
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
		uptime, err := client.requestProof(connection)
		if !stopClosing() {
			err = ctx.Err()
		}
		// If the node started after the dial, the port's previous holder may be relaying its proof.
		if err == nil && uptime >= time.Since(dialTime) {
			return connection, nil
		}
		_ = connection.Close()
		if err == nil {
			err = waitForRetry(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
}

// requestProof sends a challenge without the token, and returns the uptime of a valid proof.
func (client *Client) requestProof(connection net.Conn) (time.Duration, error) {
	request, err := http.NewRequest(http.MethodGet, client.baseURL+"/v1/status", nil)
	if err != nil {
		return 0, err
	}
	nonce := rand.Text()
	request.Header.Set(nodeproof.ChallengeHeader, nonce)
	if err := request.Write(connection); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxProofResponseSize)), request)
	if err != nil {
		return 0, err
	}
	proof := response.Header.Get(nodeproof.ProofHeader)
	uptime, isValid := nodeproof.Verify(client.token, nonce, proof)
	switch {
	case proof == "":
		return 0, classifyForeignResponse(response, fmt.Errorf("the listener answered with the status %d and did not prove that it is "+
			"the node, so it got no request; if the node is of an earlier release, restart it", response.StatusCode))
	case !isValid:
		return 0, &Error{Code: CodeUnauthorized, Message: "the listener does not have this api_token", StatusCode: http.StatusUnauthorized}
	case response.Close:
		return 0, fmt.Errorf("%s does not keep its connection open", client.baseURL)
	}
	_, err = io.Copy(io.Discard, response.Body)
	return uptime, err
}
