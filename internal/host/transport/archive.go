package transport

import (
	"context"
	"crypto/tls"
	"net"

	"treecast/internal/format/roster"
)

// archiveProtocol is that of a connection on which a member fetches one piece from a holder.
const archiveProtocol = "treecast-archive/1"

// SetArchiveHandler takes the function that answers CallHolder, on a goroutine for each call. It must precede Start.
func (transport *Transport) SetArchiveHandler(handle func(caller roster.Index, session net.Conn)) {
	transport.handleArchive = handle
}

func (transport *Transport) answerArchiveCall(session *tls.Conn) {
	if caller, err := transport.identity.identifyMember(session.ConnectionState()); err == nil && transport.handleArchive != nil {
		transport.handleArchive(caller, session)
	}
}

// CallHolder runs exchange on a connection to holder, which closes when ctx ends. It may be called concurrently with any method.
func (transport *Transport) CallHolder(ctx context.Context, holder roster.Index, exchange func(session net.Conn) error) error {
	_, err := transport.callRelay(ctx, holder, transport.identity.newClientConfig(holder, archiveProtocol), func(session *tls.Conn) error {
		return exchange(session)
	})
	return err
}
