package operator

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"
	"time"
)

// listDamagedCopies returns content with each page erased, overwritten or cut off, and
// with single bits changed.
func listDamagedCopies(content []byte) map[string][]byte {
	const flipCountPerPage = 12
	copies, pageSize, random := map[string][]byte{}, os.Getpagesize(), rand.New(rand.NewPCG(1, 2))
	for start := 0; start < len(content); start += pageSize {
		usedSize := len(bytes.TrimRight(content[start:start+pageSize], "\x00"))
		if usedSize == 0 {
			continue
		}
		copies[fmt.Sprint("truncation at ", start)] = content[:start]
		for _, filler := range []byte{0, 0xff} {
			damaged := bytes.Clone(content)
			copy(damaged[start:], bytes.Repeat([]byte{filler}, pageSize))
			copies[fmt.Sprintf("page of %#x at %d", filler, start)] = damaged
		}
		// The top bytes of the count of overflow pages and of a size, and the first link of a branch.
		for _, offset := range []int{start + 15, start + 23, start + 31} {
			damaged := bytes.Clone(content)
			damaged[offset] ^= 0x40
			copies[fmt.Sprint("size at ", offset)] = damaged
		}
		cyclic := bytes.Clone(content)
		copy(cyclic[start+24:], content[start:start+8])
		copies[fmt.Sprint("cycle at ", start)] = cyclic
		for range flipCountPerPage {
			damaged, offset := bytes.Clone(content), start+random.IntN(usedSize)
			damaged[offset] ^= 1 << random.IntN(8)
			copies[fmt.Sprint("bit in byte ", offset)] = damaged
		}
	}
	return copies
}

func TestDamagedRegistryGivesAnErrorOrTheStoredState(t *testing.T) {
	f := newFixture(t)
	for index := range 12 {
		f.admit(fmt.Sprint("desk ", index))
	}
	checkNoError(t, f.Revoke([]string{"desk 1"}))
	expected, err := f.ListDesks()
	checkNoError(t, err)
	content, err := os.ReadFile(f.getPath(registryFileName))
	checkNoError(t, err)
	revision, err := os.ReadFile(f.getPath(revisionFileName))
	checkNoError(t, err)
	errorCount := 0
	for name, damaged := range listDamagedCopies(content) {
		path := f.getPath(registryFileName)
		checkNoError(t, errors.Join(os.Remove(path), os.WriteFile(path, damaged, 0o600),
			os.WriteFile(f.getPath(revisionFileName), revision, 0o600)))
		opened := New(f.path)
		desks, listErr := opened.ListDesks()
		network, _ := opened.ReadNetwork()
		if listErr == nil && !network.IsRestored && !reflect.DeepEqual(desks, expected) {
			t.Errorf("%s: the desks differ, without an error or a warning", name)
		}
		_, inviteErr := opened.Invite([]Invitee{{Name: "new"}}, time.Hour, false)
		_, nextErr := New(f.path).ReadNetwork() // It times out if a lock has leaked.
		for _, err := range []error{listErr, inviteErr, nextErr} {
			if err != nil && !errors.Is(err, errDamaged) {
				t.Errorf("%s: the error is %v; expected a report of damage", name, err)
			}
		}
		if listErr != nil {
			errorCount++
			checkError(t, opened.Backup(t.TempDir()+"/backup"), "is damaged")
		}
	}
	if errorCount == 0 {
		t.Error("no damage was reported")
	}
}

func TestRegistryOfTheFirstReleaseKeepsItsInvitations(t *testing.T) {
	f := newFixture(t)
	issued := f.invite("North", time.Hour)
	checkNoError(t, f.update(func(registry *registry) error {
		desks, err := registry.listDesks()
		for _, desk := range desks {
			encoded, _ := json.Marshal(desk)
			err = errors.Join(err, registry.transaction.Bucket(deskBucket).Put(normalizeName(desk.Name), encoded))
		}
		return err
	}))
	checkNoError(t, os.Remove(f.getPath(revisionFileName)))
	f.joinAndCheckIn(f.newRequest(issued))
	if count := f.publishRoster().ActiveCount(); count != 6 {
		t.Errorf("the roster has %d members; expected 6", count)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	encoded, _ := encodeRecord(&Desk{Name: `a,"crc32":1}`, IsRevoked: true})
	f.Add(encoded)
	f.Add([]byte(`{"name":"a"}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Desk
		if decodeRecord(encoded, &first) != nil {
			return
		}
		again, err := encodeRecord(&first)
		if err == nil && (decodeRecord(again, &second) != nil || first.Name != second.Name) {
			t.Errorf("%q was decoded, but its encoding %q is refused or differs", encoded, again)
		}
	})
}
