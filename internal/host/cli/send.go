package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"treecast/client"
	"treecast/internal/host/conversation"
	"treecast/internal/host/invisible"
)

// minStoreTimeout lets the node store a submission even with --timeout 0.
const minStoreTimeout = 30 * time.Second

// BroadcastFlags are part of each command that broadcasts.
type BroadcastFlags struct {
	ConfigFlag
	IdempotencyKey *singleValue  `placeholder:"KEY" help:"Makes a repeat of this command the same broadcast. Default: a random key."`
	Timeout        time.Duration `default:"2m" help:"How long to wait for acceptance."`
	AcceptExposure bool          `help:"Send although this desk could be identified as the sender, because the network is too small or the desk is new or usually off."`
	Queue          bool          `help:"If this desk is cut off, store the tip and send it later, instead of exiting with 75."`
	Strict         bool          `help:"Refuse the broadcast instead of warning of invisible characters, text that is not UTF-8, a file's name or a desk that cannot hide a sender."`
	JSON           bool          `help:"Print the receipt as JSON."`
}

type sendCommand struct {
	BroadcastFlags
	KeyringFlags
	Channel    *singleValue `placeholder:"NAME" help:"Local name of a channel. Its broadcasts share a tag and are delivered in order."`
	NewChannel bool         `help:"Refuse the broadcast if the channel's name is in use, instead of linking it to the earlier ones."`
	Unlimited  bool         `help:"Open the channel without a length limit, and so without the anonymity promise."`
	Public     bool         `help:"Send in a feed: an unlimited, fast channel that shows this node as its sender. Needed on each of its broadcasts."`
	Signed     bool         `help:"With --public, show every reader this desk's name, as the operator has certified it. The payload has at most 3,456 bytes then."`
	Last       bool         `help:"End the channel with this broadcast, and tell its readers."`
	SecretFile *string      `placeholder:"FILE" help:"Like --keyring, let the tip be answered, corrected and retracted, but write the only copy of its secret to the new FILE. The payload has at most 3,840 bytes then."`
	Text       *string      `arg:"" optional:"" help:"The payload, 1 to 4,096 bytes. Without it, or with -, standard input is sent unchanged."`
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
	if command.Signed && (!command.Public || command.SecretFile != nil || command.Keyring) {
		return errors.New("--signed needs --public and --channel, and takes neither --keyring nor --secret-file")
	}
	return cmp.Or(command.checkSource(command.SecretFile != nil, false), command.BroadcastFlags.Validate())
}

// Validate implements the hook of kong.
func (command *BroadcastFlags) Validate() error {
	// HTTP strips the white space around a header's value.
	if command.IdempotencyKey != nil && strings.TrimSpace(string(*command.IdempotencyKey)) == "" {
		return errors.New("--idempotency-key is empty; omit the flag to use a random key")
	}
	return nil
}

func (command *sendCommand) Run() error {
	payload, err := readPayload(command.Text)
	var file secretFile
	if err == nil && command.SecretFile != nil {
		// A repeat needs the secret of the first command. The node refuses it for another tip.
		file, err = createSecretFile(*command.SecretFile, "", command.IdempotencyKey != nil)
	}
	if err != nil {
		return err
	}
	submission := client.Submission{
		Payload: payload, IsUnlimited: command.Unlimited, IsNewChannel: command.NewChannel,
		IsPublic: command.Public, IsSigned: command.Signed, IsLast: command.Last, IsLookup: file.tipID != "" || file.isRetracted,
	}
	if command.Channel != nil {
		submission.Channel = string(*command.Channel)
	}
	if submission.Passphrase, err = command.readOptionalPassphrase(); err != nil {
		return err
	}
	return command.broadcastSubmission(submission, command.Text, file)
}

// broadcastSubmission takes the command's TEXT argument, and a file that is zero if the submission has no secret.
func (command *BroadcastFlags) broadcastSubmission(submission client.Submission, text *string, file secretFile) error {
	ctx, stop := newSignalContext()
	defer stop()
	storeCtx, cancelStore := context.WithTimeout(ctx, max(command.Timeout, minStoreTimeout))
	defer cancelStore()
	waitCtx, cancelWait := context.WithTimeout(ctx, command.Timeout)
	defer cancelWait()

	submission.AcceptsExposure, submission.IsQueueable = command.AcceptExposure, command.Queue
	if submission.Secret = file.secret; command.IdempotencyKey != nil {
		submission.IdempotencyKey = string(*command.IdempotencyKey)
	}
	var receipt client.Receipt
	nodeClient, err := command.newClient()
	if err == nil {
		err = file.checkTip(storeCtx, nodeClient)
	}
	if err == nil {
		err = file.startTipAttempt(storeCtx, nodeClient, &submission)
	}
	if err == nil {
		receipt, err = command.storeSubmission(storeCtx, nodeClient, submission, listPayloadRisks(submission.Payload, text))
	}
	isEnded := file.isRetracted && submission.IsLookup && (submission.Kind != "" || file.tipID == "") // A tip with an ID may have been delivered.
	if file.recordOutcome(submission, receipt, err); isEnded && client.GetErrorCode(err) == client.CodeOutcomeUnknown {
		return &client.Error{Code: client.CodeTipRetracted, Message: file.path + " records that the tip is retracted or cancelled"}
	} else if err != nil {
		return addAdvice(command.addQueueAdvice(ctx, nodeClient, err))
	}
	if receipt.IsTipUnknown && !file.isCancelled && file.path != "" {
		printRisk(fmt.Sprintf("this desk has no tip with the secret in %s; if that is mistyped, the %s has no effect", file.path, submission.Kind))
	}
	if receipt.IsTipUnknown && submission.Kind == client.KindRetraction && !submission.IsTipPublished && len(submission.Payload) > 0 {
		printRisk("the reason is not sent, because the tip may never have left its desk")
	}
	if receipt.Sequence > 1 {
		printRisk(fmt.Sprintf("the channel %q is in use, so readers can link this broadcast to its %d earlier ones; "+
			"--new-channel refuses that", submission.Channel, receipt.Sequence-1))
	}
	if receipt, err = nodeClient.WaitUntilFinal(waitCtx, receipt); err != nil {
		return err
	}
	if receipt.State == client.StateAccepted || receipt.State == client.StateListed {
		handleDelivery(ctx, nodeClient, submission.Kind, receipt.ID, file)
	}
	command.printReceipt(submission, receipt)
	switch receipt.State {
	case client.StateAccepted:
		return nil
	case client.StateListed:
		return errListed
	case client.StateCancelled:
		return errors.New("the broadcast was cancelled before it left this node")
	case client.StatePending:
		if receipt.HasSpread {
			return fmt.Errorf("%w; it has spread and only awaits the directories, so do not send it again", errStillPending)
		}
		printWait(ctx, nodeClient, receipt.ID)
		return fmt.Errorf("%w; the node keeps sending it", errStillPending)
	default:
		return fmt.Errorf("%w: the node could not confirm it; some nodes may have delivered it", client.ErrOutcomeUnknown)
	}
}

// handleDelivery records the delivered broadcast with id in file, and warns of a correction that another supersedes.
func handleDelivery(ctx context.Context, nodeClient *client.Client, kind client.Kind, id string, file secretFile) {
	switch kind {
	case client.KindRetraction:
		file.recordRetraction()
	case "":
		file.recordPublication()
	case client.KindCorrection:
		ctx, cancel := context.WithTimeout(ctx, tipCheckTimeout)
		defer cancel()
		if entry, _ := nodeClient.GetMessage(ctx, id); entry.Status == client.StatusCorrected { // After an error it is zero.
			printRisk("readers see another correction, which was sent at about the same time; repeat the command if this one should win")
		}
	}
}

// addAdvice names the flag that overrides a refusal. It leaves an error unchanged after which an earlier request may be stored.
func addAdvice(err error) error {
	switch code := client.GetErrorCode(err); {
	case errors.Is(err, client.ErrOutcomeUnknown):
	case code == client.CodeConsentRequired:
		return fmt.Errorf("%w\nNothing was sent. To accept that risk, repeat the command with --accept-exposure", err)
	case code == client.CodeTipUnknown:
		return fmt.Errorf("%w\nNothing was sent. If the tip is public, repeat the command with --tip-published", err)
	}
	return err
}

// addQueueAdvice names --queue after the busy answer of a desk that is cut off.
func (command *BroadcastFlags) addQueueAdvice(ctx context.Context, nodeClient *client.Client, err error) error {
	if command.Queue || client.GetErrorCode(err) != client.CodeBusy || errors.Is(err, client.ErrOutcomeUnknown) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status, _ := nodeClient.GetStatus(ctx) // After an error it has no warnings.
	if !slices.ContainsFunc(status.Warnings, func(warning client.Warning) bool {
		return warning.Code == "no_majority" || warning.Code == "clock_unsynchronized" || warning.Code == client.WarningUDPBlocked
	}) {
		return err
	}
	return fmt.Errorf("%w\nNothing was sent. To send it once this desk is connected again, repeat the command with --queue", err)
}

// printWait explains the wait of the pending tip with id, so that the user does not send the tip again.
func printWait(ctx context.Context, nodeClient *client.Client, id string) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	list, _ := nodeClient.ListOutbox(ctx) // After an error it is empty.
	for _, entry := range list.Broadcasts {
		if entry.ID == id && entry.Reason != client.ReasonSending {
			printRisk(describeWait(entry) + "; do not send it again")
		}
	}
}

// storeSubmission stores a new broadcast only once it has reported all of its risks.
func (command *BroadcastFlags) storeSubmission(ctx context.Context, nodeClient *client.Client, submission client.Submission, risks []string) (client.Receipt, error) {
	for isLookup := submission.IsLookup; ; risks = nil {
		status, err := nodeClient.WaitForStatus(ctx)
		if err != nil {
			return client.Receipt{}, err
		}
		// The node's refusal names the same causes.
		isRefused := status.NeedsConsent && !submission.AcceptsExposure && !submission.IsPublic
		for _, warning := range status.Warnings {
			if warning.IsExposure() && !isRefused && (!submission.IsPublic || warning.Code != client.WarningUptimeTooLow) {
				risks = slices.Insert(risks, 0, warning.Message)
			}
		}
		if err := command.reportRisks(risks); err != nil {
			return client.Receipt{}, err
		}
		// A node that waits for its key does not report the network's size.
		submission.IsLookup = isLookup || status.MemberCount == 0
		receipt, err := nodeClient.StoreSubmission(ctx, submission)
		if isLookup || !submission.IsLookup || client.GetErrorCode(err) != client.CodeOutcomeUnknown {
			return receipt, err
		}
	}
}

func listPayloadRisks(payload []byte, text *string) (risks []string) {
	if !utf8.Valid(payload) {
		risks = append(risks, "the payload is not UTF-8, so readers see some of its bytes as escapes and searches miss them; "+
			"if it is text, save it as UTF-8")
	}
	if characters := invisible.FindCharacters(payload); len(characters) > 0 {
		risks = append(risks, fmt.Sprintf("the payload has invisible characters, which can identify "+
			"the copy of a document (%d in all, the first is %U); retype pasted text", len(characters), characters[0]))
	}
	if text != nil && isRegularFile(*text) {
		risks = append(risks, "the payload is the name of a file; to broadcast its content, pass it on standard input")
	}
	return risks
}

// reportRisks warns of what could reveal the sender or the source, or make the tip unreadable. With --strict that is an error.
func (command *BroadcastFlags) reportRisks(risks []string) error {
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
func readPayload(text *string) ([]byte, error) {
	if text != nil && *text != "-" {
		return []byte(*text), checkPayload([]byte(*text))
	}
	payload, err := io.ReadAll(io.LimitReader(os.Stdin, client.MaxPayloadSize+1))
	if err != nil {
		return nil, fmt.Errorf("read standard input: %w", err)
	}
	return payload, checkPayload(payload)
}

var (
	// inboxLinkPattern is INBOX_LINK of the web inbox. Such a link has the user's home directory or the node's port.
	inboxLinkPattern = regexp.MustCompile(`\S#tip=[0-9a-f]{64}`)
	secretPattern    = regexp.MustCompile(client.SecretPrefix + `[0-9a-fA-F]{64}`)
)

// checkPayload refuses what this program has produced and what would identify the sender.
func checkPayload(payload []byte) error {
	switch {
	case inboxLinkPattern.Match(payload):
		return errors.New(`the payload has a link to an inbox, which can identify your computer; keep only the ID after "#tip="`)
	case secretPattern.Match(payload):
		return errors.New("the payload contains a secret, with which any reader could read its replies and retract its tip; pass it only with --secret-file")
	}
	return conversation.CheckText(payload)
}

// printReceipt ignores output errors: the exit code must describe the broadcast.
func (command *BroadcastFlags) printReceipt(submission client.Submission, receipt client.Receipt) {
	switch {
	case command.JSON:
		_ = json.NewEncoder(os.Stdout).Encode(receipt)
	case submission.Kind != "" && receipt.LinkedCount > 0 && receipt.Remaining != nil:
		fmt.Printf("%s %s (%d remaining)\n", receipt.State, receipt.ID, *receipt.Remaining)
	case submission.Channel == "":
		fmt.Printf("%s %s\n", receipt.State, receipt.ID)
	case receipt.Remaining == nil:
		fmt.Printf("%s %s (sequence %d, unlimited channel)\n", receipt.State, receipt.ID, receipt.Sequence)
	default:
		fmt.Printf("%s %s (sequence %d, %d remaining)\n", receipt.State, receipt.ID, receipt.Sequence, *receipt.Remaining)
	}
}
