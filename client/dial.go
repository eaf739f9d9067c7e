package client

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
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
		connection, proof, err := client.dialWithProof(ctx, network, address)
		if err != nil {
			return nil, err
		}
		nextAddress, err := client.checkAddress(address, connection.RemoteAddr(), proof.address)
		// If the node started after the dial, the port's previous holder may be relaying its proof.
		if err == nil && nextAddress == address && proof.uptime >= time.Since(dialTime) {
			if err = checkListenerOwner(connection, proof); err == nil {
				return connection, nil
			}
		}
		_ = connection.Close()
		if err == nil && nextAddress == address {
			err = waitForRetry(ctx)
		}
		if err != nil {
			return nil, err
		}
		address = nextAddress
	}
}

// checkAddress returns the address to use in place of dialed, which has led to remote. Where the
// node does not listen itself, another program can relay its proof.
func (client *Client) checkAddress(dialed string, remote net.Addr, proved netip.AddrPort) (string, error) {
	if proved.IsValid() {
		client.nodeAddress.CompareAndSwap(nil, &proved)
	}
	host, port, _ := net.SplitHostPort(dialed) // The dial has parsed it.
	switch first := client.nodeAddress.Load(); {
	case proved.String() == remote.String():
	case first != nil && *first != proved:
		return "", permanentError{fmt.Errorf("the node has left %s, so the listener at %s got no request", first, dialed)}
	case !strings.EqualFold(host, "localhost"):
	case !proved.IsValid():
		return "", permanentError{fmt.Errorf("the listener at %s did not prove its address; use the IP address of api_address", dialed)}
	case port == fmt.Sprint(proved.Port()):
		return proved.String(), nil
	}
	return dialed, nil
}

// nodeProof is the content of a valid response to a challenge.
type nodeProof struct {
	uptime time.Duration
	// address is zero if the response does not prove one.
	address netip.AddrPort
	// isConnectionClosed: a proxy allows no further request on the response's connection.
	isConnectionClosed bool
	// isNodeOwner reports whether the node runs on this host as userID.
	isNodeOwner func(userID uint32) bool
}

// dialWithProof returns a connection to address, and a proof that was requested from address after the dial.
func (client *Client) dialWithProof(ctx context.Context, network, address string) (net.Conn, nodeProof, error) {
	connection, proof, err := client.challengeListener(ctx, network, address)
	if err != nil || !proof.isConnectionClosed {
		return connection, proof, err
	}
	_ = connection.Close()
	if connection, err = new(net.Dialer).DialContext(ctx, network, address); err != nil {
		return nil, nodeProof{}, err
	}
	challenged, proof, err := client.challengeListener(ctx, network, connection.RemoteAddr().String())
	if err != nil {
		_ = connection.Close()
		return nil, nodeProof{}, err
	}
	_ = challenged.Close()
	return connection, proof, nil
}

// challengeListener returns a new connection, and the proof that has arrived on it.
func (client *Client) challengeListener(ctx context.Context, network, address string) (net.Conn, nodeProof, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, nodeProof{}, err
	}
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	proof, err := client.requestProof(connection)
	if !stopClosing() {
		err = ctx.Err()
	}
	if err != nil {
		_ = connection.Close()
		return nil, nodeProof{}, err
	}
	return connection, proof, nil
}

// requestProof sends a challenge without the token.
func (client *Client) requestProof(connection net.Conn) (nodeProof, error) {
	request, err := http.NewRequest(http.MethodGet, client.baseURL+"/v1/status", nil)
	if err != nil {
		return nodeProof{}, err
	}
	nonce := nodeproof.NewNonce(connection.RemoteAddr().String())
	request.Header.Set(nodeproof.ChallengeHeader, nonce)
	if err := request.Write(connection); err != nil {
		return nodeProof{}, err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxProofResponseSize)), request)
	if err != nil {
		return nodeProof{}, err
	}
	proof := response.Header.Get(nodeproof.ProofHeader)
	uptime, isValid := nodeproof.Verify(client.token, nonce, proof)
	switch {
	case proof == "" && response.StatusCode == http.StatusForbidden:
		return nodeProof{}, &Error{Code: CodeForbidden, StatusCode: http.StatusForbidden,
			Message: "the listener refused the challenge; the node requires a loopback IP address or localhost in the Host header, " +
				"and a URL that is not one of its previous addresses, which it lists in key_file with the suffix .addresses"}
	case proof == "":
		return nodeProof{}, classifyForeignResponse(response, fmt.Errorf("the listener answered with the status %d and did not prove that it is "+
			"the node, so it got no request; if the node is of an earlier release, restart it", response.StatusCode))
	case !isValid:
		return nodeProof{}, &Error{Code: CodeUnauthorized, Message: "the listener does not have this api_token", StatusCode: http.StatusUnauthorized}
	}
	_, err = io.Copy(io.Discard, response.Body)
	address := nodeproof.VerifyAddress(client.token, nonce, response.Header.Get(nodeproof.AddressHeader))
	isNodeOwner := func(userID uint32) bool {
		return nodeproof.VerifyOwner(client.token, nonce, response.Header.Get(nodeproof.OwnerHeader), userID)
	}
	// A stopping node closes its connections too, and has the uptime 0.
	return nodeProof{uptime, address, response.Close && uptime > 0, isNodeOwner}, err
}
