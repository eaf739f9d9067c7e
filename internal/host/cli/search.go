package cli

import (
	"cmp"
	"context"

	"treecast/client"
)

type searchCommand struct {
	ConfigFlag
	Query string `arg:"" help:"Words that must all occur, \"whole words or phrases\", OR, NOT and parentheses. Letter case and accents are ignored."`
	Tag   string `help:"Search only this channel."`
	Limit uint   `placeholder:"N" help:"Stop after N matches. Default: no limit."`
	EntryFormatFlag
}

func (command *searchCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	printEntry, output := command.newPrinter()
	var matchCount uint
	for entry, err := range nodeClient.Search(context.Background(), client.Filter{Match: command.Query, Tag: command.Tag}) {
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
	return nil
}
