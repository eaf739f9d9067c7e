package operator

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
)

// The network contradicts a snapshot only if a roster has followed it. The host has two further signs: a copied
// file has a new birth time, and the disk image of a running service starts under another boot ID. A moved directory
// and a power failure have the same signs, so they suspend invitations instead of cancelling them.

var errUnconfirmedInvitations = errors.New("the state directory was copied, or the host restarted while the service ran, " +
	"so open invitations admit nobody until you confirm them. If you have restored a snapshot, repeat each revoke and " +
	"rotate since then. Then run \"treecast operator readmit --invitations\"")

const unconfirmedInvitationReason = "the operator has yet to confirm this desk's invitation after a restart or " +
	"restoration of its host; tell the operator"

// getBootID returns an empty string on a system other than Linux.
var getBootID = sync.OnceValue(func() string {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(text))
})

// renewStamp creates a file that holds its own birth time. Each commit creates a new one, so that
// a copy over the existing files shows too. After an error the file is missing or empty, which is no sign.
func (operator *Operator) renewStamp() {
	path := operator.getPath(stampFileName)
	_ = os.Remove(path)
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, config.SecretFileMode); err == nil {
		_, _ = file.WriteString(strconv.FormatInt(diskio.ReadBirthTime(path), 10))
		_ = file.Close()
	}
}

func (operator *Operator) mayBeSnapshot(network Network) bool {
	if network.ServiceBootID != "" && getBootID() != "" && network.ServiceBootID != getBootID() {
		return true
	}
	path := operator.getPath(stampFileName)
	text, _ := os.ReadFile(path)
	if len(text) == 0 {
		// Earlier releases wrote no stamp. A copy from an archive is younger than its modification time.
		registryFile := operator.getPath(registryFileName)
		info, err := os.Stat(registryFile)
		return err == nil && diskio.ReadBirthTime(registryFile) > info.ModTime().UnixNano()
	}
	return string(text) != strconv.FormatInt(diskio.ReadBirthTime(path), 10)
}

// markSnapshot suspends all invitations. A registry without a roster also needs Recover, because
// it knows no relay that could show whether the network has started.
func (registry *registry) markSnapshot() error {
	registry.isSnapshot, registry.ServiceBootID, registry.IsAlone, registry.Listing.IsRecovered = true, "", false, false
	registry.IsRestored = registry.IsRestored || registry.Serial == 0
	registry.RestoredRevision, registry.NeedsSerialGap = registry.Revision, registry.Serial != 0
	if !registry.transaction.Writable() {
		return nil
	}
	desks, err := registry.listDesks()
	for _, desk := range desks {
		if err == nil && desk.canBeAdmitted(time.Time{}) { // The clock may be wrong after a boot.
			desk.IsInvitationUnconfirmed = true
			err = registry.putDesk(desk)
		}
	}
	registry.recordUnconfirmedInvitations(desks)
	return err
}

// ConfirmInvitations ends the suspension of all invitations, and returns the number of desks that had one.
func (operator *Operator) ConfirmInvitations() (count int, err error) {
	err = operator.update(func(registry *registry) error {
		registry.HasUnconfirmedInvitations = false
		desks, err := registry.listDesks()
		for _, desk := range desks {
			if err == nil && desk.IsInvitationUnconfirmed {
				desk.IsInvitationUnconfirmed = false
				count++
				err = registry.putDesk(desk)
			}
		}
		return err
	})
	return count, err
}

// recordUnconfirmedInvitations takes all desks.
func (registry *registry) recordUnconfirmedInvitations(desks []*Desk) {
	now := time.Now()
	registry.HasUnconfirmedInvitations = slices.ContainsFunc(desks, func(desk *Desk) bool { return desk.hasUnconfirmedInvitation(now) })
}
