package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"treecast/client"
	"treecast/internal/host/forward"
)

type forwardCommand struct {
	ConfigFlag
	URL        string  `required:"" placeholder:"URL" env:"TREECAST_FORWARD_URL" help:"The webhook. Each POST is repeated until the status is 2xx. An entry that it alone refuses goes to FILE.refused."`
	CursorFile string  `required:"" placeholder:"FILE" help:"Records what the webhook has accepted, so that the next run continues there."`
	Match      *string `placeholder:"QUERY" env:"TREECAST_FORWARD_MATCH" help:"Post only the deliveries that match this query, as in search, and gaps."`
	Watch      *string `placeholder:"NAME" help:"Post only the matches of this watch, or with '*' of any watch, and gaps."`
	FilterFlags
	Format       string   `enum:"json,ninjs,slack,ntfy" default:"json" help:"The body: json, as tail --json prints it, ninjs for IPTC ninjs 2.1, slack for a chat's incoming webhook, or ntfy for a topic's URL."`
	Template     string   `placeholder:"FILE" help:"A template for the body instead: plain text, or in a .json file a document whose strings are templates."`
	Batch        uint     `placeholder:"N" help:"The most waiting entries in one request. Above 1, json and ninjs post an array. Default: 20 for slack and ntfy, otherwise 1."`
	Concurrency  uint     `placeholder:"N" help:"The most requests at once. Each channel keeps its order, and each tip precedes its amendments. Default: 1 for slack and ntfy, otherwise 32."`
	RetryRefused bool     `help:"First post the entries of the dead-letter file again, and remove those that are accepted."`
	Header       []string `sep:"\n" placeholder:"'NAME: VALUE'" env:"TREECAST_FORWARD_HEADER" help:"A further header. Put a secret in the variable, which other users cannot see."`
	FromEnd      bool     `help:"If FILE does not exist, start with the next delivery instead of the start of the log."`
}

// Validate refuses an empty --cursor-file, --match or --watch, such as an unset shell variable.
func (command *forwardCommand) Validate() error {
	if command.Match != nil && strings.TrimSpace(*command.Match) == "" || command.Watch != nil && *command.Watch == "" {
		return errors.New("--match, TREECAST_FORWARD_MATCH or --watch is empty; omit it to post every delivery")
	}
	if command.URL != "" && command.CursorFile == "" {
		return errors.New("--cursor-file is missing or empty")
	}
	if command.Batch > forward.MaxBatchSize || command.Concurrency > forward.MaxConcurrency {
		return fmt.Errorf("--batch is %d and --concurrency is %d; the limits are %d and %d", command.Batch, command.Concurrency, forward.MaxBatchSize, forward.MaxConcurrency)
	}
	if command.Template != "" && command.Format != "json" {
		return errors.New("--format and --template cannot be used together")
	}
	return nil
}

func (command *forwardCommand) loadFormat() (forward.Format, error) {
	if command.Template == "" {
		return forward.GetFormat(command.Format)
	}
	content, err := os.ReadFile(command.Template)
	if err != nil {
		return forward.Format{}, fmt.Errorf("read the template: %w", err)
	}
	return forward.ParseTemplate(command.Template, content)
}

func (command *forwardCommand) Run() error {
	format, err := command.loadFormat()
	if err != nil {
		return err
	}
	webhook, err := forward.NewWebhook(command.URL, format, int(command.Batch), command.Header)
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
		Concurrency: cmp.Or(int(command.Concurrency), format.DefaultConcurrency), RetriesDeadLetters: command.RetryRefused,
	}.Run(ctx)
	if ctx.Err() != nil {
		return nil
	}
	return err
}
