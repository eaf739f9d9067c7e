package enrollment

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"treecast/internal/host/datagram"
	"treecast/internal/host/transport"
)

// MinRelayMbitsPerSecond is the upload for which the default slots are sized.
const MinRelayMbitsPerSecond = 20

const (
	// The service times the second of two blocks, which follows TCP's slow start.
	uploadBlockSize = 4 << 20
	uploadTimeout   = 8 * time.Second
	// The slow start adds slowStartRoundTripCount round trips, of up to maxRoundTrip each.
	slowStartRoundTripCount = 12
	maxRoundTrip            = time.Second
	// minUploadSize exceeds the banner or error page of another server. Even a link of 0.1 Mbit/s sends it within uploadTimeout.
	minUploadSize = 64 << 10
	dialTimeout   = 3 * time.Second
	echoTimeout   = 500 * time.Millisecond
	echoCount     = 4
)

// Responder is the desk's side of the relay test. It answers only the holder of
// its token, which the service gets over TLS.
type Responder struct {
	Token    Secret
	listener *net.TCPListener
	// stop ends the echo.
	stop       context.CancelFunc
	workers    sync.WaitGroup
	wasReached atomic.Bool
}

// StartResponder holds address until Close. It fails if the port is in use for TCP or UDP.
func StartResponder(ctx context.Context, address netip.AddrPort) (*Responder, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	_ = socket.Close()
	responder := &Responder{}
	_, _ = rand.Read(responder.Token[:]) // crypto/rand.Read never fails.
	if responder.listener, err = transport.ListenTCP(ctx, address); err != nil {
		return nil, err
	}
	ctx, responder.stop = context.WithCancel(ctx)
	responder.workers.Go(func() { responder.serveUploads(ctx) })
	return responder, nil
}

// WasReached reports whether the service's TCP connection has arrived.
func (responder *Responder) WasReached() bool { return responder.wasReached.Load() }

// Close releases the port.
func (responder *Responder) Close() {
	responder.stop()
	_ = responder.listener.Close()
	responder.workers.Wait()
}

// startEcho binds the local address at which the service's TCP connection arrived, so that a
// host with several addresses answers from that one. It does nothing if that is bound already.
func (responder *Responder) startEcho(ctx context.Context, local netip.AddrPort) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(local))
	if err != nil {
		return
	}
	responder.workers.Go(func() {
		<-ctx.Done()
		_ = socket.Close()
	})
	responder.workers.Go(func() {
		for received := make([]byte, datagram.MaxSize); ; {
			size, source, err := socket.ReadFromUDPAddrPort(received)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if bytes.HasPrefix(received[:size], responder.Token[:]) {
				_, _ = socket.WriteToUDPAddrPort(received[:size], source)
			}
		}
	})
}

// serveUploads sends random bytes, which a compressing tunnel cannot speed up.
func (responder *Responder) serveUploads(ctx context.Context) {
	for {
		connection, err := responder.listener.Accept()
		if err != nil {
			return
		}
		var received Secret
		_ = connection.SetReadDeadline(time.Now().Add(dialTimeout))
		if _, err := io.ReadFull(connection, received[:]); err == nil && received == responder.Token {
			responder.wasReached.Store(true)
			responder.startEcho(ctx, connection.LocalAddr().(*net.TCPAddr).AddrPort())
			_ = connection.SetWriteDeadline(time.Now().Add(getUploadTimeout(maxRoundTrip)))
			_, _ = io.CopyN(connection, rand.Reader, 2*uploadBlockSize)
		}
		_ = connection.Close()
	}
}

// UploadError is a failure of MeasureRelay that a busy host at either end can cause too.
type UploadError struct {
	Reason string
	// IsSilent: nothing arrived, as from another program that waits for a request of its own protocol.
	IsSilent bool
}

func (err UploadError) Error() string { return err.Reason }

// unreachableMarker is in every error of MeasureRelay that the forwarding of a port can cause, also in those of earlier releases.
const unreachableMarker = " from outside"

// IsUnreachableReason reports whether the service's reason for not admitting a relay is that its test got no answer.
func IsUnreachableReason(reason string) bool { return strings.Contains(reason, unreachableMarker) }

var errNoUpload = errors.New("no upload")

// MeasureRelay is the service's side of the relay test. It returns the upload of
// the Responder at address in Mbit/s, or why that cannot be a relay.
func MeasureRelay(ctx context.Context, address netip.AddrPort, token Secret) (float64, error) {
	dialedAt := time.Now()
	connection, err := transport.NewDialer(dialTimeout).DialContext(ctx, "tcp", address.String())
	if err != nil {
		return 0, fmt.Errorf("%s does not accept TCP connections"+unreachableMarker, address)
	}
	defer connection.Close()
	rate, err := measureUpload(connection, token, time.Since(dialedAt))
	switch {
	case errors.Is(err, errNoUpload):
		reason := fmt.Sprintf("%s accepts TCP connections"+unreachableMarker+", but does not answer the upload test; "+
			"that port is forwarded to another host or program, or the path drops large packets", address)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, UploadError{Reason: reason, IsSilent: true}
		}
		return 0, errors.New(reason)
	case err != nil:
		return 0, UploadError{Reason: fmt.Sprintf("%s did not complete the upload test; a relay needs %d Mbit/s", address, MinRelayMbitsPerSecond)}
	case rate < MinRelayMbitsPerSecond:
		return 0, newSlowUploadError(rate)
	case isEchoing(netip.Addr{}, address, token[:], datagram.MaxSize, echoCount):
		return rate, nil
	case isEchoing(netip.Addr{}, address, token[:], len(token), echoCount):
		return 0, errors.New(describeLargeDatagramLoss(address))
	}
	return 0, fmt.Errorf("%s does not answer UDP datagrams"+unreachableMarker, address)
}

func getUploadTimeout(roundTrip time.Duration) time.Duration {
	return uploadTimeout + slowStartRoundTripCount*min(roundTrip, maxRoundTrip)
}

func measureUpload(connection net.Conn, token Secret, roundTrip time.Duration) (mbitsPerSecond float64, err error) {
	_ = connection.SetDeadline(time.Now().Add(getUploadTimeout(roundTrip)))
	if _, err := connection.Write(token[:]); err != nil {
		return 0, errNoUpload
	}
	// Each read empties the socket. After smaller reads on a busy host, the receive window stays small.
	block := make([]byte, uploadBlockSize)
	for blockIndex := 0; blockIndex < 2 && err == nil; blockIndex++ {
		start := time.Now()
		var size int
		if size, err = io.ReadFull(connection, block); blockIndex == 0 && size < minUploadSize {
			return 0, errors.Join(errNoUpload, err)
		}
		mbitsPerSecond = computeRate(uploadBlockSize, time.Since(start))
	}
	return mbitsPerSecond, err
}

// isEchoing sends up to count datagrams of size bytes from a new port, for which a NAT has no mapping. source may be invalid. The echo's first byte may differ.
func isEchoing(source netip.Addr, address netip.AddrPort, prefix []byte, size, count int) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0)))
	if err != nil {
		return false
	}
	defer socket.Close()
	sent, received := make([]byte, size), make([]byte, size)
	copy(sent, prefix)
	for range count {
		_ = socket.SetDeadline(time.Now().Add(echoTimeout))
		_, _ = socket.WriteToUDPAddrPort(sent, address)
		receivedSize, replier, _ := socket.ReadFromUDPAddrPort(received)
		if replier.Addr().Unmap() == address.Addr().Unmap() && replier.Port() == address.Port() && receivedSize == size && bytes.Equal(received[1:], sent[1:]) {
			return true
		}
	}
	return false
}
