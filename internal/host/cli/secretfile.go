package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"unicode/utf8"

	"treecast/client"
	"treecast/internal/host/store"
)

const (
	maxSecretFileSize = 1 << 20
	// questionLabel is a line of each file that "reply" has created.
	questionLabel = "secret_kind question"
)

var secretFileItem = regexp.MustCompile(`(` + secretPattern.String() + `)\b|tip_id ([0-9a-f]{64})|(linked_count|last_revision) ([0-9]{1,9})`)

// secretFile has a secret, and lines that later commands append. No write can therefore lose the secret.
type secretFile struct {
	path          string
	secret        client.Secret
	tipID         string
	linkedCount   int
	lastRevision  int
	isForQuestion bool
	// isNew: this process has created the file.
	isNew bool
}

func parseSecretFile(content []byte) (file secretFile, err error) {
	for _, item := range secretFileItem.FindAllStringSubmatch(string(content), -1) {
		switch count, _ := strconv.Atoi(item[4]); {
		case item[1] != "" && file.secret != "":
			return file, errors.New("it has several secrets; expected one")
		case item[1] != "":
			file.secret = client.Secret(item[1])
		case item[2] != "":
			file.tipID = item[2]
		case item[3] == "last_revision":
			file.lastRevision = max(file.lastRevision, count)
		default:
			file.linkedCount = max(file.linkedCount, count)
		}
	}
	file.isForQuestion = file.tipID == "" && bytes.Contains(content, []byte(questionLabel))
	if file.secret == "" && !utf8.Valid(content) {
		err = errors.New("it is not UTF-8; save it in that encoding")
	} else if file.secret == "" {
		err = fmt.Errorf("it has no secret; expected %q and 64 hexadecimal digits", client.SecretPrefix)
	}
	return file, err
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
	file.path = path
	return file, nil
}

// createSecretFile durably writes a new secret and then suffix. If path exists, it reads that file if mayExist, and otherwise fails.
func createSecretFile(path, suffix string, mayExist bool) (secretFile, error) {
	file := secretFile{path: path, secret: client.NewSecret(), isNew: true}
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
	if err := errors.Join(writeLines(output, string(file.secret)+"\n"+suffix), store.SyncDirectory(filepath.Dir(path))); err != nil {
		return file, errors.Join(err, os.Remove(path))
	}
	return file, nil
}

func writeLines(output *os.File, lines string) error {
	_, err := output.WriteString(lines)
	return errors.Join(err, output.Sync(), output.Close())
}

// recordOutcome removes a new file after a refusal, and otherwise appends what receipt says of the leak budget.
func (file secretFile) recordOutcome(kind client.Kind, receipt client.Receipt, submissionErr error) {
	if submissionErr != nil && file.isNew && !errors.Is(submissionErr, client.ErrOutcomeUnknown) {
		_ = os.Remove(file.path) // The next command reports a file that remains.
	}
	if receipt.LinkedCount <= file.linkedCount {
		return
	}
	lines := fmt.Sprintf("\nlinked_count %d\n", receipt.LinkedCount)
	if receipt.Revision > 0 {
		lines += fmt.Sprintf("last_revision %d\n", receipt.Revision)
	}
	if kind == "" {
		lines += "tip_id " + receipt.ID + "\n"
	}
	output, err := os.OpenFile(file.path, os.O_WRONLY|os.O_APPEND, 0)
	if err == nil {
		err = writeLines(output, lines)
	}
	if err != nil {
		printRisk(fmt.Sprintf("this broadcast counts against the tip's leak budget only while desks store it: %v", err))
	}
}
