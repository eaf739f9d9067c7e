package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"treecast/internal/admin/operator"
	"treecast/internal/format/roster"
	"treecast/internal/host/wait"
)

// directoryReadyTimeout is how long recover waits for a service that has just started.
const directoryReadyTimeout = 30 * time.Second

type backupCommand struct {
	Destination string `arg:"" name:"DIR" help:"The directory to create. It holds the signing key, so keep it secret."`
}

func (command *backupCommand) Run(state *operator.Operator) error {
	return state.Backup(command.Destination)
}

type recoverCommand struct {
	Roster string `placeholder:"PATH" help:"A copy of the directory data/rosters of a connected member that you trust, or of its newest file. Needed if members refuse the directory node, as they do if its key is older than theirs."`
	Undo   bool   `help:"Undo the roster even if its signing key is newer than the backup. Use it if that key was stolen."`
}

func (command *recoverCommand) Run(state *operator.Operator) (err error) {
	if command.Roster != "" {
		err = state.ImportRoster(command.Roster)
	} else {
		err = waitForPresentRoster(state)
	}
	if err != nil {
		return err
	}
	recovery, err := state.Recover(command.Undo)
	if err != nil {
		return err
	}
	printRecovery(recovery, state.GetRosterFile())
	return nil
}

// waitForPresentRoster returns once the directory node is ready. Any other node may have
// a roster that the network has replaced.
func waitForPresentRoster(state *operator.Operator) error {
	if network, err := state.ReadNetwork(); err != nil || network.Serial == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), directoryReadyTimeout)
	defer cancel()
	for {
		health, err := state.FetchHealth()
		if err == nil && health.IsReady {
			return nil
		}
		if wait.Sleep(ctx, time.Second) != nil {
			return errors.Join(err, errors.New("the directory node is not ready, so its roster may be obsolete, and "+
				"nothing was changed. If it is still catching up, repeat the command later. If its key was "+
				"replaced since the backup, get the directory data/rosters from a connected member, "+
				"and pass it as --roster"))
		}
	}
}

func printRecovery(recovery operator.Recovery, rosterFile string) {
	switch {
	case recovery.Serial == 0:
		fmt.Println("No roster is known that is newer than the backup.")
	case recovery.IsAdopted:
		fmt.Printf("Adopted the members of roster %d, %d of them new.\n", recovery.Serial, recovery.AddedCount)
	default:
		fmt.Printf("Undid roster %d, and revoked the %d members that it added. %s\n",
			recovery.Serial, recovery.AddedCount, publicationNote)
	}
	fmt.Println("Next:")
	if recovery.NeedsSigningKey {
		fmt.Println(`  - Run "treecast operator rotate-signing-key". The network has retired the backup's signing key.`)
	}
	if recovery.IsDirectoryShutOut {
		fmt.Printf("  - The directory node has a new key, which members do not know. Once the status shows\n"+
			"    a roster after %d, copy %s over the roster_file of one connected member.\n",
			recovery.Serial, rosterFile)
	}
	if recovery.UnnamedCount > 0 {
		fmt.Printf("  - Name each member that is listed as \"recovered ...\" (%d in all) with "+
			"\"treecast operator identify\".\n",
			recovery.UnnamedCount)
	}
	fmt.Println(`  - Compare "treecast operator list" and "parameters" with your changes since the backup,`)
	fmt.Println("    and repeat any that is missing.")
	fmt.Println("  - Invite the desks that have not joined again. Their earlier invitations are cancelled.")
}

type identifyCommand struct {
	Index uint32 `arg:"" help:"The member's index. \"treecast status\" prints it at the desk."`
	Name  string `arg:"" help:"The desk's name."`
}

func (command *identifyCommand) Run(state *operator.Operator) error {
	desk, err := state.Identify(roster.Index(command.Index), command.Name)
	if err != nil {
		return err
	}
	fmt.Printf("Member %d is named %q, and its state is %s.\n", desk.Index, desk.Name, desk.GetState(time.Now()))
	return nil
}
