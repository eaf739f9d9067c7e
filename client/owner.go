package client

import (
	"fmt"
	"net"
	"net/http"
	"os"
)

// isSystemAccount reports whether only an administrator can start a program as userID:
// root, a service's account, one of systemd's dynamic users, or nobody.
func isSystemAccount(userID uint32) bool {
	return userID < 1000 || userID >= 61184 && userID <= 65534
}

// checkListenerOwner refuses a connection to a local program of another user, unless that user runs the
// node. Such a program can forward a valid proof from the port of a stopped tunnel or a moved node.
func checkListenerOwner(connection net.Conn, proof nodeProof) error {
	userID, isKnown, err := findPeerOwner(connection)
	if err != nil || !isKnown || userID == uint32(os.Geteuid()) || isSystemAccount(userID) || proof.isNodeOwner(userID) {
		return err
	}
	return &Error{Code: CodeForbidden, StatusCode: http.StatusForbidden, Message: fmt.Sprintf(
		"the listener at %s belongs to the user ID %d, so it got no request; expected your own, the node's or a system account",
		connection.RemoteAddr(), userID)}
}
