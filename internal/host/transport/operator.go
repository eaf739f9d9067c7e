package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/netip"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// The operator calls a relay on its peer port. TLS authenticates only the relay; the handler authenticates the caller.
const (
	operatorProtocol    = "treecast-operator/1"
	operatorCallTimeout = 3 * time.Second
)

// SetOperatorHandler takes the function that answers CallRelay. It must precede Start.
func (transport *Transport) SetOperatorHandler(handle func(*tls.Conn)) {
	transport.handleOperator = handle
}

// findCallHandler returns the function that answers a connection with this protocol, or nil for a link.
func (transport *Transport) findCallHandler(protocol string) func(*tls.Conn) {
	switch {
	case protocol == checkProtocol:
		return transport.answerCheck
	case protocol == portTestProtocol:
		return transport.answerPortTest
	case protocol == archiveProtocol:
		return transport.answerArchiveCall
	case protocol == proxyProtocol:
		return transport.answerProxyCall
	case protocol == operatorProtocol && transport.handleOperator != nil:
		return func(session *tls.Conn) {
			_ = session.SetDeadline(time.Now().Add(operatorCallTimeout))
			transport.handleOperator(session)
		}
	}
	return nil
}

// CallRelay runs exchange on a connection to a relay that has proved its identity in members.
func CallRelay(ctx context.Context, members *roster.Roster, relay roster.Index, exchange func(*tls.Conn) error) error {
	return CallRelayAt(ctx, members, relay, netip.AddrPort{}, exchange)
}

// CallRelayAt is CallRelay, but dials address in place of the relay's listed one unless it is the zero value.
func CallRelayAt(ctx context.Context, members *roster.Roster, relay roster.Index, address netip.AddrPort, exchange func(*tls.Conn) error) error {
	if !members.GetListenAddress(relay).IsValid() {
		return fmt.Errorf("roster %d does not list it as a public relay", members.Serial)
	}
	var seed [keys.Size]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	identity, err := newLinkIdentity(Config{Roster: members, Keys: keys.NewMemberPrivate(seed)})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operatorCallTimeout)
	defer cancel()
	dialer := tls.Dialer{NetDialer: NewDialer(dialTimeout), Config: identity.newClientConfig(relay, operatorProtocol)}
	connection, err := dialer.DialContext(ctx, "tcp", cmp.Or(address, members.Member(relay).Address).String())
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) })()
	return exchange(connection.(*tls.Conn))
}
