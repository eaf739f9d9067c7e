package enrollment

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// MinRelayMbitsPerSecond is the upload for which the default slots are sized.
const MinRelayMbitsPerSecond = 20

const (
	// The service times the second of two blocks, which follows TCP's slow start.
	uploadBlockSize = 4 << 20
	uploadTimeout   = 8 * time.Second
	dialTimeout     = 3 * time.Second
	echoTimeout     = 500 * time.Millisecond
	echoCount       = 4
)

// Responder is the desk's side of the relay test. It answers only the holder of
// its token, which the service gets over TLS.
type Responder struct {
	Token    Secret
	listener *net.TCPListener
	socket   *net.UDPConn
	workers  sync.WaitGroup
}

// StartResponder binds address for TCP and UDP until Close.
func StartResponder(address netip.AddrPort) (responder *Responder, err error) {
	responder = &Responder{}
	_, _ = rand.Read(responder.Token[:]) // crypto/rand.Read never fails.
	if responder.listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address)); err != nil {
		return nil, err
	}
	if responder.socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(address)); err != nil {
		return nil, errors.Join(err, responder.listener.Close())
	}
	responder.workers.Go(responder.echoDatagrams)
	responder.workers.Go(responder.serveUploads)
	return responder, nil
}

// Close releases the port.
func (responder *Responder) Close() {
	_, _ = responder.listener.Close(), responder.socket.Close()
	responder.workers.Wait()
}

func (responder *Responder) echoDatagrams() {
	for {
		var received Secret
		_, source, err := responder.socket.ReadFromUDPAddrPort(received[:])
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if received == responder.Token {
			_, _ = responder.socket.WriteToUDPAddrPort(received[:], source)
		}
	}
}

// serveUploads sends random bytes, which a compressing tunnel cannot speed up.
func (responder *Responder) serveUploads() {
	for {
		connection, err := responder.listener.Accept()
		if err != nil {
			return
		}
		var received Secret
		_ = connection.SetReadDeadline(time.Now().Add(dialTimeout))
		if _, err := io.ReadFull(connection, received[:]); err == nil && received == responder.Token {
			_ = connection.SetWriteDeadline(time.Now().Add(uploadTimeout))
			_, _ = io.CopyN(connection, rand.Reader, 2*uploadBlockSize)
		}
		_ = connection.Close()
	}
}

// MeasureRelay is the service's side of the relay test. It returns the upload of
// the Responder at address in Mbit/s, or why that cannot be a relay.
func MeasureRelay(ctx context.Context, address netip.AddrPort, token Secret) (float64, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	connection, err := dialer.DialContext(ctx, "tcp", address.String())
	if err != nil {
		return 0, fmt.Errorf("%s does not accept TCP connections from outside", address)
	}
	defer connection.Close()
	rate, err := measureUpload(connection, token)
	switch {
	case err != nil:
		return 0, fmt.Errorf("%s did not complete the upload test; a relay needs %d Mbit/s", address, MinRelayMbitsPerSecond)
	case rate < MinRelayMbitsPerSecond:
		return 0, fmt.Errorf("the upload is %.1f Mbit/s; a relay needs %d", rate, MinRelayMbitsPerSecond)
	case !isEchoing(address, token):
		return 0, fmt.Errorf("%s does not answer UDP datagrams from outside", address)
	}
	return rate, nil
}

func measureUpload(connection net.Conn, token Secret) (mbitsPerSecond float64, err error) {
	_ = connection.SetDeadline(time.Now().Add(uploadTimeout))
	_, err = connection.Write(token[:])
	for blockIndex := 0; blockIndex < 2 && err == nil; blockIndex++ {
		start := time.Now()
		_, err = io.CopyN(io.Discard, connection, uploadBlockSize)
		mbitsPerSecond = 8 * uploadBlockSize / 1e6 / max(time.Since(start), time.Millisecond).Seconds()
	}
	return mbitsPerSecond, err
}

// isEchoing sends from a new port, for which a NAT has no mapping.
func isEchoing(address netip.AddrPort, token Secret) bool {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return false
	}
	defer socket.Close()
	for range echoCount {
		var received Secret
		_ = socket.SetDeadline(time.Now().Add(echoTimeout))
		_, _ = socket.Write(token[:])
		if _, err := socket.Read(received[:]); err == nil && received == token {
			return true
		}
	}
	return false
}
