package devnet

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
)

// killWithParent makes the kernel kill the command's process when the thread that
// starts it exits.
func killWithParent(command *exec.Cmd) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = &syscall.SysProcAttr{}
	}
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
}

// addTCPPort binds address with SO_REUSEADDR and does not listen. The node can
// still listen there, but the kernel gives the port to no outgoing connection, so
// a base port within the ephemeral range works too.
func (ports *reservation) addTCPPort(address netip.AddrPort) error {
	family := syscall.AF_INET6
	var socketAddress syscall.Sockaddr = &syscall.SockaddrInet6{Port: int(address.Port()), Addr: address.Addr().As16()}
	if address.Addr().Is4() {
		family, socketAddress = syscall.AF_INET, &syscall.SockaddrInet4{Port: int(address.Port()), Addr: address.Addr().As4()}
	}
	descriptor, err := syscall.Socket(family, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err == nil {
		ports.sockets = append(ports.sockets, os.NewFile(uintptr(descriptor), address.String()))
		err = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err == nil {
		err = syscall.Bind(descriptor, socketAddress)
	}
	if err != nil {
		return fmt.Errorf("bind tcp %s: %w", address, err)
	}
	return nil
}
