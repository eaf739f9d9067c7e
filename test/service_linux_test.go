package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"treecast/client"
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
	north.waitForStatus("it handles signals", func(client.Status) bool { return true })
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

func TestImportThatPrintedNothingMarksNoDeskAsInvited(t *testing.T) {
	t.Parallel()
	admin := startManagedNetwork(t).operator
	checkNoError(t, os.WriteFile(filepath.Join(admin.home, "desks.csv"), []byte("name\nNorth\n"), 0o600))
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	checkNoError(t, err)
	defer full.Close()
	arguments := []string{"operator", "invite", "--csv", "desks.csv"}
	command := admin.newCommand(arguments)
	if command.Stdout = full; command.Run() == nil {
		t.Fatal("the import succeeded without its output")
	}
	for _, expected := range []string{",yes\n", ",no\n"} {
		if output := admin.run(arguments...); !strings.HasSuffix(output, expected) {
			t.Errorf("the output is %q; expected it to end with %q", output, expected)
		}
	}
}
