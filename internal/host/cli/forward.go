package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"

	"treecast/client"
	"treecast/internal/host/forward"
)

type forwardCommand struct {
	ConfigFlag
	URL        string  `required:"" placeholder:"URL" env:"TREECAST_FORWARD_URL" help:"The webhook. It gets one POST for each entry, which is repeated until the status is 2xx."`
	CursorFile string  `required:"" placeholder:"FILE" help:"Records what the webhook has accepted, so that the next run continues there."`
	Match      *string `placeholder:"QUERY" env:"TREECAST_FORWARD_MATCH" help:"Post only the deliveries that match this query, as in search, and gaps."`
	Watch      *string `placeholder:"NAME" help:"Post only the matches of this watch, or with '*' of any watch, and gaps."`
	FilterFlags
	Format  forward.Format `enum:"json,ninjs" default:"json" help:"The body: json, as tail --json prints it, or ninjs for IPTC ninjs 2.1."`
	Header  []string       `sep:"\n" placeholder:"'NAME: VALUE'" env:"TREECAST_FORWARD_HEADER" help:"A further header. Put a secret in the variable, which other users cannot see."`
	FromEnd bool           `help:"If FILE does not exist, start with the next delivery instead of the start of the log."`
}

// Validate refuses an empty --cursor-file, --match or --watch, such as an unset shell variable.
func (command *forwardCommand) Validate() error {
	if command.Match != nil && strings.TrimSpace(*command.Match) == "" || command.Watch != nil && *command.Watch == "" {
		return errors.New("--match, TREECAST_FORWARD_MATCH or --watch is empty; omit it to post every delivery")
	}
	if command.URL != "" && command.CursorFile == "" {
		return errors.New("--cursor-file is missing or empty")
	}
	return nil
}

func (command *forwardCommand) Run() error {
	webhook, err := forward.NewWebhook(command.URL, command.Format, command.Header)
	if err != nil {
		return err
	}
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, stop := newSignalContext()
	defer stop()
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	nodeClient.HandleStreamFailure = func(message string) { logger.Warn("the node cannot continue the stream for now", "error", message) }
	statusCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if _, err := nodeClient.GetStatus(statusCtx); isNodeDown(err) {
		logger.Warn("the node is not running", "error", err)
	}
	err = forward.Forwarder{
		Node: nodeClient, Filter: command.completeFilter(client.Filter{Match: *cmp.Or(command.Match, new("")), Watch: *cmp.Or(command.Watch, new(""))}), Webhook: webhook,
		CursorPath: command.CursorFile, StartsAtEnd: command.FromEnd, Logger: logger,
	}.Run(ctx)
	if ctx.Err() != nil {
		return nil
	}
	return err
}
