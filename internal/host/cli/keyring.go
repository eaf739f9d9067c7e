package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/term"

	"treecast/client"
	"treecast/internal/host/conversation"
)

const (
	maxPassphraseFileSize = 4096
	// minTipPrefixLength keeps a mistyped prefix from selecting another tip.
	minTipPrefixLength = 8
)

// PassphraseFlag is part of each command that opens a keyring.
type PassphraseFlag struct {
	PassphraseFile string `placeholder:"FILE" help:"Read the keyring's passphrase from FILE, such as a password manager's pipe, instead of asking for it."`
}

// KeyringFlags are part of each command that can use a keyring instead of a secret's file.
type KeyringFlags struct {
	Keyring bool `help:"Use your keyring instead of a secret's file, and ask for its passphrase."`
	PassphraseFlag
}

func (flags KeyringFlags) usesKeyring() bool { return flags.Keyring || flags.PassphraseFile != "" }

// checkSource refuses a keyring together with a secret's file, and neither of them if isRequired.
func (flags KeyringFlags) checkSource(hasSecretFile, isRequired bool) error {
	switch {
	case hasSecretFile && flags.usesKeyring():
		return errors.New("--secret-file excludes --keyring and --passphrase-file")
	case isRequired && !hasSecretFile && !flags.usesKeyring():
		return errors.New("missing flags: --keyring or --secret-file=FILE")
	}
	return nil
}

// readOptionalPassphrase returns "" without a keyring.
func (flags KeyringFlags) readOptionalPassphrase() (client.Passphrase, error) {
	if !flags.usesKeyring() {
		return "", nil
	}
	return flags.readPassphrase()
}

func (flag PassphraseFlag) readPassphrase() (client.Passphrase, error) {
	path := flag.PassphraseFile
	if path == "" { // Standard input may have the payload.
		if path = "/dev/tty"; runtime.GOOS == "windows" {
			path = "CONIN$"
		}
	}
	mode := os.O_RDONLY
	if flag.PassphraseFile == "" {
		mode = os.O_RDWR // Windows needs that to turn the echo off.
	}
	input, err := os.OpenFile(path, mode, 0)
	if err != nil {
		return "", fmt.Errorf("read the passphrase, from the terminal or --passphrase-file: %w", err)
	}
	defer func() { _ = input.Close() }()
	var text []byte
	if descriptor := int(input.Fd()); term.IsTerminal(descriptor) {
		fmt.Fprint(os.Stderr, "Passphrase: ")
		text, err = term.ReadPassword(descriptor)
		fmt.Fprintln(os.Stderr)
	} else {
		text, err = io.ReadAll(io.LimitReader(input, maxPassphraseFileSize))
	}
	if err == nil {
		_, err = conversation.ParsePassphrase(client.Passphrase(text))
	}
	return client.Passphrase(text), err
}

// keyringSession is an open keyring.
type keyringSession struct {
	nodeClient *client.Client
	passphrase client.Passphrase
	entries    []client.KeyringEntry
}

func (flag PassphraseFlag) openKeyring(config *ConfigFlag) (session keyringSession, err error) {
	if session.nodeClient, err = config.newClient(); err != nil {
		return session, err
	}
	if session.passphrase, err = flag.readPassphrase(); err == nil {
		session.entries, err = session.nodeClient.ListKeyring(context.Background(), session.passphrase)
	}
	return session, err
}

// getEntryName returns what --tip takes: the ID, or the author key of a tip whose ID the node has lost.
func getEntryName(entry client.KeyringEntry) string { return cmp.Or(entry.ID, entry.AuthorKey) }

func (session keyringSession) findTip(prefix string) (client.KeyringEntry, error) {
	if len(prefix) < minTipPrefixLength {
		return client.KeyringEntry{}, fmt.Errorf(`--tip is %q; expected at least %d digits of an ID that "keyring list" prints`, prefix, minTipPrefixLength)
	}
	matches := slices.DeleteFunc(slices.Clone(session.entries), func(entry client.KeyringEntry) bool {
		return entry.Kind != client.KindTip || !strings.HasPrefix(getEntryName(entry), strings.ToLower(prefix))
	})
	if len(matches) != 1 {
		return client.KeyringEntry{}, fmt.Errorf(`this desk stores %d tips of the keyring whose ID starts with %q; expected 1 of those that "keyring list" prints`, len(matches), prefix)
	}
	return matches[0], nil
}

// findAskedTip returns the tip that has the question with id.
func (session keyringSession) findAskedTip(id string) (client.KeyringEntry, error) {
	for _, entry := range session.entries {
		if entry.Kind != client.KindTip {
			continue
		}
		list, err := session.nodeClient.ListReplies(context.Background(), entry.Secret, entry.RepliesCursor)
		if err != nil || slices.ContainsFunc(list.Replies, func(reply client.Reply) bool { return strings.EqualFold(reply.ID, id) }) {
			return entry, err
		}
	}
	return client.KeyringEntry{}, fmt.Errorf("this desk stores no question %.100q to a tip of the keyring", id)
}

// formatSecretFile returns the content of a secret's file for the tip of entry.
func formatSecretFile(entry client.KeyringEntry) string {
	content := fmt.Sprintf("%s\nsecret_checksum %s\nlinked_count %d\nlast_revision %d\n", entry.Secret, computeChecksum(entry.Secret), entry.LinkedCount, entry.LastRevision)
	if entry.ID != "" {
		content += "tip_id " + entry.ID + "\n"
	}
	if !entry.IsPending {
		content += publishedLabel + "\n"
	}
	return content
}

// describeKeyringEntry puts the untrusted payload last.
func describeKeyringEntry(entry client.KeyringEntry) string {
	line := fmt.Sprintf("%s  your %s", getEntryName(entry), entry.Kind)
	switch {
	case entry.IsPending:
		line += ", not delivered yet"
	case entry.ID == "":
		line += ", whose text this desk has lost"
	default:
		line += " of " + entry.ReceivedAt.Format(time.RFC3339)
	}
	if entry.Status != "" {
		line += ", " + string(entry.Status)
	}
	if entry.Payload != nil {
		line += fmt.Sprintf(":  %s", escapePayload(entry.Payload))
	}
	return line
}

type keyringCommand struct {
	New    keyringNewCommand    `cmd:"" help:"Print the passphrase of a new keyring. Nothing is stored."`
	List   keyringListCommand   `cmd:"" help:"Print the keyring's tips and questions that this desk stores."`
	Export keyringExportCommand `cmd:"" help:"Print a secret's file for one tip. It works after the keyring has lost the tip."`
}

type keyringNewCommand struct{}

func (keyringNewCommand) Run() error {
	fmt.Fprintln(os.Stderr, "Learn these words, or keep them away from the desk. Nothing replaces them, and whoever has them can prove which tips are yours.")
	_, err := fmt.Println(conversation.DrawPassphrase())
	return err
}

type keyringListCommand struct {
	ConfigFlag
	PassphraseFlag
	JSON bool `help:"Print each entry as JSON, without its secret."`
}

func (command *keyringListCommand) Run() error {
	session, err := command.openKeyring(&command.ConfigFlag)
	for _, entry := range session.entries {
		line := []byte(describeKeyringEntry(entry))
		if entry.Secret = ""; command.JSON {
			line, _ = json.Marshal(entry) // Its time was decoded from JSON, and no other field can fail.
		}
		if _, err := fmt.Printf("%s\n", line); err != nil {
			return err
		}
	}
	return err
}

type keyringExportCommand struct {
	ConfigFlag
	PassphraseFlag
	Tip string `required:"" placeholder:"ID" help:"The tip's ID, or its first 8 digits."`
}

func (command *keyringExportCommand) Run() error {
	session, err := command.openKeyring(&command.ConfigFlag)
	if err != nil {
		return err
	}
	entry, err := session.findTip(command.Tip)
	if err == nil {
		_, err = fmt.Print(formatSecretFile(entry))
	}
	return err
}
