package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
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

// Run waits for the roster of the directory node's new key, for as long as the service is about to publish it.
func (command *backupCommand) Run(state *operator.Operator) error {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := state.Backup(command.Destination)
		if !errors.Is(err, operator.ErrDirectoryKeyUnpublished) {
			return err
		}
		if isFirstAttempt {
			fmt.Fprintln(os.Stderr, "Waiting for the roster that lists the directory node's new key.")
		}
		if obstacle := state.CheckPublisher(context.Background()); obstacle != nil {
			return errors.Join(err, obstacle)
		}
		time.Sleep(time.Second)
	}
}

type recoverCommand struct {
	Roster    string `placeholder:"PATH" xor:"roster" help:"A copy of the directory data/rosters of a connected member that you trust, or of its newest file. Needed if members refuse the directory node, as they do if its key is older than theirs, or a roster that lacks one of their revocations."`
	Undo      bool   `xor:"undo" help:"Undo the roster even if its signing key is newer than the backup. Use it if that key was stolen."`
	NoNetwork bool   `xor:"roster,undo" help:"Confirm that the network has never started, or that so many relays are gone for good that the service proves no majority, which can be so from 40% on. The service then publishes and admits desks without having reached a majority, as far as the directories list its changes. If a member has a newer roster than this state, this can split the network."`
}

func (command *recoverCommand) Run(state *operator.Operator) (err error) {
	if command.NoNetwork {
		if err = state.ConfirmNoNetwork(); err == nil {
			fmt.Printf("The service now publishes and admits desks without having reached a majority of the relays.\n"+
				"If half of the directories are gone too, revoke the lost relays, and run \"treecast operator directories appoint\".\n"+
				"If it is not running, start it within %.0f minutes.\n", operator.NoNetworkLifetime.Minutes())
		}
		return err
	}
	if command.Roster != "" {
		err = state.ImportRoster(command.Roster)
	} else {
		err = waitForPresentRoster(state)
	}
	if err != nil {
		return err
	}
	recovery, err := state.Recover(command.Undo)
	if command.Roster != "" && errors.Is(err, operator.ErrNothingToRecover) {
		fmt.Println("Stored the roster. This registry has signed it, so nothing else was changed.")
		return nil
	}
	if err != nil {
		return err
	}
	printRecovery(recovery, state.GetRosterFile())
	if recovery.LacksRelays {
		return fmt.Errorf("the recovery is stored, but no roster can be published until %d members relay; "+
			"readmit or invite more", roster.MinRelayCount)
	}
	return nil
}

// waitForPresentRoster returns once the directory node is ready, and downloads no roster. Any other
// node may have a roster that the network has replaced.
func waitForPresentRoster(state *operator.Operator) error {
	if network, err := state.ReadNetwork(); err != nil || network.Serial == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), directoryReadyTimeout)
	defer cancel()
	for {
		health, err := state.FetchHealth()
		if err == nil && state.HasPresentRoster(health) {
			return nil
		}
		if wait.Sleep(ctx, time.Second) != nil {
			return errors.Join(err, errors.New("the directory node is not ready, so its roster may be obsolete, and "+
				"nothing was changed. If it is still catching up, repeat the command later. If its key, or those of the relays, were "+
				"replaced since the backup, or if it warns roster_refused, get the directory data/rosters from a connected member, "+
				"and pass it as --roster. If half of the relays are gone for good, do the same, and then run recover --no-network"))
		}
	}
}

func printRecovery(recovery operator.Recovery, rosterFile string) {
	switch {
	case recovery.Serial == 0:
		fmt.Println("No roster is known that is newer than the backup.")
	case recovery.IsFork:
		fmt.Printf("Merged the revocations of roster %d, and its %d further members. %s\n", recovery.Serial, recovery.AddedCount, publicationNote)
	case recovery.IsAdopted:
		fmt.Printf("Adopted the members of roster %d, %d of them new.\n", recovery.Serial, recovery.AddedCount)
	default:
		fmt.Printf("Undid roster %d, and revoked the %d members that it added. %s\n",
			recovery.Serial, recovery.AddedCount, publicationNote)
	}
	for _, override := range recovery.ChangedOverrides {
		fmt.Printf("Kept the roster's %s=%s.\n", override.Name, override.Value)
	}
	fmt.Println("Next:")
	for _, value := range recovery.DroppedValues {
		fmt.Printf("  - The roster has another %s than this state. To keep it, run \"treecast operator set %[1]s=%s\".\n", value.Name, value.Value)
	}
	if len(recovery.DroppedIndexes) > 0 {
		fmt.Printf("  - The roster has other keys than this state at the indexes %v, and the next one shuts those keys out.\n"+
			"    Invite or rotate the desks whose \"treecast status\" shows such an index and a warning.\n", recovery.DroppedIndexes)
	}
	if recovery.NeedsSigningKey {
		fmt.Println(`  - Run "treecast operator rotate-signing-key". The network has a signing key that this state has not retired.`)
	}
	if recovery.IsDirectoryShutOut {
		fmt.Printf("  - The directory node has a new key, which members do not know. Once the status shows\n"+
			"    a roster after %d, copy %s over the roster_file of one connected member.\n", max(recovery.Serial, recovery.LastSerial), rosterFile)
	}
	if recovery.ReplacesLaterRosters {
		fmt.Printf("    The copy also replaces the rosters after %d, so repeat any revocation of yours that they had.\n"+
			"    If the member refuses it, recover again with that member's rosters.\n", recovery.Serial)
	} else if recovery.IsDirectoryShutOut {
		fmt.Printf("    If the roster_serial in its \"treecast status --json\" is above %d already, it refuses\n"+
			"    the copy. In that case, recover again with that member's rosters.\n", recovery.Serial)
	}
	printNames("These desks are shut out as unconfirmed, because the roster revokes them or lists another key.\n"+
		"    If you did that, run \"treecast operator revoke\" or \"rotate\" again. If you did not,\n"+
		"    \"treecast operator readmit\" restores the keys that this state has:", recovery.UnconfirmedNames)
	printNames("The roster lists these desks, but this state has revoked them, so the next roster shuts them out.\n"+
		"    If one has returned since its revocation, run \"treecast operator rotate\" for it again:", recovery.RevokedNames)
	printNames("The roster's signer has revoked these desks, and now this state does too. One that has returned since can be among\n"+
		"    the recovered members, so identify those first. To let another return, run \"treecast operator rotate\":", recovery.ForkRevokedNames)
	printNames("These members joined only at the other host, and are shut out because you have revoked a desk that may be one of them.\n"+
		"    Name each with \"treecast operator identify\", and then run \"treecast operator readmit --all\":", recovery.SuspendedNames)
	printNames("The roster has another key at the index of these desks, which may be another desk's.\n"+
		"    Name each with \"treecast operator identify\" if it is a member, and otherwise invite it again:", recovery.ReleasedNames)
	printNames("These members joined and were revoked since the backup. Before you import a list, name each with\n"+
		"    \"treecast operator identify\", or revoke it if it is in no list:", recovery.UnnamedRevocations)
	if recovery.UnnamedCount > 0 {
		fmt.Printf("  - Name each member that is listed as \"recovered ...\" (%d in all) with "+
			"\"treecast operator identify\".\n",
			recovery.UnnamedCount)
	}
	fmt.Println(`  - Compare "treecast operator list" and "parameters" with your changes since the backup,`)
	fmt.Println("    and repeat any that is missing.")
	if printNames("The roster shows only its latest revocations, so these desks may have been revoked. Before you invite any,\n"+
		"    repeat each revoke of a desk that had not joined, and then run \"treecast operator readmit --all\":", recovery.CancelledNames); !recovery.IsFork {
		fmt.Println("  - Invite the desks that have not joined again. Their earlier invitations are cancelled.")
	}
	fmt.Println(`  - Desks may still show earlier notices. Run "treecast operator notice withdraw --all", and post the current ones again.`)
	fmt.Println(`  - No backup has a directory's database. If "treecast operator directories" shows your node as erased or stopped,`)
	fmt.Println(`    run "treecast operator directories appoint".`)
}

func printNames(step string, names []string) {
	if len(names) > 0 {
		fmt.Println("  -", step)
	}
	for _, name := range names {
		fmt.Printf("      %q\n", name)
	}
}

type readmitCommand struct {
	All         bool     `help:"Readmit every unconfirmed desk, except those on which two merged copies of the state disagree. First revoke those that you had revoked or given a new key."`
	Invitations bool     `help:"Confirm the open invitations after a snapshot or a crash of the host. First repeat each revoke and rotate that the state lacks."`
	Names       []string `arg:"" optional:"" name:"NAME" sep:"none" help:"The desks' names."`
}

// Validate implements kong's check of a command's arguments.
func (command *readmitCommand) Validate() error {
	if command.All && command.Invitations || (command.All || command.Invitations) == (len(command.Names) > 0) {
		return errors.New("expected either the names of desks, --all or --invitations")
	}
	return nil
}

func (command *readmitCommand) Run(state *operator.Operator) error {
	if command.Invitations {
		count, err := state.ConfirmInvitations()
		if err == nil {
			fmt.Printf("Confirmed the invitations of %d desks.\n", count)
		}
		return err
	}
	count, err := state.Readmit(command.Names)
	if err != nil {
		return err
	}
	fmt.Printf("Readmitted %d desks. %s\n", count, publicationNote)
	if !command.All {
		return nil
	}
	desks, err := state.ListDesks()
	var contestedNames []string
	for _, desk := range desks {
		if desk.IsContested {
			contestedNames = append(contestedNames, desk.Name)
		}
	}
	printNames("These desks stay unconfirmed, because one copy of the state may have revoked them or replaced their keys.\n"+
		"    Run \"treecast operator revoke\", \"rotate\" or \"readmit\" with each name:", contestedNames)
	return err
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
