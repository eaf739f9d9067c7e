package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/host/wait"
)

// TipSecretFlag is part of each command of a tip's author.
type TipSecretFlag struct {
	KeyringFlags
	SecretFile string `placeholder:"FILE" help:"The file that \"send --secret-file\" has written."`
}

// checkFlags takes the value of TipFlag, if the command has one.
func (flag *TipSecretFlag) checkFlags(broadcast *BroadcastFlags, tip string) error {
	if tip != "" && flag.SecretFile != "" {
		return errors.New("--secret-file excludes --tip, because the file has the secret of one tip")
	}
	return cmp.Or(flag.checkSource(flag.SecretFile != "", true), broadcast.Validate())
}

// TipFlag is part of each command that amends a tip.
type TipFlag struct {
	Tip string `placeholder:"ID" help:"With a keyring, the tip's ID or its first 8 digits."`
}

func (flag TipFlag) findTip(session keyringSession) (client.KeyringEntry, error) {
	return session.findTip(flag.Tip)
}

// TipPublishedFlag is part of each command that amends a tip.
type TipPublishedFlag struct {
	TipPublished bool `help:"Publish the text although this desk lacks the tip, which you know to be public. Otherwise a correction is refused, and a retraction has no reason."`
}

func (flag TipPublishedFlag) newAmendment(kind client.Kind, file secretFile) client.Submission {
	return client.Submission{Kind: kind, IsTipPublished: flag.TipPublished || file.isPublished}
}

// readTipFile returns the secret's file, or one without a path for the keyring's tip that findTip selects. It prints that tip.
func (flag *TipSecretFlag) readTipFile(config *ConfigFlag, findTip func(keyringSession) (client.KeyringEntry, error)) (secretFile, error) {
	if flag.usesKeyring() {
		session, err := flag.openKeyring(config)
		if err != nil {
			return secretFile{}, err
		}
		entry, err := findTip(session)
		if err != nil {
			return secretFile{}, err
		}
		fmt.Fprintln(os.Stderr, describeKeyringEntry(entry))
		return parseSecretFile([]byte(formatSecretFile(entry)))
	}
	file, err := readSecretFile(flag.SecretFile)
	if err == nil && file.isForQuestion {
		err = fmt.Errorf(`%s has the secret of a question; expected the file that "send --secret-file" has written`, file.path)
	}
	return file, err
}

func (command *BroadcastFlags) broadcastAsAuthor(file secretFile, text *string, submission client.Submission) (err error) {
	if text != nil || submission.Kind != client.KindRetraction {
		if submission.Payload, err = readPayload(text); err != nil {
			return err
		}
	}
	settings, err := command.loadClientSettings()
	if err != nil {
		return err
	}
	submission.LinkedCount, submission.LastRevision = file.selectCounts(string(*cmp.Or(command.IdempotencyKey, new(singleValue))), settings.APIToken)
	submission.IsLookup = file.isRetracted && submission.Kind != client.KindAnswer // The command may be a repeat.
	return command.broadcastSubmission(submission, text, file)
}

type replyCommand struct {
	BroadcastFlags
	KeyringFlags
	SecretFile *string `placeholder:"FILE" help:"Without a keyring, accept a private answer, which \"replies\" reads with FILE. The file is created if it is missing."`
	Signed     bool    `help:"Show the sender this desk's name, as the operator has certified it."`
	ID         string  `arg:"" help:"The ID of a tip that accepts replies."`
	Text       *string `arg:"" optional:"" help:"The question, 1 to 3,072 bytes. Default: standard input."`
}

// Validate implements the hook of kong.
func (command *replyCommand) Validate() error {
	return cmp.Or(command.checkSource(command.SecretFile != nil, false), command.BroadcastFlags.Validate())
}

func (command *replyCommand) Run() error {
	payload, err := readPayload(command.Text)
	var file secretFile
	if err == nil && command.SecretFile != nil {
		file, err = createSecretFile(*command.SecretFile, questionLabel+"\n", true)
	}
	submission := client.Submission{Kind: client.KindQuestion, To: command.ID, IsSigned: command.Signed, Payload: payload}
	if err == nil {
		submission.Passphrase, err = command.readOptionalPassphrase()
	}
	if err != nil {
		return err
	}
	return command.broadcastSubmission(submission, command.Text, file)
}

type answerCommand struct {
	BroadcastFlags
	TipSecretFlag
	ID   string  `arg:"" help:"The ID of a question that \"replies\" has printed."`
	Text *string `arg:"" optional:"" help:"The answer, 1 to 3,072 bytes. Default: standard input."`
}

// Validate implements the hook of kong.
func (command *answerCommand) Validate() error {
	return command.checkFlags(&command.BroadcastFlags, "")
}

func (command *answerCommand) Run() error {
	file, err := command.readTipFile(&command.ConfigFlag, func(session keyringSession) (client.KeyringEntry, error) { return session.findAskedTip(command.ID) })
	if err != nil {
		return err
	}
	return command.broadcastAsAuthor(file, command.Text, client.Submission{Kind: client.KindAnswer, To: command.ID})
}

type correctCommand struct {
	BroadcastFlags
	TipSecretFlag
	TipFlag
	TipPublishedFlag
	Text *string `arg:"" optional:"" help:"The correction, 1 to 3,840 bytes. Default: standard input."`
}

// Validate implements the hook of kong.
func (command *correctCommand) Validate() error {
	return command.checkFlags(&command.BroadcastFlags, command.Tip)
}

func (command *correctCommand) Run() error {
	file, err := command.readTipFile(&command.ConfigFlag, command.findTip)
	if err != nil {
		return err
	}
	return command.broadcastAsAuthor(file, command.Text, command.newAmendment(client.KindCorrection, file))
}

type retractCommand struct {
	BroadcastFlags
	TipSecretFlag
	TipFlag
	TipPublishedFlag
	Text *string `arg:"" optional:"" help:"The reason, up to 3,840 bytes, or - for standard input."`
}

// Validate implements the hook of kong.
func (command *retractCommand) Validate() error {
	return command.checkFlags(&command.BroadcastFlags, command.Tip)
}

// Run first cancels a tip that has not left, because a retraction would still publish it.
func (command *retractCommand) Run() error {
	file, err := command.readTipFile(&command.ConfigFlag, command.findTip)
	if err != nil {
		return err
	}
	if strings.Contains(file.content, omittedReasonLabel) && command.Text != nil {
		command.Text = nil
		printRisk(fmt.Sprintf("the reason is not sent, because %s has the line %q", file.path, omittedReasonLabel))
	}
	var wasUnanswered bool
	receipt, err := command.repeatCancellation(max(command.Timeout, minStoreTimeout), func(ctx context.Context, nodeClient *client.Client) (client.Receipt, error) {
		receipt, err := file.cancelTip(ctx, nodeClient)
		code := client.GetErrorCode(err)
		// A node that has cancelled the tip and then restarted no longer knows its secret.
		if wasUnanswered = wasUnanswered || code == "" || code == client.CodeUnavailable; wasUnanswered && code == client.CodeNotFound {
			if list, err := nodeClient.ListReplies(ctx, file.secret, ""); err != nil || list.IsTipUnknown {
				return receipt, &client.Error{Code: client.CodeOutcomeUnknown, Message: "an unanswered request may have cancelled the tip, " +
					"so the retraction is not sent; if the tip was sent from another desk or has left this one, repeat the command"}
			}
		}
		return receipt, err
	})
	for _, successor := range receipt.Successors {
		printRisk(fmt.Sprintf("the later tip %s of the channel needs this one, and is %s too; send its text again if it should be published:  %s",
			successor.ID, successor.State, escapePayload(successor.Payload)))
	}
	switch code := client.GetErrorCode(err); {
	case err == nil && file.lastRevision == 0 && !receipt.NeedsRetraction && !file.namesOtherTip(receipt.ID):
		if file.countPossibleCopies() > 1 { // No other copy may exist, and the reason would then be published without its tip.
			file.isCancelled, command.Text = true, nil
			file.appendAttemptLine(omittedReasonLabel)
			printRisk("the tip is cancelled; a retraction without the reason is still sent, because another desk may have a copy")
			break
		}
		file.recordRetraction()
		command.printReceipt(client.Submission{}, receipt)
		return nil
	case err == nil:
		file.isCancelled = true
		printRisk("the tip is cancelled; the retraction is still sent, because another desk may have sent a correction or a copy")
	case code != client.CodeNotFound && code != client.CodeNotCancellable:
		return err // The tip may be cancelled, and a retraction would then publish its reason without it.
	case strings.HasSuffix(err.Error(), "cancel those first"):
		return fmt.Errorf("the tip has not left this desk, and the secret in %s is not its own; look for a mistyped digit: %w", file.path, err)
	}
	return command.broadcastAsAuthor(file, command.Text, command.newAmendment(client.KindRetraction, file))
}

type cancelCommand struct {
	ConfigFlag
	ID string `arg:"" help:"The ID of a pending broadcast of this node."`
}

func (command *cancelCommand) Run() error {
	receipt, err := command.repeatCancellation(minStoreTimeout, func(ctx context.Context, nodeClient *client.Client) (client.Receipt, error) {
		return nodeClient.CancelBroadcast(ctx, command.ID)
	})
	if err == nil {
		fmt.Println(receipt.State, receipt.ID)
	}
	return err
}

const (
	// cancellationAttemptTimeout ends a request on a dead connection.
	cancellationAttemptTimeout = 30 * time.Second
	// cancellationBusyTimeout covers the search for a tip after a restart of its node.
	cancellationBusyTimeout = 15 * time.Second
)

// repeatCancellation repeats request until the node has decided it or timeout has passed, unless the node is down at the first attempt.
func (flag *ConfigFlag) repeatCancellation(timeout time.Duration, request func(context.Context, *client.Client) (client.Receipt, error)) (client.Receipt, error) {
	nodeClient, err := flag.newClient()
	if err != nil {
		return client.Receipt{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for isFirst, busyStartTime := true, time.Now(); ; isFirst = false {
		attemptCtx, cancelAttempt := context.WithTimeout(ctx, cancellationAttemptTimeout)
		receipt, err := request(attemptCtx, nodeClient)
		cancelAttempt()
		code := client.GetErrorCode(err)
		if err != nil && (code == "" || code == client.CodeUnavailable) && (!isFirst || !isNodeDown(err)) {
			busyStartTime, err = time.Now(), fmt.Errorf("the node has not decided whether it can cancel the broadcast; repeat the command: %w", err)
		} else if code != client.CodeBusy || time.Since(busyStartTime) > cancellationBusyTimeout {
			return receipt, err
		}
		if wait.Sleep(ctx, 250*time.Millisecond) != nil {
			return receipt, err
		}
	}
}

type repliesCommand struct {
	ConfigFlag
	KeyringFlags
	SecretFile string `placeholder:"FILE" help:"The file that \"send\" or \"reply\" has written."`
	After      string `placeholder:"CURSOR" help:"Start after this cursor. Default: the start of the log."`
	EntryFormatFlag
}

// Validate implements the hook of kong.
func (command *repliesCommand) Validate() error {
	return command.checkSource(command.SecretFile != "", true)
}

// printKeyringReplies prints each entry that has replies, and then those.
func (command *repliesCommand) printKeyringReplies() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	catchUpErr := waitForCatchUp(nodeClient)
	session, err := command.openKeyring(&command.ConfigFlag)
	var missingUntil time.Time
	for index := 0; index < len(session.entries) && err == nil; index++ {
		entry := session.entries[index]
		list, listErr := nodeClient.ListReplies(context.Background(), entry.Secret, cmp.Or(command.After, entry.RepliesCursor))
		if len(list.Replies) > 0 && !command.JSON {
			fmt.Println(describeKeyringEntry(entry))
		}
		if list.MissingUntil.After(missingUntil) {
			missingUntil = list.MissingUntil
		}
		err = cmp.Or(command.printReplies(list.Replies, "  "), listErr)
	}
	reportMissingReplies(missingUntil)
	return cmp.Or(err, catchUpErr)
}

func (command *repliesCommand) Run() error {
	if command.usesKeyring() {
		return command.printKeyringReplies()
	}
	file, fileErr := readSecretFile(command.SecretFile)
	nodeClient, err := command.newClient()
	if err := cmp.Or(fileErr, err); err != nil {
		return err
	}
	catchUpErr := waitForCatchUp(nodeClient)
	if err := file.checkTip(context.Background(), nodeClient); err != nil {
		return err
	}
	list, err := nodeClient.ListReplies(context.Background(), file.secret, command.After)
	reportMissingReplies(list.MissingUntil)
	return cmp.Or(command.printReplies(list.Replies, ""), err, catchUpErr)
}

func reportMissingReplies(until time.Time) {
	if !until.IsZero() {
		fmt.Fprintf(os.Stderr, "This desk's log has a gap, so it may lack replies from before %s. Another desk may have them.\n", until.Format(time.RFC3339))
	}
}

func (command *repliesCommand) printReplies(replies []client.Reply, indentation string) error {
	for _, reply := range replies {
		line := []byte(indentation + describeReply(reply))
		if command.JSON {
			line, _ = json.Marshal(reply) // Its time was decoded from JSON, and no other field can fail.
		}
		if _, err := fmt.Printf("%s\n", line); err != nil {
			return err
		}
	}
	return nil
}

// describeReply puts the untrusted payload last.
func describeReply(reply client.Reply) string {
	origin := "unsigned question"
	if reply.Kind == client.KindAnswer {
		origin = "answer from the sender of " + reply.TipID
	} else if reply.DeskName != "" {
		origin = fmt.Sprintf("question from %q", reply.DeskName)
	}
	if reply.IsArchived {
		origin = "archived " + origin
	}
	if reply.AcceptsAnswers {
		origin += ", accepts answers"
	}
	return fmt.Sprintf("%s  %s:  %s", reply.ID, origin, escapePayload(reply.Payload))
}

// describeAnnotation returns what follows the sequence after one space. A payload follows two, and so cannot imitate it.
func describeAnnotation(entry client.Entry) (text string) {
	if entry.Kind != "" {
		text = fmt.Sprintf(" [%s of %s]", entry.Kind, cmp.Or(entry.TipID, "a tip that is not stored"))
	} else if entry.AcceptsReplies {
		text = fmt.Sprintf(" [accepts replies to %s]", entry.ID)
	}
	if entry.IsArchived {
		text = " [archived]" + text
	}
	if entry.Amendment != nil {
		text = fmt.Sprintf(" [%s by %s]", entry.Status, cmp.Or(entry.Amendment.ID, "an unreadable entry")) + text
	}
	return text
}
