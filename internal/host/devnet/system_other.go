//go:build !linux

package devnet

import (
	"net"
	"net/netip"
	"os/exec"
)

// killWithParent has no equivalent here. The process stays in its parent's process
// group, so signals from the terminal reach it.
func killWithParent(*exec.Cmd) {}

// addTCPPort only checks that address is free, because a bound socket would keep
// the node from listening.
func (*reservation) addTCPPort(address netip.AddrPort) error {
	probe, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	return probe.Close()
}
