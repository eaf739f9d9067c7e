package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"treecast/client"
)

// Invariant: before "send" may store a second copy of a tip, the secret's file says so, because a cancellation erases only
// one copy. A file without a tip_id stands for an attempt at an unknown desk, unless its last attemptLine says otherwise.

const (
	// copyLabel is a line of the file of a tip that several desks may have stored.
	copyLabel = "tip_copies possible"
	// The other values of an attemptLine are the digests of an attempt with an unknown outcome.
	attemptStarted, attemptRefused = "started", "refused"
)

var attemptLine = regexp.MustCompile(`tip_attempt (\w+)`)

// startTipAttempt precedes the submission of the file's tip.
func (file *secretFile) startTipAttempt(keyDigest string) {
	var previous string
	for _, line := range attemptLine.FindAllStringSubmatch(file.content, -1) {
		previous = line[1]
	}
	file.attemptDigest, file.isOnlyAttempt = keyDigest, file.isNew || previous == attemptRefused
	switch {
	case file.isNew || file.tipID != "": // The second is a lookup.
	case previous == attemptRefused:
		file.appendAttemptLine("tip_attempt " + attemptStarted)
	case previous != keyDigest && !strings.Contains(file.content, copyLabel):
		file.appendAttemptLine(copyLabel)
	}
}

// finishTipAttempt records an error of the submission, so that a repeat need not count as a copy.
func (file secretFile) finishTipAttempt(submissionErr error) {
	switch {
	case submissionErr == nil || !file.isOnlyAttempt:
	case errors.Is(submissionErr, client.ErrOutcomeUnknown):
		file.appendAttemptLine("tip_attempt " + file.attemptDigest)
	default:
		file.appendAttemptLine("tip_attempt " + attemptRefused)
	}
}

func (file secretFile) appendAttemptLine(line string) {
	if err := file.appendLines("\n" + line + "\n"); err != nil {
		printRisk(fmt.Sprintf("the secret's file does not record this attempt to send the tip: %v", err))
	}
}

// mayHaveOtherCopy reports whether a repeat at another desk may have stored a tip with the secret that is not the one with id.
func (file secretFile) mayHaveOtherCopy(id string) bool {
	return strings.Contains(file.content, copyLabel) || strings.Contains(strings.ReplaceAll(file.content, "tip_id "+id, ""), "tip_id ")
}
