package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"treecast/client"
	"treecast/internal/host/invisible"
)

// minStoreTimeout lets the node store a submission even with --timeout 0.
const minStoreTimeout = 30 * time.Second

type sendCommand struct {
	ConfigFlag
	Channel        *singleValue  `placeholder:"NAME" help:"Local name of a channel. Its broadcasts share a tag and are delivered in order."`
	NewChannel     bool          `help:"Refuse the broadcast if the channel's name is in use, instead of linking it to the earlier ones."`
	Unlimited      bool          `help:"Open the channel without a length limit, and so without the anonymity promise."`
	Public         bool          `help:"Send in a feed: an unlimited, fast channel that shows this node as its sender. Needed on each of its broadcasts."`
	Last           bool          `help:"End the channel with this broadcast, and tell its readers."`
	IdempotencyKey *singleValue  `placeholder:"KEY" help:"Makes a repeat of this command the same broadcast. Default: a random key."`
	Timeout        time.Duration `default:"2m" help:"How long to wait for acceptance."`
	Strict         bool          `help:"Refuse the broadcast instead of warning of invisible characters, text that is not UTF-8, a file's name or a small network."`
	JSON           bool          `help:"Print the receipt as JSON."`
	Text           *string       `arg:"" optional:"" help:"The payload, 1 to 4,096 bytes. Without it, or with -, standard input is sent unchanged."`
}

// singleValue is the value of a flag that may be repeated only with the same value.
type singleValue string

// Decode implements kong.MapperValue.
func (value *singleValue) Decode(decodeContext *kong.DecodeContext) error {
	previous := *value
	if err := decodeRawString(decodeContext, reflect.ValueOf(value).Elem()); err != nil {
		return err
	}
	if decodeContext.Value.Set && previous != *value {
		return fmt.Errorf("got both %q and %q; expected one value", previous, *value)
	}
	return nil
}

// Validate refuses an empty --channel or --idempotency-key, such as an unset shell variable.
// Sending without them would lose the order, or make a repeat a second broadcast.
func (command *sendCommand) Validate() error {
	if command.Channel != nil && *command.Channel == "" {
		return errors.New("--channel is empty; omit the flag to broadcast without a channel")
	}
	// HTTP strips the white space around a header's value.
	if command.IdempotencyKey != nil && strings.TrimSpace(string(*command.IdempotencyKey)) == "" {
		return errors.New("--idempotency-key is empty; omit the flag to use a random key")
	}
	return nil
}

func (command *sendCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	payload, err := command.readPayload()
	if err != nil {
		return err
	}
	ctx, stop := newSignalContext()
	defer stop()
	storeCtx, cancelStore := context.WithTimeout(ctx, max(command.Timeout, minStoreTimeout))
	defer cancelStore()
	waitCtx, cancelWait := context.WithTimeout(ctx, command.Timeout)
	defer cancelWait()

	submission := client.Submission{
		Payload: payload, IsUnlimited: command.Unlimited, IsNewChannel: command.NewChannel,
		IsPublic: command.Public, IsLast: command.Last,
	}
	if command.IdempotencyKey != nil {
		submission.IdempotencyKey = string(*command.IdempotencyKey)
	}
	if command.Channel != nil {
		submission.Channel = string(*command.Channel)
	}
	receipt, err := command.storeSubmission(storeCtx, nodeClient, submission)
	if err != nil {
		return err
	}
	if receipt.Sequence > 1 {
		printRisk(fmt.Sprintf("the channel %q is in use, so readers can link this broadcast to its %d earlier ones; "+
			"--new-channel refuses that", submission.Channel, receipt.Sequence-1))
	}
	if receipt, err = nodeClient.WaitUntilFinal(waitCtx, receipt); err != nil {
		return err
	}
	command.printReceipt(receipt)
	switch receipt.State {
	case client.StateAccepted:
		return nil
	case client.StatePending:
		if receipt.HasSpread {
			return fmt.Errorf("%w; it has spread and only awaits the directories, so do not send it again", errStillPending)
		}
		return fmt.Errorf("%w; the node keeps sending it", errStillPending)
	default:
		return fmt.Errorf("%w: the node could not confirm it; some nodes may have delivered it", client.ErrOutcomeUnknown)
	}
}

// storeSubmission stores a new broadcast only once it has reported all of its risks.
func (command *sendCommand) storeSubmission(ctx context.Context, nodeClient *client.Client, submission client.Submission) (client.Receipt, error) {
	for risks := command.listPayloadRisks(submission.Payload); ; risks = nil {
		status, err := nodeClient.WaitForStatus(ctx)
		if err != nil {
			return client.Receipt{}, err
		}
		if warning, exists := status.FindWarning(client.WarningNetworkTooSmall); exists {
			risks = slices.Insert(risks, 0, warning.Message)
		}
		if err := command.reportRisks(risks); err != nil {
			return client.Receipt{}, err
		}
		// A node that waits for its key does not report the network's size.
		submission.IsLookup = status.MemberCount == 0
		receipt, err := nodeClient.StoreSubmission(ctx, submission)
		if !submission.IsLookup || client.GetErrorCode(err) != client.CodeOutcomeUnknown {
			return receipt, err
		}
	}
}

func (command *sendCommand) listPayloadRisks(payload []byte) (risks []string) {
	if !utf8.Valid(payload) {
		risks = append(risks, "the payload is not UTF-8, so readers see some of its bytes as escapes and searches miss them; "+
			"if it is text, save it as UTF-8")
	}
	if characters := invisible.FindCharacters(payload); len(characters) > 0 {
		risks = append(risks, fmt.Sprintf("the payload has invisible characters, which can identify "+
			"the copy of a document (%d in all, the first is %U); retype pasted text", len(characters), characters[0]))
	}
	if command.Text != nil && isRegularFile(*command.Text) {
		risks = append(risks, "the payload is the name of a file; to broadcast its content, pass it on standard input")
	}
	return risks
}

// reportRisks warns of what could reveal the sender or the source, or make the tip unreadable. With --strict that is an error.
func (command *sendCommand) reportRisks(risks []string) error {
	for _, risk := range risks {
		printRisk(risk)
	}
	if command.Strict && len(risks) > 0 {
		return errors.New("nothing was sent, because --strict is set")
	}
	return nil
}

func isRegularFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

func printRisk(text string) { fmt.Fprintln(os.Stderr, "treecast: warning:", text) }

// readPayload reads one byte past the limit, so that the node refuses an oversize
// payload and an endless input ends.
func (command *sendCommand) readPayload() ([]byte, error) {
	if command.Text != nil && *command.Text != "-" {
		return []byte(*command.Text), nil
	}
	payload, err := io.ReadAll(io.LimitReader(os.Stdin, client.MaxPayloadSize+1))
	if err != nil {
		return nil, fmt.Errorf("read standard input: %w", err)
	}
	return payload, nil
}

// printReceipt ignores output errors: the exit code must describe the broadcast.
func (command *sendCommand) printReceipt(receipt client.Receipt) {
	switch {
	case command.JSON:
		_ = json.NewEncoder(os.Stdout).Encode(receipt)
	case command.Channel == nil:
		fmt.Printf("%s %s\n", receipt.State, receipt.ID)
	case receipt.Remaining == nil:
		fmt.Printf("%s %s (sequence %d, unlimited channel)\n", receipt.State, receipt.ID, receipt.Sequence)
	default:
		fmt.Printf("%s %s (sequence %d, %d remaining)\n", receipt.State, receipt.ID, receipt.Sequence, *receipt.Remaining)
	}
}
