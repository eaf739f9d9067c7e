package operator

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/knownbug"
)

var (
	forkSeedCount = flag.Int("fork-seeds", 12, "the number of seeds of TestForksUndoNoRevocation")
	forkCopyCount = flag.Int("fork-copies", 2, "the most copies of the registry in TestForksUndoNoRevocation")
)

// deskKey is the key that one invitation admits at one copy of the registry.
type deskKey struct {
	name   string
	secret enrollment.Secret
}

// forkHistory is what the operator has done at a copy, and at those that it has merged.
type forkHistory struct {
	nameBySecret map[enrollment.Secret]string
	// An invitation is banned once its desk is revoked, and a key once it is replaced.
	isSecretBanned map[enrollment.Secret]bool
	isKeyBanned    map[keys.IdentityPublic]bool
}

func (history forkHistory) clone() forkHistory {
	return forkHistory{maps.Clone(history.nameBySecret), maps.Clone(history.isSecretBanned), maps.Clone(history.isKeyBanned)}
}

type registryCopy struct {
	*fixture
	forkHistory
	openByName map[string]Issued
	// joinedByName has the joins whose nodes have not run at this copy.
	joinedByName map[string]enrollment.JoinRequest
}

type forkRoster struct {
	*roster.Roster
	forkHistory
}

type forkModel struct {
	t             *testing.T
	random        *rand.Rand
	copies        []*registryCopy
	maxCopyCount  int
	violation     error
	rosters       []forkRoster
	keyByIdentity map[keys.IdentityPublic]deskKey
}

// No roster that a member accepts lists a key that the history of its own roster bans, and a merge ends each refusal.
func TestForksUndoNoRevocation(t *testing.T) {
	t.Parallel()
	for seed := range *forkSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkNoError(t, runForkModel(t, seed, *forkCopyCount)) })
	}
}

func TestThreeCopiesUndoNoRevocation(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]int{"close serials": 79, "key of a known desk": 107, "new key beyond the adopted roster": 723} {
		t.Run(name, func(t *testing.T) { checkNoError(t, runForkModel(t, seed, 3)) })
	}
}

func TestCopyOfACopyUndoesNoRevocation(t *testing.T) {
	knownbug.ExpectFailure(t, "three-copies-keep-second-key", runForkModel(t, 877, 3))
}

// runForkModel returns the first undone revocation.
func runForkModel(t *testing.T, seed, maxCopyCount int) error {
	history := forkHistory{map[enrollment.Secret]string{}, map[enrollment.Secret]bool{}, map[keys.IdentityPublic]bool{}}
	model := &forkModel{t: t, copies: []*registryCopy{{newFixture(t), history, map[string]Issued{}, map[string]enrollment.JoinRequest{}}},
		maxCopyCount: maxCopyCount, random: rand.New(rand.NewPCG(uint64(seed), 0)), keyByIdentity: map[keys.IdentityPublic]deskKey{}}
	for step := 0; step < 120 && model.violation == nil; step++ {
		model.runStep()
	}
	return model.violation
}

func (model *forkModel) runStep() {
	index, name := model.random.IntN(len(model.copies)), fmt.Sprint("desk ", model.random.IntN(4))
	current, choice := model.copies[index], model.random.IntN(100)
	switch {
	case choice < 25:
		issued, err := current.Rotate(name, time.Hour)
		if err != nil {
			issued = current.invite(name, time.Hour)
		}
		if issued.Invitation != nil {
			model.t.Logf("copy %d invites %s", index, name)
			current.openByName[name], current.nameBySecret[issued.Invitation.Secret] = issued, name
		}
	case choice < 52:
		model.joinDesk(index, name)
	case choice < 64:
		if err := current.Revoke([]string{name}); err == nil || errors.Is(err, errRevocationIncomplete) {
			model.t.Logf("copy %d revokes %s", index, name)
			for secret, invited := range current.nameBySecret {
				current.isSecretBanned[secret] = current.isSecretBanned[secret] || invited == name
			}
		}
	case choice < 84:
		model.publishRoster(index)
	case choice < 88:
		current.Operator = New(current.path)
	case choice < 92 && len(model.copies) < model.maxCopyCount:
		model.t.Logf("copy %d is restored as copy %d", index, len(model.copies))
		restored, err := current.takeSnapshot(), error(nil)
		if choice < 90 {
			_, err = restored.ConfirmInvitations()
		} else {
			restored = current.restoreBackup()
			_, err = restored.Recover(false)
		}
		checkNoError(model.t, err)
		model.copies = append(model.copies, &registryCopy{restored, current.clone(), maps.Clone(current.openByName), maps.Clone(current.joinedByName)})
	case len(model.rosters) > 0:
		model.mergeRoster(index, model.rosters[len(model.rosters)-1-model.random.IntN(min(len(model.rosters), 4))])
	}
}

func (model *forkModel) joinDesk(index int, name string) {
	current := model.copies[index]
	request, hasJoined := current.joinedByName[name]
	if issued, isOpen := current.openByName[name]; !hasJoined && isOpen {
		request = current.newRequest(issued)
		if request.Relay = nil; current.tryJoin(request) != nil {
			return
		} else if current.joinedByName[name] = request; model.random.IntN(3) == 0 {
			return
		}
	}
	delete(current.joinedByName, name)
	joined, err := current.checkIn(request.Keys.Identity)
	if errors.Is(err, errKeyRefused) {
		return
	}
	checkNoError(model.t, err)
	model.t.Logf("copy %d admits %s at index %d with key %x", index, name, joined.Index, request.Keys.Identity[:2])
	for _, identity := range joined.RetiredKeys {
		current.isKeyBanned[identity] = true
	}
	model.keyByIdentity[request.Keys.Identity] = deskKey{name, request.Secret}
}

// publishRoster returns nil if nothing has changed.
func (model *forkModel) publishRoster(index int) *roster.Roster {
	current := model.copies[index]
	signed, err := current.tryPublish()
	if errors.Is(err, errUnchanged) {
		return nil
	}
	checkNoError(model.t, err)
	model.t.Logf("copy %d publishes roster %d", index, signed.Serial)
	model.rosters = append(model.rosters, forkRoster{signed, current.clone()})
	for _, held := range model.rosters {
		if held.Roster != signed && held.CheckUpdate(signed.Certificate()) != nil {
			continue
		}
		for member := roster.Index(0); signed.Contains(member); member++ {
			identity := signed.Member(member).Keys.Identity
			if key := model.keyByIdentity[identity]; signed.IsActive(member) && (held.isKeyBanned[identity] || held.isSecretBanned[key.secret]) {
				model.violation = fmt.Errorf("roster %d replaces roster %d, which bans key %x of %s", signed.Serial, held.Serial, identity[:2], key.name)
			}
		}
	}
	return signed
}

// mergeRoster follows the operator's guide for a desk that refuses the roster.
func (model *forkModel) mergeRoster(index int, other forkRoster) {
	current, path := model.copies[index], filepath.Join(model.t.TempDir(), rosterFileName)
	own, err := current.findNewestRoster()
	checkNoError(model.t, errors.Join(err, os.WriteFile(path, other.Bytes(), 0o600)))
	if current.ImportRoster(path) != nil {
		if !own.Revocations.Covers(other.Header) {
			model.t.Fatalf("copy %d cannot merge roster %d", index, other.Serial)
		}
		return
	}
	recovery, err := current.Recover(false)
	if errors.Is(err, ErrNothingToRecover) {
		return
	}
	checkNoError(model.t, err)
	model.t.Logf("copy %d merges roster %d: %+v", index, other.Serial, recovery)
	for member := roster.Index(0); other.Contains(member); member++ {
		if key, isKnown := model.keyByIdentity[other.Member(member).Keys.Identity]; isKnown {
			current.nameBySecret[key.secret] = key.name
		}
	}
	maps.Copy(current.isKeyBanned, other.isKeyBanned)
	for secret, isBanned := range other.isSecretBanned {
		current.isSecretBanned[secret] = current.isSecretBanned[secret] || isBanned
	}
	desks, err := current.ListDesks()
	checkNoError(model.t, err)
	for _, unnamed := range slices.DeleteFunc(desks, func(desk *Desk) bool { return desk.Entry == nil || !isPlaceholder(desk.Name) }) {
		key, isKnown := model.keyByIdentity[unnamed.Entry.Keys.Identity]
		if _, err := current.Identify(unnamed.Index, key.name); isKnown && err != nil {
			checkNoError(model.t, current.Revoke([]string{unnamed.Name})) // The desk has another index too.
		}
	}
	_, err = current.Readmit(nil)
	checkNoError(model.t, err)
	if merged := model.publishRoster(index); merged != nil {
		checkNoError(model.t, errors.Join(other.CheckUpdate(merged.Certificate()), own.CheckUpdate(merged.Certificate())))
	}
}
