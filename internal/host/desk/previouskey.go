package desk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/daemon"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

// A node without a join service, such as the directory node, gets the roster of its new key
// from its own roster_file. It may be the only holder, and members that lack that roster accept only
// the previous key. So it keeps that key until a majority answers the new one, and alternates between them.

// The time with each key doubles from minConfirmationTimeout to maxConfirmationTimeout.
const (
	minConfirmationTimeout = 10 * time.Second
	maxConfirmationTimeout = 40 * time.Second
	confirmationInterval   = 100 * time.Millisecond
)

var errKeyUnconfirmed = errors.New("no majority of the relays answers the new key")

// GetPreviousSettings returns settings with the previous key, and the last roster that lists it.
// These files exist only until a majority has answered the key in force.
func GetPreviousSettings(settings config.Node) config.Node {
	directory := settings.KeyFile + ".previous"
	settings.KeyFile, settings.RosterFile = filepath.Join(directory, "node.key"), filepath.Join(directory, "roster.bin")
	return settings
}

func removePreviousKey(settings config.Node) error {
	return os.RemoveAll(filepath.Dir(GetPreviousSettings(settings).KeyFile))
}

// savePreviousKey keeps key_file without its onion keys, if the last roster without next lists it.
func savePreviousKey(settings config.Node, next keys.IdentityPublic) error {
	var last *roster.Roster
	for _, stored := range mapStoredRosters(settings) {
		if !listsKey(stored, next) && (last == nil || stored.Serial > last.Serial) {
			last = stored
		}
	}
	secrets, err := config.ReadMemberSecrets(settings.KeyFile)
	if err != nil || last == nil || !listsKey(last, secrets.GetPrivate().Public().Identity) {
		return removePreviousKey(settings)
	}
	defer runtime.KeepAlive(last)
	previous := GetPreviousSettings(settings)
	if err := diskio.CreateDirectory(filepath.Dir(previous.KeyFile)); err != nil {
		return err
	}
	if err := diskio.WriteFileAtomically(previous.RosterFile, last.Bytes(), config.SecretFileMode); err != nil {
		return err
	}
	content := config.MemberSecrets{LongTermSeed: secrets.LongTermSeed}.Format()
	return diskio.WriteFileAtomically(previous.KeyFile, content, config.SecretFileMode)
}

// confirmKey removes the previous key once a majority answers the node. It returns
// errKeyUnconfirmed if there is such a key, and no majority within timeout.
func confirmKey(ctx context.Context, settings config.Node, getStatus func() node.Status, timeout time.Duration) error {
	deadline, isConfirmed := time.Now().Add(timeout), false
	for isPresent(GetPreviousSettings(settings).KeyFile) && wait.Sleep(ctx, confirmationInterval) == nil {
		if isConfirmed = isConfirmed || HasMajority(getStatus()); isConfirmed {
			_ = removePreviousKey(settings) // The loop tries again.
		} else if time.Now().After(deadline) {
			return errKeyUnconfirmed
		}
	}
	return nil
}

// runWithPreviousKey lets the node offer its newest roster to the members that lack it, for duration.
func runWithPreviousKey(ctx context.Context, settings config.Node, options daemon.Options, duration time.Duration) {
	options.Logger.Warn("passing the roster on with the previous key", "reason", errKeyUnconfirmed)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options.MainKeyFile = settings.KeyFile
	err := daemon.Run(ctx, GetPreviousSettings(settings), AddObserver(options, func(ctx context.Context, _ func() node.Status) {
		_ = wait.Sleep(ctx, duration)
		cancel()
	}))
	if err != nil {
		options.Logger.Warn("cannot run with the previous key", "error", err)
	}
}

// HasMajority reports whether most relays answer the node. The core warns catching_up only if they do.
// Other members can observe the result, so it must not depend on whether the node has channels to check.
func HasMajority(status node.Status) bool {
	return status.IsReady || hasWarning(status, node.WarningCheckingChannels) || hasWarning(status, "catching_up")
}

func hasWarning(status node.Status, code string) bool {
	return slices.ContainsFunc(status.Warnings, func(warning node.Warning) bool { return warning.Code == code })
}
