package cli

import (
	"net"
	"net/url"
	"testing"

	"treecast/internal/testutil/require"
)

func TestOnlyALoopbackFailureSuggestsStartingTheNode(t *testing.T) {
	for address, expected := range map[net.Addr]bool{&net.TCPAddr{IP: net.IPv6loopback}: false, &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}: true, nil: true} {
		require.Equal(t, "the failure is remote", isRemoteFailure(&url.Error{Err: &net.OpError{Op: "dial", Addr: address}}), expected)
	}
}
