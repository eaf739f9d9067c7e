// Package cli implements the commands of the treecast program.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/signal"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"treecast/client"
)

// Exit codes.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
	exitPending = 3
	exitBusy    = 75 // EX_TEMPFAIL of sysexits.h
)

// errListed ends a command whose broadcast has been delivered, but can no longer be accepted.
var errListed = errors.New("the broadcast has been delivered, so do not send it again; it is not accepted, " +
	"because the relays' history has passed it, and desks that were away have a gap for it")

// errStillPending ends a command that leaves a stored broadcast unfinished.
var errStillPending = errors.New("the broadcast is not accepted yet")

type commandLine struct {
	Demo     demoCommand     `cmd:"" help:"Start a small local network, broadcast, kill a sender and show the deliveries."`
	Devnet   devnetCommand   `cmd:"" help:"Run a network of node processes on loopback."`
	Join     joinCommand     `cmd:"" help:"Join a network with an invitation from its operator."`
	Node     nodeCommand     `cmd:"" help:"Run one node."`
	Relay    relayCommand    `cmd:"" help:"Make a desk that does not relay an outbound relay, which needs no open port and no new invitation."`
	Inbox    inboxCommand    `cmd:"" help:"Open the node's web inbox in a browser."`
	Send     sendCommand     `cmd:"" help:"Broadcast TEXT or standard input. Exit code 0: accepted; 75: busy; 3: pending or unknown; other: refused."`
	Keyring  keyringCommand  `cmd:"" help:"Create a keyring, whose passphrase finds your tips and questions, and list them."`
	Reply    replyCommand    `cmd:"" help:"Send an encrypted question to the sender of a tip."`
	Replies  repliesCommand  `cmd:"" help:"Print the questions or answers for a keyring or a secret."`
	Answer   answerCommand   `cmd:"" help:"Answer a question about your tip privately."`
	Correct  correctCommand  `cmd:"" help:"Broadcast a correction of your tip."`
	Retract  retractCommand  `cmd:"" help:"Retract your tip."`
	Outbox   outboxCommand   `cmd:"" help:"List your pending tips, and what each waits for."`
	Release  releaseCommand  `cmd:"" help:"Send a deferred tip now, although that could reveal this desk."`
	Cancel   cancelCommand   `cmd:"" help:"Erase a broadcast that has not left this node."`
	Channel  channelCommand  `cmd:"" help:"List or close this node's channels."`
	Tail     tailCommand     `cmd:"" help:"Print deliveries."`
	Search   searchCommand   `cmd:"" help:"Print the stored deliveries that match QUERY, newest first."`
	Backfill backfillCommand `cmd:"" help:"Show, read and search what the node fetches from the network's archive."`
	Show     showCommand     `cmd:"" help:"Print the stored delivery that has this ID."`
	Watch    watchCommand    `cmd:"" help:"Save queries, and count and keep their matches."`
	Exclude  excludeCommand  `cmd:"" help:"Save queries, such as for spam, whose matches no watch has."`
	Pin      pinCommand      `cmd:"" help:"Keep deliveries beyond retention."`
	Forward  forwardCommand  `cmd:"" help:"Post deliveries to a webhook, in order and at least once."`
	Token    tokenCommand    `cmd:"" help:"Create, list and revoke API tokens with limited scopes."`
	Device   deviceCommand   `cmd:"" help:"Pair, list and revoke phones and other computers, or use another desk from this one."`
	Notices  noticesCommand  `cmd:"" help:"Print the operator's current notices."`
	Status   statusCommand   `cmd:"" help:"Print a node's health."`
	Version  versionCommand  `cmd:"" help:"Print the version."`

	Operator operatorCommand `cmd:"" help:"Create and run a network."`
}

// Run executes the command in arguments and returns the process's exit code.
func Run(arguments []string) int {
	parser := kong.Must(&commandLine{},
		kong.Name("treecast"),
		kong.Description("Treecast broadcasts short messages to every peer without revealing which peer sent them."),
		kong.Vars{"config_file": getDefaultConfigFile(), "state_dir": getDefaultStateDirectory()},
		kong.HelpOptions{Compact: true},
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeRawString)),
	)
	// Other programs' spellings of the two commands that a new user tries first.
	if len(arguments) > 0 && arguments[0] == "help" {
		arguments = append(slices.Clone(arguments[1:]), "--help")
	} else if slices.Equal(arguments, []string{"--version"}) {
		arguments = []string{"version"}
	}
	command, err := parser.Parse(arguments)
	if err != nil {
		printUsageError(parser, err)
		return exitUsage
	}
	var errorOutput io.Writer = os.Stderr
	// A service must exit even if its log is blocked, so that its manager restarts it.
	if name := command.Command(); name == "node" || name == "operator serve" {
		queue := newLogQueue(os.Stderr)
		defer queue.flushLines()
		errorOutput = queue
	}
	if err = command.Run(); err != nil {
		fmt.Fprintf(errorOutput, "treecast: %v\n", err)
	}
	if isNodeDown(err) && !isRemoteFailure(err) {
		fmt.Fprintln(errorOutput, `The node does not seem to be running. Start it with "treecast node".`)
	}
	return getExitCode(err)
}

// printUsageError lists the commands if one is missing, and otherwise names the help of the selected one.
func printUsageError(parser *kong.Kong, err error) {
	selected := parser.Model.Node
	if parseErr, ok := errors.AsType[*kong.ParseError](err); ok {
		selected = cmp.Or(parseErr.Context.Selected(), selected)
		if parseErr.Context.Error == nil && len(selected.Children) > 0 {
			parser.Stdout = os.Stderr
			_ = parseErr.Context.PrintUsage(false) // There is no other place for an error.
			return
		}
	}
	fmt.Fprintf(os.Stderr, "treecast: %v\n", err)
	if len(selected.Positional) > 0 && strings.HasPrefix(err.Error(), "unexpected argument") {
		fmt.Fprintln(os.Stderr, "Put an argument that contains spaces in quotation marks.")
	}
	fmt.Fprintf(os.Stderr, "Run \"%s --help\" for usage.\n", selected.FullPath())
}

// isNodeDown reports whether a request of package client could not connect.
func isNodeDown(err error) bool {
	_, isRequest := errors.AsType[*url.Error](err)
	socketErr, isSocket := errors.AsType[*net.OpError](err)
	return isRequest && isSocket && socketErr.Op == "dial"
}

func getExitCode(err error) int {
	switch {
	case err == nil:
		return exitSuccess
	case client.GetErrorCode(err) == client.CodeRevoked:
		return exitFailure
	case errors.Is(err, errStillPending), errors.Is(err, errListed), errors.Is(err, client.ErrOutcomeUnknown):
		return exitPending
	case client.GetErrorCode(err) == client.CodeBusy, client.GetErrorCode(err) == client.CodeSubmissionExpired:
		return exitBusy
	default:
		return exitFailure
	}
}

// decodeRawString replaces kong's decoder, which passes strings through JSON and
// so would alter a payload that is not valid UTF-8.
func decodeRawString(decodeContext *kong.DecodeContext, target reflect.Value) error {
	token, err := decodeContext.Scan.PopValue("string")
	if err != nil {
		return err
	}
	target.SetString(fmt.Sprint(token.Value))
	return nil
}

// forcedExitDelay keeps a doubled Ctrl-C from skipping a command's clean-up.
const forcedExitDelay = 5 * time.Second

func listTerminationSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) { // under nohup, the process is meant to outlive its terminal
		return []os.Signal{syscall.SIGTERM}
	}
	return []os.Signal{syscall.SIGTERM, syscall.SIGHUP}
}

// newSignalContext returns a context that ends on SIGINT, SIGTERM or SIGHUP. From forcedExitDelay
// after that, SIGINT terminates the process. Nothing else may skip the command's clean-up: neither
// a closed output pipe nor a repeated signal, such as the second SIGHUP of a closing terminal.
func newSignalContext() (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE)
	parent, stop := signal.NotifyContext(context.Background(), listTerminationSignals()...)
	ctx, restoreInterrupt := signal.NotifyContext(parent, os.Interrupt)
	context.AfterFunc(ctx, func() { time.AfterFunc(forcedExitDelay, restoreInterrupt) })
	return ctx, stop
}
