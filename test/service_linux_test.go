package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestWildcardMetricsAddressMayHaveTheDefaultPort(t *testing.T) {
	t.Parallel()
	network := startManagedNetwork(t)
	admin := network.operator
	admin.stop()
	port := admin.Config.APIAddress.Port() - 1
	admin.service = append(admin.service, "--metrics-address", fmt.Sprint("0.0.0.0:", port))
	admin.start()
	// Only the wildcard covers this address.
	waitUntil(network.ctx, t, "the added address answers", func() bool {
		connection, err := net.Dial("tcp", fmt.Sprint("127.0.0.2:", port))
		return err == nil && connection.Close() == nil
	})
	time.Sleep(4 * time.Second) // A second listener would retry its bind for 2 s.
	admin.run("operator", "status")
	admin.stop()
}

func TestRootWritesNoFileBesideThoseOfAnotherUser(t *testing.T) {
	t.Parallel()
	network := startManagedNetwork(t)
	admin, north := network.operator, network.admitDesk("North", "--relay", "no")
	invitation := admin.run("operator", "rotate", "North")
	north.stop()
	for _, path := range []string{
		filepath.Join(admin.home, ".treecast-operator/registry.db"),
		filepath.Join(north.home, ".treecast/node.toml"), north.Config.KeyFile + ".pending",
	} {
		if err := os.Chown(path, 65534, 65534); os.Geteuid() == 0 {
			checkNoError(t, err)
		}
	}
	admin.run("operator", "backup", "backup")
	if os.Geteuid() != 0 { // The files are still this user's own.
		admin.run("operator", "invite", "South")
		return
	}
	admin.checkRefusal("sudo -Hu", "operator", "invite", "South")
	admin.checkRefusal("sudo -Hu", "operator", "serve")
	north.checkRefusal("sudo -Hu", "join", invitation)
	north.checkRefusal("sudo -Hu", "node")
}
