package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"treecast/internal/admin/rotation"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	keyPollInterval = time.Second
	// maxOfferRetryDelay bounds the pause after an offer that did not reach the operator.
	maxOfferRetryDelay = 5 * time.Minute
	// offerTimeout bounds how long an unresponsive service delays the erasure of a key.
	offerTimeout = 20 * time.Second
)

// keyRotator keeps the onion keys in key_file in step with the roster in force, and
// offers a relay's next key to the operator. While no offer gets through, the listed
// key stays in use.
type keyRotator struct {
	keyFile   string
	self      roster.Index
	logger    *slog.Logger
	sendOffer func(context.Context, rotation.Offer) error
	// These belong to the goroutine of run.
	lastOffer   rotation.Offer
	nextOfferAt time.Time
	offerErr    error

	// mutex guards secrets against its one writer, run, and guards warnings.
	mutex sync.Mutex
	// secrets equals the content of keyFile.
	secrets  config.MemberSecrets
	warnings []node.Warning
}

// newHeaderCipher returns the cipher for the rounds of members. It holds its key in
// memory until the last of their trees has ended, so an erasure loses no cell.
func (rotator *keyRotator) newHeaderCipher(members *roster.Roster) onion.HeaderCipher {
	var private keys.OnionPrivate
	if members.Contains(rotator.self) {
		rotator.mutex.Lock()
		defer rotator.mutex.Unlock()
		private = rotator.secrets.Keyring.FindPrivate(members.Member(rotator.self).Keys.Onion)
	}
	return onion.NewHeaderCipher(members, private)
}

func (rotator *keyRotator) getWarnings() []node.Warning {
	rotator.mutex.Lock()
	defer rotator.mutex.Unlock()
	return rotator.warnings
}

// getRosterAndTime returns a networkTime of 0 while the roster's activation is unconfirmed.
func (driver *driver) getRosterAndTime() (members *roster.Roster, networkTime clock.Network) {
	driver.runEvent(func(now clock.Local) {
		members = driver.roster
		if status := driver.core.GetStatus(now); !status.IsActivationUnconfirmed {
			networkTime = status.Time.Network
		}
	})
	return members, networkTime
}

// run works until ctx ends. getState returns the roster in force and network time.
func (rotator *keyRotator) run(ctx context.Context, getState func() (*roster.Roster, clock.Network)) {
	for wait.SleepAligned(ctx, keyPollInterval) == nil {
		members, now := getState()
		rotator.advance(ctx, members, now)
	}
}

func (rotator *keyRotator) advance(ctx context.Context, members *roster.Roster, now clock.Network) {
	if now < members.GetActivation() {
		return // the node started from a roster that is not in force yet
	}
	entry, lifetime := members.Member(rotator.self), rotation.GetLifetime(members.Parameters)
	keyring := rotator.secrets.Keyring.Follow(now, members.Serial, entry.Keys.Onion)
	isCurrentRelay := entry.CanRelay() && keyring.Listed == entry.Keys.Onion
	isDue := isCurrentRelay && keyring.IsDue(now, lifetime)
	if isDue && keyring.Next == (keys.OnionPrivate{}) {
		_, _ = rand.Read(keyring.Next[:]) // crypto/rand.Read never fails.
	}
	err := rotator.storeKeyring(keyring)
	var warnings []node.Warning
	if err != nil {
		warnings = append(warnings, node.Warning{Code: "key_file_not_written", Message: "onion keys cannot be replaced or erased: " + err.Error()})
	} else if isDue {
		rotator.offerKey(ctx, keyring.GetOffer(), rotation.GetUpdateInterval(members.Parameters))
	}
	cause := "it is waiting for the operator to list a new one"
	if rotator.offerErr != nil {
		cause = "its offer of a new one failed: " + rotator.offerErr.Error()
	}
	if age := now.Sub(keyring.ListedAt); isCurrentRelay && keyring.IsMissingKey() {
		warnings = append(warnings, node.Warning{Code: "onion_key_missing", Message: "key_file lacks this relay's onion key, so it forwards no cells; " + cause})
	} else if isCurrentRelay && age > 2*lifetime {
		warnings = append(warnings, node.Warning{
			Code: "onion_key_overdue", Message: fmt.Sprintf("this relay's onion key would open the cells of the last %v; %s", age.Round(time.Second), cause),
		})
	}
	rotator.mutex.Lock()
	defer rotator.mutex.Unlock()
	rotator.warnings = warnings
}

// offerKey repeats an offer once per updateInterval, because the operator may lose it.
func (rotator *keyRotator) offerKey(ctx context.Context, offer rotation.Offer, updateInterval time.Duration) {
	if offer == rotator.lastOffer && time.Now().Before(rotator.nextOfferAt) {
		return
	}
	if rotator.sendOffer == nil {
		rotator.offerErr = errors.New("this node has no operator's service to call")
		return
	}
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	if rotator.offerErr = rotator.sendOffer(ctx, offer); rotator.offerErr != nil {
		updateInterval = min(updateInterval, maxOfferRetryDelay)
	}
	rotator.lastOffer, rotator.nextOfferAt = offer, time.Now().Add(updateInterval)
}

func (rotator *keyRotator) storeKeyring(keyring rotation.Keyring) error {
	previous := rotator.secrets
	if keyring == previous.Keyring {
		return nil
	}
	// Replacing a symbolic link would leave the old key in its target.
	path, err := filepath.EvalSymlinks(rotator.keyFile)
	if err != nil {
		return err
	}
	if stored, err := config.ReadMemberSecrets(path); err != nil {
		return err
	} else if stored.LongTermSeed != previous.LongTermSeed {
		return errors.New("key_file now holds another member's key; restart the node")
	}
	next := config.MemberSecrets{LongTermSeed: previous.LongTermSeed, Keyring: keyring}
	if err := diskio.WriteFileAtomically(path, next.Format(), 0o600); err != nil {
		return err
	}
	rotator.mutex.Lock()
	rotator.secrets = next
	rotator.mutex.Unlock()
	if keyring.Listed != previous.Keyring.Listed {
		rotator.logger.Info("old onion key erased", "serial", keyring.ListedSerial, "has_listed_key", !keyring.IsMissingKey())
	}
	return nil
}
