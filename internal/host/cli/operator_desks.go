package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"treecast/internal/admin/operator"
)

const timeLayout = time.DateTime + " MST"

// LifetimeFlag is the flag of the commands that issue invitations.
type LifetimeFlag struct {
	Expires time.Duration `default:"168h" help:"How long an invitation is valid."`
}

type inviteCommand struct {
	LifetimeFlag
	CSV     string `placeholder:"FILE" xor:"domain,relay" help:"Invite the desks in this file, with the column name and optionally email, domain and relay. Prints CSV."`
	Domain  string `placeholder:"NAME" xor:"domain" help:"The desk's failure domain, such as its hosting provider. Default: its subnet."`
	NoRelay bool   `xor:"relay" help:"Do not let the desk relay."`
	Renew   bool   `help:"Also replace invitations that are still open. The earlier ones stop working."`
	Name    string `arg:"" optional:"" help:"The desk's name. Other desks see it only on the questions that this desk signs."`
}

// Validate implements kong's check of a command's arguments.
func (command *inviteCommand) Validate() error {
	if (command.CSV == "") == (command.Name == "") {
		return errors.New("expected either a desk's name or --csv FILE")
	}
	return nil
}

func (command *inviteCommand) Run(state *operator.Operator) error {
	if command.CSV != "" {
		return command.inviteFromFile(state)
	}
	results, err := state.Invite([]operator.Invitee{{Name: command.Name, Domain: command.Domain, IsRelayBarred: command.NoRelay}}, command.Expires, command.Renew)
	if err != nil {
		return err
	}
	if result := results[0]; result.Invitation == nil {
		return fmt.Errorf("the desk %q exists, in state %s; for a new invitation run: treecast operator rotate %[1]q", result.Name, result.GetState(time.Now()))
	}
	defer warnOfUnlistedReplacements(state, results...)
	return printInvitation(os.Stdout, results[0])
}

// warnOfUnlistedReplacements waits for the chain to list the cancellation of earlier invitations. The new ones are valid either way.
func warnOfUnlistedReplacements(state *operator.Operator, results ...operator.Issued) {
	if slices.ContainsFunc(results, func(result operator.Issued) bool { return result.HasCancelled }) {
		warnOfUnlistedCancellation(state)
	}
}

func warnOfUnlistedCancellation(state *operator.Operator) {
	if err := state.CheckCancellation(context.Background()); err != nil {
		printRisk(fmt.Sprintf("%v. Only this disk records the cancellation, so repeat it if you restore a snapshot", err))
	}
}

func printInvitation(output io.Writer, result operator.Issued) error {
	fmt.Fprintf(os.Stderr, "Send this to %q privately. It works once, until %s, with \"treecast join INVITATION\".\n", result.Name, result.InvitationExpiry.Format(timeLayout))
	if _, err := fmt.Fprintln(output, result.Invitation); err != nil {
		return fmt.Errorf("the invitation is stored and replaces any earlier one, but was not printed: %w; "+
			"for a new one run: treecast operator rotate %q", err, result.Name)
	}
	return nil
}

func (command *inviteCommand) inviteFromFile(state *operator.Operator) error {
	file, err := os.Open(command.CSV)
	if err != nil {
		return err
	}
	defer file.Close()
	invitees, ignoredHeaders, err := operator.ParseInvitees(file)
	if err != nil {
		return fmt.Errorf("%s: %w", command.CSV, err)
	}
	if len(ignoredHeaders) > 0 {
		fmt.Fprintf(os.Stderr, "Ignored the columns %.100q.\n", ignoredHeaders)
	}
	results, err := state.InviteList(invitees, command.Expires, command.Renew)
	if err != nil {
		return err
	}
	reportCorrections(results)
	defer warnOfUnlistedReplacements(state, results...)
	rows := [][]string{{"name", "email", "invitation", "expires", "new"}}
	newCount := 0
	for _, result := range results {
		if result.Invitation == nil {
			continue
		}
		isNew := "no"
		if result.IsUnprinted {
			isNew = "yes"
			newCount++
		}
		expiry := result.InvitationExpiry.Format(timeLayout)
		rows = append(rows, []string{result.Name, result.Email, result.Invitation.String(), expiry, isNew})
	}
	if err := writeCSV(rows); err != nil {
		return fmt.Errorf("the invitations were not printed; repeat the command: %w", err)
	}
	if err := state.ConfirmPrinted(results); err != nil {
		fmt.Fprintf(os.Stderr, "The invitations are valid, but the next import marks them as new again: %v\n", err)
	}
	fmt.Fprintf(os.Stderr, "Invited %d desks, and skipped %d that have joined or are revoked.\n",
		newCount, len(results)-len(rows)+1)
	if repeatCount := len(rows) - 1 - newCount; repeatCount > 0 {
		fmt.Fprintf(os.Stderr, "%d desks were invited before, and have \"no\" in the column \"new\". "+
			"The earlier invitation or this one admits each, once.\n", repeatCount)
	}
	if desks, err := state.ListDesks(); err == nil && operator.CountUnnamedMembers(desks) > 0 {
		fmt.Fprintln(os.Stderr, `Some of these desks may be members already, which "treecast operator list" shows as `+
			`"recovered ...". "treecast operator identify" names each, and cancels its invitation.`)
	}
	return nil
}

// reportCorrections names the desks whose row differs from what the registry had.
func reportCorrections(results []operator.Issued) {
	for _, result := range results {
		if result.IsCorrected {
			fmt.Fprintf(os.Stderr, "Changed the email, domain or relay of %q, as in the file.\n", result.Name)
		}
		if result.IsRelayBarred && result.IsRelay() {
			fmt.Fprintf(os.Stderr, "%q stays a relay until it joins with a new invitation: treecast operator rotate %[1]q\n", result.Name)
		}
	}
}

// writeCSV starts with a byte order mark, by which spreadsheets recognize UTF-8.
func writeCSV(rows [][]string) error {
	fmt.Print("\ufeff")
	return csv.NewWriter(os.Stdout).WriteAll(rows)
}

type revokeCommand struct {
	Names []string `arg:"" name:"NAME" sep:"none" help:"The desks' names."`
}

func (command *revokeCommand) Run(state *operator.Operator) error {
	if err := state.Revoke(command.Names); err != nil {
		return err
	}
	quorumErr := checkDirectoryRevocation(state, command.Names)
	if err := state.CheckRevocation(context.Background()); err != nil {
		return errors.Join(fmt.Errorf("the revocation is stored, but may have no effect until a roster reaches the network: %w", err), quorumErr)
	}
	if quorumErr != nil {
		return quorumErr
	}
	if network, err := state.ReadNetwork(); err == nil && network.Serial == 0 {
		warnOfUnlistedCancellation(state)
	}
	fmt.Println("Stored the revocation.", publicationNote)
	return nil
}

type treeRateCommand struct {
	Name string `arg:"" help:"The desk's name."`
	Rate int    `arg:"" help:"The factor for its trees per round, from 1 to 8."`
}

func (command *treeRateCommand) Run(state *operator.Operator) error {
	if err := state.SetTreeRate(command.Name, command.Rate); err != nil {
		return err
	}
	fmt.Println("Stored the tree rate.", publicationNote)
	return nil
}

type rotateCommand struct {
	LifetimeFlag
	Relay bool   `help:"Let the desk relay, although it was invited with --no-relay or relay=no."`
	Name  string `arg:"" help:"The desk's name. \"directory\" replaces the key of your own node, with no invitation."`
}

func (command *rotateCommand) Run(state *operator.Operator) error {
	if operator.IsDirectoryName(command.Name) {
		// Members get the roster only through the links of the old key.
		if health, err := state.FetchHealth(); err != nil || !health.IsReady {
			return errors.New("the directory node must be running and ready to replace its key; see \"treecast operator status\"")
		}
		if err := state.RotateDirectoryKey(); err != nil {
			return err
		}
		if network, err := state.ReadNetwork(); err == nil && network.IsDirectoryKeyDue {
			fmt.Println("The directory node gets a new key once readmitted relays are back, because they know only its present one. Then make a new backup.")
			return nil
		}
		fmt.Println("Created a new key for the directory node; make a new backup.", publicationNote)
		return nil
	}
	rotate := state.Rotate
	if command.Relay {
		rotate = state.RotateAsRelay
	}
	result, err := rotate(command.Name, command.Expires)
	if err != nil {
		return err
	}
	warnOfDirectoryRotation(state, command.Name)
	defer warnOfUnlistedReplacements(state, result)
	return printInvitation(os.Stdout, result)
}
