package enrollment

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"treecast/internal/host/transport"
)

// Source selects the address from which a desk calls. The service lists a relay at that address.
type Source struct {
	// IP is invalid if the system is to select one.
	IP netip.Addr
	// IsRelay asks for an address of the network's IP version that is not temporary.
	IsRelay bool
}

// hostError says why this host cannot be a member, although the service may be reachable.
type hostError struct{ error }

// dialService returns an authenticated connection, on which nothing has been sent.
func (client *Client) dialService(ctx context.Context, network string) (*tls.Conn, error) {
	dialer := transport.NewDialer(connectTimeout)
	if client.Source.IP.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: client.Source.IP.AsSlice()}
	} else if client.Source.IsRelay {
		dialer.Control = addStableSource(dialer.Control)
	}
	addresses := []string{client.service.Address}
	if client.OtherAddress != "" {
		addresses = append(addresses, client.OtherAddress)
	}
	connection, err := dialFirst(ctx, &tls.Dialer{NetDialer: dialer, Config: client.tlsConfig}, network, addresses)
	if err != nil {
		return nil, err
	}
	client.lastPath.Store(&[2]netip.Addr{getIP(connection.LocalAddr()), getIP(connection.RemoteAddr())})
	return connection.(*tls.Conn), nil
}

// dialFirst dials all addresses at once. It returns the first connection, or else the error of the first address.
func dialFirst(ctx context.Context, dialer *tls.Dialer, network string, addresses []string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, errs := make([]net.Conn, len(addresses)), make([]error, len(addresses))
	var dials sync.WaitGroup
	for index, address := range addresses {
		dials.Go(func() {
			if connections[index], errs[index] = dialer.DialContext(ctx, network, address); errs[index] == nil {
				cancel()
			}
		})
	}
	dials.Wait()
	first := slices.Index(errs, nil)
	if first < 0 {
		return nil, errs[0]
	}
	for index := first + 1; index < len(addresses); index++ {
		if errs[index] == nil {
			_ = connections[index].Close()
		}
	}
	return connections[first], nil
}

func getIP(address net.Addr) netip.Addr { return address.(*net.TCPAddr).AddrPort().Addr().Unmap() }

// GetLastPath returns the ends of the latest connection to the service, or zero values before the first.
func (client *Client) GetLastPath() (local, remote netip.Addr) {
	if path := client.lastPath.Load(); path != nil {
		return path[0], path[1]
	}
	return local, remote
}

type controlFunc = func(network, address string, raw syscall.RawConn) error

func addStableSource(control controlFunc) controlFunc {
	return func(network, address string, raw syscall.RawConn) (err error) {
		if network == "tcp6" {
			controlErr := raw.Control(func(socket uintptr) { err = preferStableSource(socket) })
			err = errors.Join(controlErr, err)
		}
		return errors.Join(err, control(network, address, raw))
	}
}

// dial implements http.Transport.DialTLSContext. A host name may have addresses of both
// IP versions, while all relays have the directory's.
func (client *Client) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	connection, err := client.dialService(ctx, "tcp")
	if err != nil {
		return nil, err
	}
	if err := checkServiceVersion(connection.ConnectionState()); err != nil {
		_ = connection.Close()
		return nil, err
	}
	directory := getDirectoryIP(connection.ConnectionState())
	if !directory.IsValid() ||
		directory.Is4() == getIP(connection.RemoteAddr()).Is4() {
		return connection, nil
	}
	network, version := "tcp6", "IPv6"
	if directory.Is4() {
		network, version = "tcp4", "IPv4"
	}
	if !hasRoute(directory) {
		_ = connection.Close()
		return nil, hostError{
			fmt.Errorf("the network's relays use %s, and this host has no %s connection", version, version),
		}
	}
	if client.Source.IsRelay {
		if other, err := client.dialService(ctx, network); err == nil {
			_ = connection.Close()
			return other, nil
		}
	}
	return connection, nil
}

// hasRoute sends nothing.
func hasRoute(ip netip.Addr) bool {
	socket, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: ip.AsSlice(), Port: 1})
	return err == nil && socket.Close() == nil
}
