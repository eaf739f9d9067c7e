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
	admin := network.Operator
	admin.Stop()
	port := admin.Config.APIAddress.Port() - 1
	admin.Service = append(admin.Service, "--metrics-address", fmt.Sprint("0.0.0.0:", port))
	admin.Launch()
	// Only the wildcard covers this address.
	waitUntil(network.Context(), t, "the added address answers", func() bool {
		connection, err := net.Dial("tcp", fmt.Sprint("127.0.0.2:", port))
		return err == nil && connection.Close() == nil
	})
	time.Sleep(4 * time.Second) // A second listener would retry its bind for 2 s.
	admin.Run("operator", "status")
	admin.Stop()
}

func TestRootWritesNoFileBesideThoseOfAnotherUser(t *testing.T) {
	t.Parallel()
	network := startManagedNetwork(t)
	admin, north := network.Operator, network.AdmitDesk("North", "--relay", "no")
	invitation := admin.Run("operator", "rotate", "North")
	north.WaitForStatus("it handles signals", func(client.Status) bool { return true })
	north.Stop()
	for _, path := range []string{
		filepath.Join(admin.Home, ".treecast-operator/registry.db"),
		filepath.Join(north.Home, ".treecast/node.toml"), north.Config.KeyFile + ".pending",
	} {
		if err := os.Chown(path, 65534, 65534); os.Geteuid() == 0 {
			checkNoError(t, err)
		}
	}
	admin.Run("operator", "backup", "backup")
	if os.Geteuid() != 0 { // The files are still this user's own.
		admin.Run("operator", "invite", "South")
		return
	}
	admin.CheckRefusal("sudo -Hu", "operator", "invite", "South")
	admin.CheckRefusal("sudo -Hu", "operator", "serve")
	north.CheckRefusal("sudo -Hu", "join", invitation)
	north.CheckRefusal("sudo -Hu", "node")
}

func TestImportThatPrintedNothingMarksNoDeskAsInvited(t *testing.T) {
	t.Parallel()
	admin := startManagedNetwork(t).Operator
	checkNoError(t, os.WriteFile(filepath.Join(admin.Home, "desks.csv"), []byte("name\nNorth\n"), 0o600))
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	checkNoError(t, err)
	defer full.Close()
	arguments := []string{"operator", "invite", "--csv", "desks.csv"}
	command := admin.NewCommand(arguments...)
	if command.Stdout = full; command.Run() == nil {
		t.Fatal("the import succeeded without its output")
	}
	for _, expected := range []string{",yes\n", ",no\n"} {
		if output := admin.Run(arguments...); !strings.HasSuffix(output, expected) {
			t.Errorf("the output is %q; expected it to end with %q", output, expected)
		}
	}
}
