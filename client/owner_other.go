//go:build !linux

package client

import "net"

func findPeerOwner(net.Conn) (userID uint32, isKnown bool, err error) { return 0, false, nil }
