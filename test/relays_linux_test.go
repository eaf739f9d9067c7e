package test

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// serveConnections runs handle for each connection to address, until the test ends.
func serveConnections(t *testing.T, address string, handle func(net.Conn)) {
	listener, err := net.Listen("tcp", address)
	checkNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				handle(connection)
			}()
		}
	}()
}

func checkListShowsTheRelays(t *testing.T) {
	network, relays := startNetworkOfRelays(t, 6)
	admin, stopped, unforwarded := network.Operator, relays[0], relays[1]
	network.WaitForMembers(8, admin, network.JoinDesk("North", admin.Run("operator", "invite", "North", "--domain", "Hoster A"), "--relay", "yes"))
	admin.Run("operator", "invite", "Later")
	var list struct {
		Desks          []struct{ Name, Address, Status, Version string }
		CountsByDomain map[string]map[string]int `json:"counts_by_domain"`
	}
	checkNoError(t, json.Unmarshal([]byte(admin.Run("operator", "list", "--json", "--state", "member")), &list))
	addresses := map[string]string{}
	for _, desk := range list.Desks {
		if addresses[desk.Name] = desk.Address; desk.Version == "" || desk.Status == "offline" {
			t.Errorf("the list has %+v; expected only running relays", desk)
		}
	}

	stopped.Stop()
	// The relay moves to another port, to which only TCP is forwarded.
	unforwarded.Stop()
	configFile, listenAddress := filepath.Join(unforwarded.Home, ".treecast/node.toml"), fmt.Sprint("127.0.0.1:", network.TakePort())
	settings, err := os.ReadFile(configFile)
	checkNoError(t, err)
	checkNoError(t, os.WriteFile(configFile, fmt.Appendf(nil, "listen_address = %q\n%s", listenAddress, settings), 0o600))
	serveConnections(t, addresses[unforwarded.Name], func(outer net.Conn) {
		if inner, err := net.Dial("tcp", listenAddress); err == nil {
			defer inner.Close()
			go func() { _, _ = io.Copy(outer, inner) }()
			_, _ = io.Copy(inner, outer)
		}
	})
	unforwarded.Launch()
	admin.WaitForOutput(unforwarded.Name, "operator", "list", "--status", "excluded")
	admin.WaitForOutput(`"counts":{"excluded":1,"offline":1,"online":6,"outdated":0}`, "operator", "list", "--json")
	checkOutput := func(pattern string, flags ...string) {
		if output := admin.Run(append([]string{"operator", "list"}, flags...)...); !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("list %q does not match %q:\n%s", flags, pattern, output)
		}
	}
	checkOutput(`^name.*\nrelay 0 .* offline *\nrelay 1 .* excluded +\S+\n\nversion (?s:.*)\n127.0.0.0/24 +2 +0 +1 +1 +0\n`, "--status", "offline,excluded")
	checkOutput(`email\nNorth,member,.*,Hoster A,\n$`, "--csv", "--domain", "HOSTER a", "--version", list.Desks[0].Version)
	checkOutput(`^name.*\n$`, "--version", "v99")

	// An earlier release refuses the protocol of the operator's call.
	serveConnections(t, addresses[stopped.Name], func(connection net.Conn) {
		_ = tls.Server(connection, &tls.Config{NextProtos: []string{"treecast/2"}}).Handshake()
	})
	checkNoError(t, json.Unmarshal([]byte(admin.Run("operator", "list", "--json")), &list))
	if counts := list.CountsByDomain["127.0.0.0/24"]; !maps.Equal(counts, map[string]int{"online": 5, "offline": 0, "excluded": 1, "outdated": 1}) {
		t.Errorf("the subnet's counts are %v; expected one excluded and one outdated relay", counts)
	}
	admin.Stop()
	checkOutput(`^name.*\ndirectory .* offline *\n\n`, "--status", "offline")
	admin.CheckRefusal("exclusions are unknown", "operator", "list", "--status", "excluded")
}
