package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"treecast/client"
)

// Invariant: the secret's file counts each "send" that may have stored a copy of its tip, because a cancellation
// erases only one copy. The file's creation stands for the first, and a later one is recorded before it submits.

// The lines of a secret's file that raise and lower that count.
const attemptStartedLabel, attemptRefusedLabel = "tip_attempt started", "tip_attempt refused"

// omittedReasonLabel makes the repeat of a retraction for a possible copy the same broadcast.
const omittedReasonLabel = "retraction_reason omitted"

func (file secretFile) countPossibleCopies() int {
	return 1 + strings.Count(file.content, attemptStartedLabel) - strings.Count(file.content, attemptRefusedLabel)
}

// startTipAttempt counts submission, or makes it a lookup if the node has it from an earlier attempt. It fails unless the node decides that.
func (file *secretFile) startTipAttempt(ctx context.Context, nodeClient *client.Client, submission *client.Submission) error {
	if file.isNew || file.path == "" || submission.Kind != "" || submission.IsLookup {
		return nil
	}
	submission.IsLookup = true
	if _, err := nodeClient.StoreSubmission(ctx, *submission); client.GetErrorCode(err) != client.CodeOutcomeUnknown {
		return err
	}
	submission.IsLookup, file.isAttemptCounted = false, file.appendAttemptLine(attemptStartedLabel)
	return nil
}

// finishTipAttempt takes a refused attempt out of the count. A removable file is gone, or in use by another command.
func (file secretFile) finishTipAttempt(submission client.Submission, submissionErr error) {
	isCounted := file.isAttemptCounted || file.isNew && !file.isRemovable && submission.Kind == ""
	if isCounted && submissionErr != nil && !errors.Is(submissionErr, client.ErrOutcomeUnknown) {
		file.appendAttemptLine(attemptRefusedLabel)
	}
}

func (file secretFile) appendAttemptLine(line string) (isAppended bool) {
	err := file.appendLines("\n" + line + "\n")
	if err != nil {
		printRisk(fmt.Sprintf("the secret's file does not record this attempt: %v", err))
	}
	return err == nil
}

// namesOtherTip reports whether a repeat at another desk has stored a tip with the secret that is not the one with id.
func (file secretFile) namesOtherTip(id string) bool {
	return strings.Contains(strings.ReplaceAll(file.content, "tip_id "+id, ""), "tip_id ")
}
