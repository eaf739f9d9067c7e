package operator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"reflect"
	"testing"
	"time"

	"go.etcd.io/bbolt"

	"treecast/internal/admin/rotation"
	"treecast/internal/format/keys"
)

// newInvitedFixture has several leaves of desks that have no roster index.
func newInvitedFixture(t *testing.T) (*fixture, []Issued) {
	f := newFixture(t)
	invitees := make([]Invitee, 60)
	for index := range invitees {
		invitees[index].Name = fmt.Sprintf("desk %03d", index)
	}
	issued, err := f.InviteList(invitees, time.Hour, false)
	checkNoError(t, errors.Join(err, f.Revoke([]string{"desk 005"}), f.Revoke([]string{"desk 050"})))
	return f, issued
}

// listPageOffsets returns the offsets of the registry's pages that are in use and have pageType.
func (f *fixture) listPageOffsets(pageType string) (offsets []int) {
	database, err := bbolt.Open(f.getPath(registryFileName), 0o600, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true})
	checkNoError(f.t, err)
	defer database.Close()
	checkNoError(f.t, database.View(func(transaction *bbolt.Tx) error {
		for id := 0; ; id++ {
			page, err := transaction.Page(id)
			if page == nil {
				return err
			}
			if page.Type == pageType {
				offsets = append(offsets, id*os.Getpagesize())
			}
		}
	}))
	if len(offsets) == 0 {
		f.t.Fatalf("the registry has no page of type %s", pageType)
	}
	return offsets
}

func (f *fixture) readFile(name string) []byte {
	content, err := os.ReadFile(f.getPath(name))
	checkNoError(f.t, err)
	return content
}

// flipBit keeps the file's modification time, as a failing disk does.
func (f *fixture) flipBit(name string, offset, bit int) {
	path, content := f.getPath(name), f.readFile(name)
	info, err := os.Stat(path)
	checkNoError(f.t, err)
	content[offset] ^= 1 << bit
	checkNoError(f.t, errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, time.Time{}, info.ModTime())))
}

func TestDamagedFreeListIsReportedBeforeAnyWrite(t *testing.T) {
	f, _ := newInvitedFixture(t)
	start, content := f.listPageOffsets("freelist")[0], f.readFile(registryFileName)
	entryCount := int(binary.NativeEndian.Uint16(content[start+10:]))
	if entryCount == 0 {
		t.Fatal("the free list is empty")
	}
	const pageHeaderSize = 16
	for step := range 8 * entryCount {
		offset := start + pageHeaderSize + step/8*8
		f.flipBit(registryFileName, offset, step%8)
		checkError(t, f.Revoke([]string{"desk 030"}), "is damaged")
		checkError(t, New(f.path).Backup(t.TempDir()+"/backup"), "is damaged")
		if f.flipBit(registryFileName, offset, step%8); !bytes.Equal(f.readFile(registryFileName), content) {
			t.Fatalf("the registry was written although byte %d was damaged", offset)
		}
	}
}

func TestDamagedElementCountDropsNoDesk(t *testing.T) {
	f, _ := newInvitedFixture(t)
	expected, err := f.ListDesks()
	checkNoError(t, err)
	for _, start := range append(f.listPageOffsets("leaf"), f.listPageOffsets("branch")...) {
		for bit := range 8 {
			f.flipBit(registryFileName, start+10, bit)
			if desks, err := New(f.path).ListDesks(); !errors.Is(err, errDamaged) {
				t.Errorf("bit %d of the count at %d: the error is %v; the desks are complete: %t",
					bit, start, err, reflect.DeepEqual(desks, expected))
			}
			f.flipBit(registryFileName, start+10, bit)
		}
	}
}

func TestDamagedKeyOrClaimIsReported(t *testing.T) {
	f, issued := newInvitedFixture(t)
	joined := f.newRequest(issued[1])
	checkNoError(t, f.tryJoin(joined))
	member, content := f.admit("member"), f.readFile(registryFileName)
	// The damaged byte is the first of the suffix. A desk's name is also the value of its claims, so its record follows it here.
	for name, context := range map[string]struct{ prefix, suffix string }{
		"an invitation's claim": {prefix: string(issued[0].InvitationDigest)},
		"a joined key's claim":  {prefix: string(joined.Keys.Identity[:])},
		"a member's claim":      {prefix: string(member.Keys.Identity[:])},
		"a revoked desk's key":  {"desk 05", `0{"name":`},
	} {
		offset := 0
		for _, start := range f.listPageOffsets("leaf") {
			if index := bytes.Index(content[start:start+os.Getpagesize()], []byte(context.prefix+context.suffix)); index >= 0 {
				offset = start + index + len(context.prefix)
			}
		}
		f.flipBit(registryFileName, offset, 6)
		if _, err := New(f.path).ReadNetwork(); offset == 0 || !errors.Is(err, errDamaged) {
			t.Errorf("%s at offset %d: the error is %v; expected a report of damage", name, offset, err)
		}
		f.flipBit(registryFileName, offset, 6)
	}
}

func TestCommandThatCannotWriteTheRevisionChangesNothing(t *testing.T) {
	f := newFixture(t)
	issued := f.invite("North", time.Hour)
	// Directories that are not empty make the creation of either temporary file fail.
	for _, suffix := range []string{".tmp", ".draft.tmp"} {
		checkNoError(t, os.MkdirAll(f.getPath(revisionFileName+suffix+"/child"), 0o700))
	}
	if _, err := f.Rotate("North", time.Hour); err == nil {
		t.Fatal("the rotation succeeded")
	}
	checkNoError(t, f.view(func(registry *registry) error {
		_, err := registry.checkJoin(f.newRequest(issued))
		return err
	}))
}

func TestOfferedOnionKeyTakesNoClaim(t *testing.T) {
	f := newFixture(t)
	victim := f.admit("a victim") // Desks are adopted in the order of their names.
	restored := f.restoreBackup()
	last := f.admit("last")
	listed := f.publishRoster()
	var offers rotation.Queue
	checkNoError(t, offers.Add(listed, 6, rotation.Offer{Listed: last.Keys.Onion, Next: keys.OnionPublic(victim.Keys.Identity)}))
	_, err := f.publish(time.Now(), 0, &offers, skipListing)
	checkNoError(t, err)
	restored.recoverFrom(f)
	_, err = New(restored.path).checkIn(victim.Keys.Identity)
	checkNoError(t, err)
}
