package daemon

import (
	"crypto/rand"
	"errors"
	"fmt"

	"treecast/internal/config"
	"treecast/internal/keys"
	"treecast/internal/node"
	"treecast/internal/onion"
	"treecast/internal/roster"
	"treecast/internal/store"
)

// membership is the local member's keys and its entry in a verified roster.
type membership struct {
	roster *roster.Roster
	self   roster.Index
	keys   keys.MemberPrivate
	// unmapRoster invalidates roster.
	unmapRoster func() error
}

func loadMembership(settings config.Node) (member membership, err error) {
	if member.keys, err = config.ReadMemberKey(settings.KeyFile); err != nil {
		return membership{}, err
	}
	var encoded []byte
	if encoded, member.unmapRoster, err = store.MapFile(settings.RosterFile); err != nil {
		return membership{}, fmt.Errorf("read the roster: %w", err)
	}
	if member.roster, err = roster.Parse(encoded, settings.OperatorKey); err == nil {
		member.self, err = findSelf(member.roster, member.keys.Public(), settings.KeyFile)
	}
	if err != nil {
		return membership{}, errors.Join(fmt.Errorf("roster %s: %w", settings.RosterFile, err), member.unmapRoster())
	}
	return member, nil
}

func findSelf(members *roster.Roster, public keys.MemberPublic, keyFile string) (roster.Index, error) {
	self, isMember := members.FindMember(public.Identity)
	if !isMember {
		return 0, fmt.Errorf("the key in %s is not a member; ask the operator for a roster that lists it", keyFile)
	}
	if members.Member(self).Keys != public {
		return 0, fmt.Errorf("member %d has the identity key of %s, but a different transport or onion key", self, keyFile)
	}
	return self, nil
}

func (member membership) newNodeConfig(state *store.Store, uploadMbitPerSecond float64) (node.Config, error) {
	snapshot, err := state.ReadOutbox()
	if err != nil {
		return node.Config{}, err
	}
	nodeConfig := node.Config{
		Roster:              member.roster,
		Self:                member.self,
		HeaderCipher:        onion.NewHPKECipher(member.roster, member.keys.Onion),
		Identity:            member.keys.Identity,
		Log:                 state.Log(),
		Outbox:              snapshot,
		UploadMbitPerSecond: uploadMbitPerSecond,
	}
	_, _ = rand.Read(nodeConfig.Seed[:]) // crypto/rand.Read never fails.
	return nodeConfig, nil
}
