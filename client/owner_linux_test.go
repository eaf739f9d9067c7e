package client

import (
	"net"
	"os"
	"testing"
)

func TestPeerOwnerIsFoundBeforeAndAfterTheAccept(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	checkOwner := func(stage string) {
		if userID, isKnown, err := findPeerOwner(connection); err != nil || !isKnown || userID != uint32(os.Geteuid()) {
			t.Errorf("%s, findPeerOwner = %d, %t, %v; expected %d", stage, userID, isKnown, err, os.Geteuid())
		}
	}
	checkOwner("before the accept")
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	_ = listener.Close()
	checkOwner("after the listener has closed")
}
