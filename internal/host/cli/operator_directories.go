package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"treecast/internal/admin/operator"
	"treecast/internal/format/chain"
)

type directoriesCommand struct {
	Show    showDirectoriesCommand    `cmd:"" default:"withargs" help:"Show the directories, which of them are live, and which one monitors. This is the default."`
	Appoint appointDirectoriesCommand `cmd:"" help:"Make 4 or 6 relays the directories. Without names, appoint the present ones again, as after the loss of a disk. It needs the operator key."`
	Replace replaceDirectoryCommand   `cmd:"" help:"Put another relay in one directory's place. It needs the operator key."`
}

type showDirectoriesCommand struct {
	JSON bool `help:"Print JSON."`
}

func (command *showDirectoriesCommand) Run(state *operator.Operator) error {
	set, err := state.SurveyDirectories(context.Background())
	if err != nil {
		return err
	}
	if command.JSON {
		return json.NewEncoder(os.Stdout).Encode(set)
	}
	if set.Epoch != 0 {
		printDirectories(set)
	}
	printWarnings(set.ListWarnings())
	return nil
}

func printDirectories(set operator.DirectorySet) {
	fmt.Printf("Epoch %d: %d of %d directories are live, and a checkpoint needs %d.\n", set.Epoch, set.LiveCount, len(set.Directories), set.Quorum)
	if !set.CheckpointTime.IsZero() {
		fmt.Printf("The newest checkpoint has height %d, and is from %s.\n", set.Height, set.CheckpointTime.Local().Format(timeLayout))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "name\tindex\tstate\tnotes")
	for _, directory := range set.Directories {
		var notes []string
		if directory.IsLeader {
			notes = append(notes, "leader")
		}
		if directory.IsMonitor {
			notes = append(notes, "monitor")
		}
		if directory.Cause != "" {
			notes = append(notes, directory.Cause)
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", directory.Name, directory.Member, directory.State, strings.Join(notes, ", "))
	}
	_ = table.Flush() // Like the other prints, it fails only if the output is closed.
}

// AppointmentFlags are common to the commands that sign an epoch.
type AppointmentFlags struct {
	OperatorKey    string        `placeholder:"FILE" help:"The operator key. Default: operator.key in the state directory."`
	Wait           time.Duration `default:"20m" placeholder:"DURATION" help:"How long to wait for the new directories' first checkpoint. Default: 20m."`
	RebuildIndex   bool          `help:"Do not take the index of earlier tips from the present directories, as when they claim to have it but do not hand it over. This ends old channels."`
	DiscardHistory bool          `help:"Do not take the history from the relays, as when some claim to have it but do not hand it over. Desks offer the tips that they still have again, and every desk shows a gap."`
}

type appointDirectoriesCommand struct {
	AppointmentFlags
	Names []string `arg:"" optional:"" name:"NAME" sep:"none" help:"The desks' names. \"directory\" is your own node."`
}

func (command *appointDirectoriesCommand) Run(state *operator.Operator) error {
	return command.applyChange(state, operator.DirectoryChange{Names: command.Names})
}

type replaceDirectoryCommand struct {
	AppointmentFlags
	Old string `arg:"" name:"OLD" help:"The name of the desk that is a directory."`
	New string `arg:"" name:"NEW" help:"The name of the desk that takes its place."`
}

func (command *replaceDirectoryCommand) Run(state *operator.Operator) error {
	return command.applyChange(state, operator.DirectoryChange{Replaced: command.Old, Successor: command.New})
}

func (flags AppointmentFlags) applyChange(state *operator.Operator, change operator.DirectoryChange) error {
	ctx, stop := newSignalContext()
	defer stop()
	ctx, cancel := context.WithTimeoutCause(ctx, flags.Wait, fmt.Errorf("--wait %s has passed; see \"treecast operator directories\"", flags.Wait))
	defer cancel()
	change.OperatorKeyFile, change.RebuildsIndex = cmp.Or(flags.OperatorKey, state.GetOperatorKeyFile()), flags.RebuildIndex
	change.DiscardsHistory = flags.DiscardHistory
	change.ReportKeptKey = func(name string) {
		fmt.Fprintf(os.Stderr, "Warning: %q does not answer, so it keeps its checkpoint key; if that may be stolen, replace this directory.\n", name)
	}
	epoch, err := state.AppointDirectories(ctx, change)
	if epoch != nil && epoch.IndexSource == chain.IndexFromFloor {
		fmt.Println("The directories rebuild the index of earlier tips from the relays' history. Channels whose last tip is older than that history end.")
	}
	if epoch != nil && epoch.Gap.Until > epoch.Base.Time {
		fmt.Println("The relays cannot rule out that accepted tips were lost, so every desk shows a gap.")
	}
	if epoch.LacksHandover() {
		fmt.Fprintln(os.Stderr, "Warning: the previous directory has not handed over, so whoever has its database can make each desk show false gaps at this change.")
	}
	if err != nil {
		return err
	}
	fmt.Printf("Published epoch %d after checkpoint %d, and its %d directories are signing.\n", epoch.Number(), epoch.Base.Height, len(epoch.GetTerm().Directories))
	if change.Replaced != "" {
		fmt.Printf("%q is one of them, and %q is not.\n", change.Successor, change.Replaced)
	}
	// An error would suggest repeating the command, which signs another epoch.
	if activation, err := state.WaitForGrants(ctx, epoch); err != nil {
		fmt.Fprintf(os.Stderr, "Warning: new directories may lack the token key, without which a flood can block desks: %v.\n", err)
	} else if !activation.IsZero() {
		fmt.Printf("They can issue tokens from %s. Keep your own node running until then.\n", activation.Local().Format(timeLayout))
	}
	return nil
}

// checkDirectoryRevocation warns if revoked desks are directories, and returns an error if that costs the quorum.
func checkDirectoryRevocation(state *operator.Operator, names []string) error {
	loss, err := state.AssessDirectoryLoss(names)
	if err != nil {
		return fmt.Errorf("the revocation is stored, but its effect on the directories is unknown: %w", err)
	}
	if len(loss.Names) == 0 {
		return nil
	}
	effect := fmt.Sprintf("without %q, %d live directories remain, and acceptance needs %d; replace them now with \"treecast operator directories\"",
		loss.Names, loss.RemainingCount, loss.Quorum)
	if loss.RemainingCount < loss.Quorum {
		return fmt.Errorf("the revocation is stored, and tips stay pending once it takes effect: %s", effect)
	}
	fmt.Fprintf(os.Stderr, "Warning: %s.\n", effect)
	return nil
}

func warnOfDirectoryRotation(state *operator.Operator, name string) {
	// The invitation must be printed whatever the error, and the service's status warns too.
	if loss, _ := state.AssessDirectoryLoss([]string{name}); len(loss.Names) > 0 {
		fmt.Fprintf(os.Stderr, "Warning: %q is a directory. Without it, %d live ones remain, and acceptance needs %d. "+
			"If it does not keep its data directory, run \"treecast operator directories appoint\" once it has joined; if it stops relaying, replace it.\n",
			loss.Names[0], loss.RemainingCount, loss.Quorum)
	}
}
