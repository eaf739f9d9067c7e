package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"text/tabwriter"

	"treecast/client"
)

type excludeCommand struct {
	Add    excludeAddCommand    `cmd:"" help:"Save an exclusion under a name, or replace that name's query."`
	List   excludeListCommand   `cmd:"" help:"List the exclusions."`
	Remove excludeRemoveCommand `cmd:"" help:"Erase an exclusion."`
}

type excludeAddCommand struct {
	ConfigFlag
	Name string `arg:"" help:"The exclusion's name."`
	SavedQueryArgument
}

func (command *excludeAddCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		err := nodeClient.PutExclusion(ctx, client.Exclusion{Name: command.Name, Query: command.Query, HasWholeWords: command.WholeWords})
		return printOnSuccess(err, "saved; no watch of this desk has its matches, but search still finds them")
	})
}

type excludeListCommand struct {
	ConfigFlag
	JSON bool `help:"Print the list as JSON."`
}

func (command *excludeListCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		exclusions, err := nodeClient.ListExclusions(ctx)
		if err != nil {
			return err
		}
		if command.JSON {
			return json.NewEncoder(os.Stdout).Encode(client.ExclusionList{Exclusions: exclusions})
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		_, _ = fmt.Fprintln(table, "NAME\tQUERY") // Flush reports the error.
		for _, exclusion := range exclusions {
			_, _ = fmt.Fprintf(table, "%s\t%s\n", escapePayload([]byte(exclusion.Name)), escapePayload([]byte(exclusion.Query)))
		}
		return table.Flush()
	})
}

type excludeRemoveCommand struct {
	ConfigFlag
	Name string `arg:"" help:"The exclusion's name."`
}

func (command *excludeRemoveCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		return printOnSuccess(nodeClient.RemoveExclusion(ctx, command.Name), "removed")
	})
}
