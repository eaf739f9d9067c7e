package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"treecast/client"
)

type searchCommand struct {
	ConfigFlag
	Query *string `arg:"" optional:"" help:"Words that must all occur, \"whole words or phrases\", lang:CODE, OR, NOT and parentheses. Letter case and accents are ignored."`
	Tag   string  `help:"Search only this channel."`
	Limit uint    `placeholder:"N" help:"Stop after N matches. Default: no limit."`
	Watch string  `placeholder:"NAME" help:"Search only the matches of this watch, or with '*' of any watch."`
	FilterFlags
	GroupFlag
	EntryFormatFlag
}

// Validate requires a query or a watch.
func (command *searchCommand) Validate() error {
	if command.Query == nil && command.Watch == "" {
		return errors.New(`expected "<query>" or --watch`)
	}
	return nil
}

func (command *searchCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	catchUpErr := waitForCatchUp(nodeClient)
	printEntry, output := command.newPrinter()
	var matchCount uint
	filter := client.Filter{Match: *cmp.Or(command.Query, new("")), Tag: command.Tag, Watch: command.Watch, HasFingerprints: command.Group}
	for entry, err := range nodeClient.Search(context.Background(), command.completeFilter(filter)) {
		if err != nil {
			return err
		}
		// The next match can be seconds away.
		if err := cmp.Or(printEntry(entry), output.Flush()); err != nil {
			return err
		}
		if entry.Gap == nil {
			if matchCount++; matchCount == command.Limit {
				break
			}
		}
	}
	return catchUpErr
}

// catchUpTimeout covers the catch-up after a restart, and keeps the log of an offline desk searchable.
const catchUpTimeout = 5 * time.Second

// waitForCatchUp returns an error if the node's log may still be incomplete after catchUpTimeout.
func waitForCatchUp(nodeClient *client.Client) error {
	for deadline := time.Now().Add(catchUpTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if status, err := nodeClient.GetStatus(context.Background()); err != nil || !status.IsCatchingUp {
			return err
		}
	}
	return errors.New("the result may be incomplete, because the node is offline or still fetches what it has missed; repeat the command later")
}
