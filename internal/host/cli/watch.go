package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"text/tabwriter"

	"treecast/client"
)

type watchCommand struct {
	Add    watchAddCommand    `cmd:"" help:"Save a query under a name, or replace that name's query."`
	List   watchListCommand   `cmd:"" help:"List the watches and their numbers of new matches."`
	Seen   watchSeenCommand   `cmd:"" help:"Reset your own number of a watch's new matches."`
	Remove watchRemoveCommand `cmd:"" help:"Erase a watch and its kept matches."`

	Follow   watchFollowCommand   `cmd:"" help:"Count a watch's new matches for you, as by default."`
	Unfollow watchUnfollowCommand `cmd:"" help:"Stop counting a watch's new matches for you. Your colleagues keep it."`
}

type watchAddCommand struct {
	ConfigFlag
	Name string `arg:"" help:"The watch's name."`
	SavedQueryArgument
}

func (command *watchAddCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		err := nodeClient.SaveWatch(ctx, client.Watch{Name: command.Name, Query: command.Query, HasWholeWords: command.WholeWords})
		return printOnSuccess(err, "saved; this node's disk shows the query until the watch is removed")
	})
}

type watchListCommand struct {
	ConfigFlag
	JSON bool `help:"Print the list as JSON."`
}

// Run has no timeout, because a restarted node counts through all entries since the watches were last seen.
func (command *watchListCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	watches, err := nodeClient.ListWatches(context.Background())
	if err != nil {
		return err
	}
	if command.JSON {
		return json.NewEncoder(os.Stdout).Encode(client.WatchList{Watches: watches})
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tNEW\tQUERY") // Flush reports the error.
	for _, watch := range watches {
		newCount := fmt.Sprint(watch.NewCount)
		if watch.IsUnfollowed {
			newCount = "not followed"
		}
		if watch.HasGap {
			newCount += " and a gap"
		}
		if watch.KeptCount > 0 {
			newCount += fmt.Sprintf(" (%d kept)", watch.KeptCount)
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\n", escapePayload([]byte(watch.Name)), newCount, escapePayload([]byte(watch.Query)))
	}
	return table.Flush()
}

type watchSeenCommand struct {
	ConfigFlag
	Name string `arg:"" help:"The watch's name."`
}

func (command *watchSeenCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		return nodeClient.MarkWatchSeen(ctx, command.Name, "")
	})
}

type watchRemoveCommand struct {
	ConfigFlag
	Name string `arg:"" help:"The watch's name."`
}

func (command *watchRemoveCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		return printOnSuccess(nodeClient.RemoveWatch(ctx, command.Name), "removed")
	})
}

type watchFollowCommand struct {
	ConfigFlag
	Name string `arg:"" help:"The watch's name."`
}

func (command *watchFollowCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		return printOnSuccess(nodeClient.FollowWatch(ctx, command.Name, true), "followed")
	})
}

type watchUnfollowCommand watchFollowCommand

func (command *watchUnfollowCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		return printOnSuccess(nodeClient.FollowWatch(ctx, command.Name, false), "unfollowed")
	})
}
