package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"treecast/client"
)

// requestTimeout ends a command whose node hangs.
const requestTimeout = 30 * time.Second

// callNode runs call with a client of the configured node, under requestTimeout.
func (flag *ConfigFlag) callNode(call func(context.Context, *client.Client) error) error {
	nodeClient, err := flag.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	return call(ctx, nodeClient)
}

// printOnSuccess returns err.
func printOnSuccess(err error, text string) error {
	if err == nil {
		fmt.Println(text)
	}
	return err
}

// MessageIDArgument is part of each command for one message.
type MessageIDArgument struct {
	ID string `arg:"" help:"The message's ID, which --json prints, or its link from the web inbox."`
}

func (argument MessageIDArgument) getID() string {
	if _, id, isLink := strings.Cut(argument.ID, "#tip="); isLink {
		return strings.TrimSpace(id)
	}
	return strings.TrimSpace(argument.ID)
}

func (flag EntryFormatFlag) printEntries(entries ...client.Entry) error {
	printEntry, output := flag.newPrinter()
	for _, entry := range entries {
		if err := printEntry(entry); err != nil {
			return err
		}
	}
	return output.Flush()
}

type showCommand struct {
	ConfigFlag
	MessageIDArgument
	EntryFormatFlag
}

func (command *showCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		entry, err := nodeClient.GetMessage(ctx, command.getID())
		if err != nil {
			return err
		}
		return command.printEntries(entry)
	})
}

type pinCommand struct {
	Add    pinAddCommand    `cmd:"" help:"Keep a delivery on this node beyond retention."`
	List   pinListCommand   `cmd:"" help:"Print the pinned deliveries, newest first."`
	Remove pinRemoveCommand `cmd:"" help:"Erase a pin."`
}

type pinAddCommand struct {
	ConfigFlag
	MessageIDArgument
}

func (command *pinAddCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		_, err := nodeClient.AddPin(ctx, command.getID())
		return printOnSuccess(err, "pinned; this node's disk shows that until the pin is removed")
	})
}

type pinListCommand struct {
	ConfigFlag
	EntryFormatFlag
}

func (command *pinListCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		pins, err := nodeClient.ListPins(ctx)
		if err != nil {
			return err
		}
		if !command.JSON {
			// The first column has what "pin remove" needs.
			for index := range pins {
				pins[index].Cursor = pins[index].ID
			}
		}
		return command.printEntries(pins...)
	})
}

type pinRemoveCommand struct {
	ConfigFlag
	MessageIDArgument
}

func (command *pinRemoveCommand) Run() error {
	return command.callNode(func(ctx context.Context, nodeClient *client.Client) error {
		return printOnSuccess(nodeClient.RemovePin(ctx, command.getID()), "removed")
	})
}
