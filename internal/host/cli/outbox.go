package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"treecast/client"
)

// maxPreviewSize is the number of a tip's bytes that the list shows.
const maxPreviewSize = 200

type outboxCommand struct {
	ConfigFlag
	JSON bool `help:"Print the list as JSON."`
}

func (command *outboxCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), minStoreTimeout)
	defer cancel()
	list, err := nodeClient.ListOutbox(ctx)
	if err != nil {
		return err
	}
	if command.JSON {
		return json.NewEncoder(os.Stdout).Encode(list)
	}
	for _, entry := range list.Broadcasts {
		fmt.Printf("%s %s\n  %s\n", entry.State, entry.ID, describeWait(entry))
		if entry.IsEncrypted {
			fmt.Println("  an encrypted question or answer")
		} else if entry.Kind != "" {
			fmt.Printf("  %s: %s\n", entry.Kind, formatPreview(entry.Payload))
		}
	}
	if list.OmittedCount > 0 {
		fmt.Printf("and %d later tips\n", list.OmittedCount)
	}
	if list.IsSinceStart {
		printRisk("the list lacks the tips from before the node's start, because they may be those of a named token; a named token lists all of its own")
	} else if len(list.Broadcasts) == 0 {
		fmt.Fprintln(os.Stderr, "No tip is pending.")
	}
	return nil
}

// formatPreview returns one line without control characters.
func formatPreview(payload []byte) string {
	if len(payload) <= maxPreviewSize {
		return fmt.Sprintf("%q", payload)
	}
	return fmt.Sprintf("%q...", strings.ToValidUTF8(string(payload[:maxPreviewSize]), ""))
}

func describeWait(entry client.OutboxEntry) string {
	if entry.State == client.StateFailed {
		return "the node could not confirm it; some desks may have delivered it"
	}
	wait := time.Duration(entry.MaxWaitSeconds) * time.Second
	text := fmt.Sprintf("%s: %s", entry.Reason, map[client.Reason]string{
		client.ReasonOffline:      `this desk cannot send now, and "treecast status" says why`,
		client.ReasonUDPBlocked:   "this host's network blocks UDP, which an anonymous tip needs; it leaves after UDP works",
		client.ReasonPredecessor:  "an earlier tip must leave first",
		client.ReasonDeferred:     fmt.Sprintf(`it leaves at a random time within %v, so that this desk's outage does not reveal its sender; see "treecast release"`, wait),
		client.ReasonRetryLimit:   fmt.Sprintf("it has had many attempts, and gets the next within %v", wait),
		client.ReasonOverload:     "the network limits the rate of tips",
		client.ReasonDirectories:  "it awaits the network's directories",
		client.ReasonSending:      "it is on its way",
		client.ReasonConfirmation: "it awaits its acceptance",
	}[entry.Reason])
	switch {
	case entry.HasSpread:
		return text + "; it has spread, so do not send it again"
	case entry.CanCancel:
		return text + `; "treecast cancel" can erase it`
	}
	return text
}

type releaseCommand struct {
	ConfigFlag
	AcceptExposure bool   `help:"Accept that this desk could be identified as the sender."`
	ID             string `arg:"" help:"The ID of a deferred tip, from \"treecast outbox\"."`
}

func (command *releaseCommand) Run() error {
	if !command.AcceptExposure {
		return errors.New("the tip is not released\n" + client.ReleaseRisk + "\nTo accept that risk, repeat the command with --accept-exposure")
	}
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), minStoreTimeout)
	defer cancel()
	receipt, err := nodeClient.ReleaseBroadcast(ctx, command.ID)
	if err == nil {
		fmt.Println("released", receipt.ID)
	}
	return err
}
