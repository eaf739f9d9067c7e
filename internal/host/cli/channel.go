package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"text/tabwriter"
	"unicode/utf8"

	"treecast/client"
)

type channelCommand struct {
	List  channelListCommand  `cmd:"" help:"List this node's channels."`
	Close channelCloseCommand `cmd:"" help:"Erase a channel's key and name. Its pending broadcasts are still sent."`
}

type channelListCommand struct {
	ConfigFlag
	JSON bool `help:"Print the list as JSON."`
}

func (command *channelListCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	channels, err := nodeClient.ListChannels(ctx)
	if err != nil {
		return err
	}
	if command.JSON {
		return json.NewEncoder(os.Stdout).Encode(client.ChannelList{Channels: channels})
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tSENT\tREMAINING\tTAG") // Flush reports the error.
	for _, channel := range channels {
		remaining, tag := "unlimited", channel.Tag
		if channel.Remaining != nil {
			remaining = strconv.Itoa(*channel.Remaining)
		}
		if tag == "" {
			tag = "erased"
		}
		_, _ = fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", escapePayload([]byte(channel.Name)), channel.Sequence, remaining, tag)
	}
	return table.Flush()
}

type channelCloseCommand struct {
	ConfigFlag
	Name string `arg:"" help:"The channel's local name."`
}

func (command *channelCloseCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	closure, err := nodeClient.CloseChannel(ctx, command.Name)
	if code := client.GetErrorCode(err); err != nil && !isNodeDown(err) && (code == "" || code == client.CodeUnavailable) {
		return fmt.Errorf("the channel may or may not be closed; repeat the command: %w", err)
	} else if code == client.CodeNotFound && !utf8.ValidString(command.Name) {
		return fmt.Errorf("the name %q is not UTF-8; pass it in that encoding: %w", command.Name, err)
	} else if err != nil {
		return err
	}
	fmt.Println(describeClosure(closure))
	return nil
}

// describeClosure claims the key's erasure only without pending broadcasts, because a renewable one has that key.
func describeClosure(closure client.ChannelClosure) string {
	if closure.PendingCount == 0 {
		return "closed; the key and the name are erased"
	}
	return fmt.Sprintf("closed; the name is erased\n%d pending: each stays on this node's disk until it has been sent, and may hold the key", closure.PendingCount)
}
