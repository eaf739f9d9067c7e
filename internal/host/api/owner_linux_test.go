package api

import (
	"net"
	"os"
	"syscall"
	"testing"

	"treecast/client"
)

// foreignListener gives its sockets the owner userID, which needs root.
type foreignListener struct {
	*net.TCPListener
	userID int
}

func setSocketOwner(socket syscall.Conn, userID int) error {
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(descriptor uintptr) { err = syscall.Fchown(int(descriptor), userID, -1) })
	}
	return err
}

func (listener foreignListener) Accept() (net.Conn, error) {
	connection, err := listener.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return connection, setSocketOwner(connection, listener.userID)
}

func TestForwarderOfAnotherUserGetsNoToken(t *testing.T) {
	isAllowedByUserID := map[int]bool{os.Geteuid(): true}
	if os.Geteuid() == 0 {
		isAllowedByUserID[33], isAllowedByUserID[1234], isAllowedByUserID[100000] = true, false, false
	}
	node := newFixture(t, &fakeBackend{})
	for userID, isAllowed := range isAllowedByUserID {
		for _, hasKeepAlive := range []bool{true, false} {
			proxy := newForwarder(t, node.server, "")
			listener := foreignListener{proxy.Listener.(*net.TCPListener), userID}
			if err := setSocketOwner(listener, userID); err != nil {
				t.Fatal(err)
			}
			proxy.Listener = listener
			proxy.Config.SetKeepAlivesEnabled(hasKeepAlive)
			proxy.Start()
			if err := requestStatus(t, client.New(proxy.URL, testToken)); (err == nil) != isAllowed || proxy.hasToken.Load() != isAllowed {
				t.Errorf("user %d, keep-alive %t: the error is %v, and the token was sent: %t", userID, hasKeepAlive, err, proxy.hasToken.Load())
			}
		}
	}
}
