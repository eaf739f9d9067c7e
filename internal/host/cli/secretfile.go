package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"treecast/client"
	"treecast/internal/host/conversation"
	"treecast/internal/host/diskio"
)

const (
	maxSecretFileSize = 1 << 20
	// tipCheckTimeout keeps the node's scan at a start from delaying a retraction further.
	tipCheckTimeout = 5 * time.Second
	// questionLabel is a line of each file that "reply" has created.
	questionLabel = "secret_kind question"
	// unansweredLabel precedes the digest of an idempotency key whose broadcast the following lines count without a receipt.
	unansweredLabel = "unanswered_key"
	// retractedLabel is a line of the file of a tip that is retracted or cancelled. The secret's checksum follows it,
	// because a retraction with a mistyped secret says nothing about the tip once that is repaired.
	retractedLabel = "tip_status retracted"
	// publishedLabel is a line of the file of a tip that the network has delivered.
	publishedLabel = "tip_status published"
)

var secretFileItem = regexp.MustCompile(`(` + secretPattern.String() + `)\b|tip_id ([0-9a-f]{64})|(linked_count|last_revision) ([0-9]{1,9})|secret_checksum ([0-9a-fA-F]{8})`)

var retractedLine = regexp.MustCompile(retractedLabel + `(?: ([0-9a-f]{8})\b)?`)

// secretFile has a secret, and lines that later commands append. No write can therefore lose the secret.
type secretFile struct {
	path, content string
	secret        client.Secret
	tipID         string
	linkedCount   int
	lastRevision  int
	isForQuestion bool
	isRetracted   bool
	isPublished   bool
	// isRemovable: this process has created the file, and no repeat of its command can use it.
	isRemovable bool
	// keyLine identifies this command, unless its key is random. isRepeatCounted: the file's latest counts are those of its earlier attempt.
	keyLine         string
	isRepeatCounted bool
	// isCancelled: this process has cancelled the tip.
	isCancelled bool
	// isNew: this process has created the file.
	isNew bool
	// isAttemptCounted: this process has appended attemptStartedLabel.
	isAttemptCounted bool
}

func parseSecretFile(content []byte) (file secretFile, err error) {
	var checksum string
	for _, item := range secretFileItem.FindAllStringSubmatch(string(content), -1) {
		switch count, _ := strconv.Atoi(item[4]); {
		case item[1] != "" && file.secret != "":
			return file, errors.New("it has several secrets; expected one")
		case item[1] != "":
			file.secret = client.Secret(item[1])
		case item[2] != "":
			file.tipID = item[2]
		case item[5] != "":
			checksum = item[5]
		case item[3] == "last_revision":
			file.lastRevision = max(file.lastRevision, count)
		default:
			file.linkedCount = max(file.linkedCount, count)
		}
	}
	file.isForQuestion = file.tipID == "" && bytes.Contains(content, []byte(questionLabel))
	file.isPublished = bytes.Contains(content, []byte(publishedLabel))
	for _, line := range retractedLine.FindAllSubmatch(content, -1) {
		file.isRetracted = file.isRetracted || line[1] == nil || string(line[1]) == computeChecksum(file.secret)
	}
	if file.secret == "" && !utf8.Valid(content) {
		err = errors.New("it is not UTF-8; save it in that encoding")
	} else if file.secret == "" {
		err = fmt.Errorf("it has no secret; expected %q and 64 hexadecimal digits", client.SecretPrefix)
	} else if checksum != "" && !strings.EqualFold(checksum, computeChecksum(file.secret)) {
		err = errors.New("its secret does not match its secret_checksum; one of them is mistyped")
	}
	return file, err
}

func computeChecksum(secret client.Secret) string {
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(strings.ToLower(string(secret)))))
}

// checkTip refuses a secret that contradicts the tip that the file names, if the node shows that tip.
func (file secretFile) checkTip(ctx context.Context, nodeClient *client.Client) error {
	if file.tipID == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, tipCheckTimeout)
	defer cancel()
	tip, err := nodeClient.GetMessage(ctx, file.tipID)
	secret, _ := conversation.ParseSecret(file.secret) // parseSecretFile has matched its pattern.
	if err == nil && tip.AuthorKey != secret.FormatAuthorKey() {
		return fmt.Errorf("the secret in %s is not that of the tip %s, which the file names; look for a mistyped digit", file.path, file.tipID)
	}
	return nil // No failure of the lookup may block a retraction.
}

func readSecretFile(path string) (file secretFile, err error) {
	input, err := os.Open(path)
	if err != nil {
		return file, err
	}
	defer func() { _ = input.Close() }()
	content, err := io.ReadAll(io.LimitReader(input, maxSecretFileSize))
	if err != nil {
		return file, err
	}
	if file, err = parseSecretFile(content); err != nil {
		return file, fmt.Errorf("read %s: %w", path, err)
	}
	file.path, file.content = path, string(content)
	return file, nil
}

// createSecretFile durably writes a new secret and then suffix. If path exists, it reads that file if mayExist, and otherwise fails.
func createSecretFile(path, suffix string, mayExist bool) (secretFile, error) {
	secret := client.NewSecret()
	content := string(secret) + "\nsecret_checksum " + computeChecksum(secret) + "\n" + suffix
	file, _ := parseSecretFile([]byte(content)) // A new secret is well-formed.
	file.path, file.content, file.isRemovable, file.isNew = path, content, !mayExist, true
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if info, statErr := os.Stat(path); errors.Is(err, os.ErrExist) && statErr == nil && info.Mode().IsRegular() && info.Size() == 0 { // as from mktemp
		if err = os.Chmod(path, 0o600); err == nil {
			output, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		}
	}
	switch {
	case errors.Is(err, os.ErrExist) && mayExist:
		return readSecretFile(path)
	case errors.Is(err, os.ErrExist):
		return file, fmt.Errorf("%s exists; each tip needs a new --secret-file", path)
	case err != nil:
		return file, err
	}
	if err := errors.Join(writeLines(output, content), diskio.SyncDirectory(filepath.Dir(path))); err != nil {
		return file, errors.Join(err, os.Remove(path))
	}
	return file, nil
}

func writeLines(output *os.File, lines string) error {
	_, err := output.WriteString(lines)
	return errors.Join(err, output.Sync(), output.Close())
}

// selectCounts returns the counts to send with an answer or an amendment. A repeat takes the numbers that the file has reserved
// for its first attempt, unless a later broadcast has passed them. key may be empty, and is the same broadcast only with the same token.
func (file *secretFile) selectCounts(key, token string) (linkedCount, lastRevision int) {
	if key == "" {
		return file.linkedCount, file.lastRevision
	}
	file.keyLine = fmt.Sprintf("%s %.8x\n", unansweredLabel, sha256.Sum256(fmt.Appendf(nil, "%q %q", key, token)))
	if index := strings.LastIndex(file.content, strings.TrimSpace(file.keyLine)); index >= 0 {
		earlier, err := parseSecretFile([]byte(file.content[:index]))
		if file.isRepeatCounted = err == nil && file.linkedCount <= earlier.linkedCount+1 && file.lastRevision <= earlier.lastRevision+1; file.isRepeatCounted {
			return earlier.linkedCount, earlier.lastRevision
		}
	}
	return file.linkedCount, file.lastRevision
}

// recordOutcome removes a removable file after a refusal, and otherwise appends what receipt says of the tip and its leak budget.
func (file secretFile) recordOutcome(submission client.Submission, receipt client.Receipt, submissionErr error) {
	if file.path == "" {
		return
	}
	defer file.finishTipAttempt(submission, submissionErr)
	if submissionErr != nil && !errors.Is(submissionErr, client.ErrOutcomeUnknown) {
		if content, _ := os.ReadFile(file.path); file.isRemovable && string(content) == file.content { // Another command may have appended its receipt.
			_ = os.Remove(file.path) // The next command reports a file that remains.
		}
		return
	}
	kind, lines := submission.Kind, ""
	if kind == "" || kind == client.KindQuestion {
		file.restoreContent()
		if kind == "" && submissionErr != nil && (submission.Channel == "" || submission.IsPublic) {
			receipt.LinkedCount = 1 // Only the node knows the count of an anonymous channel's tip.
		}
	} else if submissionErr != nil && !submission.IsLookup {
		if file.isRepeatCounted {
			return
		}
		// The node may have stored the broadcast, and another desk must not give its numbers to the next one.
		receipt.LinkedCount, receipt.Revision, lines = file.linkedCount+min(file.linkedCount, 1), file.lastRevision+1, file.keyLine
	}
	if kind != client.KindCorrection { // No other kind needs a revision, and retract takes one for a correction.
		receipt.Revision = 0
	}
	if receipt.LinkedCount > file.linkedCount || receipt.Revision > file.lastRevision {
		lines += fmt.Sprintf("linked_count %d\n", receipt.LinkedCount)
	}
	if receipt.Revision > file.lastRevision {
		lines += fmt.Sprintf("last_revision %d\n", receipt.Revision)
	}
	if kind == "" && receipt.ID != "" && receipt.ID != file.tipID {
		lines += "tip_id " + receipt.ID + "\n"
	}
	if lines == "" {
		return
	}
	if err := file.appendLines("\n" + lines); err != nil {
		printRisk(fmt.Sprintf("this broadcast counts against the tip's leak budget only while desks store it: %v", err))
	}
}

// restoreContent writes the file again if the command that created it has removed it since this one read it.
func (file secretFile) restoreContent() {
	output, err := os.OpenFile(file.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		err = errors.Join(writeLines(output, file.content), diskio.SyncDirectory(filepath.Dir(file.path)))
	}
	if _, statErr := os.Stat(file.path); statErr != nil {
		printRisk(fmt.Sprintf("the secret's file is gone and cannot be written again: %v", err))
	}
}

// cancelTip falls back on the tip's ID, for a mistyped secret and for a node of an earlier release.
func (file secretFile) cancelTip(ctx context.Context, nodeClient *client.Client) (client.Receipt, error) {
	receipt, err := nodeClient.CancelTip(ctx, file.secret)
	if code := client.GetErrorCode(err); code != client.CodeNotFound && code != client.CodeMethodNotAllowed {
		return receipt, err
	} else if file.tipID == "" {
		return receipt, &client.Error{Code: client.CodeNotFound, Message: "the node is sending no tip with this secret"}
	}
	return nodeClient.CancelBroadcast(ctx, file.tipID)
}

// recordRetraction keeps later commands from amending the tip at a desk that has never had its retraction.
func (file secretFile) recordRetraction() {
	if file.path == "" || file.isRetracted {
		return
	}
	if err := file.appendLines("\n" + retractedLabel + " " + computeChecksum(file.secret) + "\n"); err != nil {
		printRisk(fmt.Sprintf("the secret's file does not record the retraction: %v", err))
	}
}

// recordPublication lets later commands amend the tip at a desk that lacks it.
func (file secretFile) recordPublication() {
	if file.path == "" || file.isPublished {
		return
	}
	if err := file.appendLines("\n" + publishedLabel + "\n"); err != nil {
		printRisk(fmt.Sprintf("the secret's file does not record the publication: %v", err))
	}
}

func (file secretFile) appendLines(lines string) error {
	// A pipe would discard the lines, or block.
	if info, err := os.Stat(file.path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; add this to its source: %s", file.path, strings.Join(strings.Fields(lines), " "))
	}
	output, err := os.OpenFile(file.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return writeLines(output, lines)
}
