package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"treecast/internal/admin/appointment"
	"treecast/internal/core/node"
	"treecast/internal/core/presence"
	"treecast/internal/format/chain"
	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
)

// The service gives a new network four directories, once. Two corrupt ones could fork the chain, and no measurement
// shows who colludes: three relays that are drawn at random include two colluders one time in ten, and the best three more
// often. So it chooses only among the founders, the desks that were invited first. A fifth of so few is at most one desk.

// FounderCount desks and the operator's node are fewer than ten members.
const FounderCount = 8

// deputyFileName holds the seed and the delegation of a chain.Deputy. No backup has it, and the service removes it after its use.
const deputyFileName = "deputy.key"

var errAlreadyAppointed = errors.New("other directories have been appointed meanwhile")

// recordFounder takes each desk at its first invitation.
func (network *Network) recordFounder(desk *Desk) {
	if len(network.FounderNames) < FounderCount {
		network.FounderNames = append(network.FounderNames, desk.Name)
	}
}

func (operator *Operator) createDeputy(operatorKey keys.OperatorPrivate) error {
	seed := drawSeed()
	encoded := codec.Append(nil, seed, roster.NewSigner(operatorKey, keys.NewSigningPrivate(seed), 0).Delegation)
	return diskio.WriteFileAtomically(operator.getPath(deputyFileName), encoded, config.SecretFileMode)
}

func (operator *Operator) readDeputy(network Network) (chain.Deputy, error) {
	encoded, err := os.ReadFile(operator.getPath(deputyFileName))
	var seed [keys.Size]byte
	var delegation roster.Delegation
	if err == nil && !codec.Decode(encoded, &seed, &delegation) {
		err = fmt.Errorf("%s is damaged", deputyFileName)
	}
	return chain.Deputy{Signer: roster.Signer{Operator: network.Operator, Delegation: delegation, Key: keys.NewSigningPrivate(seed)}}, err
}

// appointFirstDirectories logs its error. It does nothing without the deputy, or while too few founders are suitable.
func (server *server) appointFirstDirectories(ctx context.Context, history *presence.History, status node.ChainStatus) (err error) {
	defer func() {
		if err != nil && ctx.Err() == nil {
			server.Logger.Warn("cannot appoint the first directories", "error", err)
		}
	}()
	operator := server.operator
	deputy, err := operator.readDeputy(server.state.Load().network)
	switch {
	case errors.Is(err, fs.ErrNotExist) || !status.IsFresh:
		return nil
	case err != nil:
		return err
	case status.Epoch.Number() > 1:
		return os.Remove(operator.getPath(deputyFileName))
	}
	caller, err := operator.newCaller()
	if err != nil {
		return err
	}
	members, err := operator.chooseFirstDirectories(history, caller.Roster)
	if err != nil || len(members) < minSafeDirectoryCount {
		return err
	}
	names, err := operator.readDeskNames()
	if err != nil {
		return err
	}
	planned := operator.newAppointment(caller, deputy, names)
	planned.ChooseMembers = func(present, _ []roster.Index) ([]roster.Index, error) {
		if !slices.Equal(present, members[:1]) {
			return nil, errAlreadyAppointed
		}
		return members, nil
	}
	if _, err = planned.Publish(ctx); err != nil {
		return err
	}
	server.Logger.Info("appointed the first directories; make a new backup", "names", []string{names[members[1]], names[members[2]], names[members[3]]})
	return os.Remove(operator.getPath(deputyFileName))
}

// chooseFirstDirectories returns the operator's node and the first suitable founders, all in different failure domains.
func (operator *Operator) chooseFirstDirectories(history *presence.History, newest *roster.Roster) ([]roster.Index, error) {
	members := []roster.Index{directoryIndex}
	err := operator.view(func(registry *registry) error {
		for _, name := range registry.FounderNames {
			desk, err := registry.findDesk(name)
			if err != nil {
				return err
			}
			if desk == nil || !desk.IsRelay() || desk.IsStandby || !newest.IsPublicRelay(desk.Index) || !history.CanBeDirectory(desk.Index) {
				continue
			}
			hasSameDomain := func(other roster.Index) bool { return newest.Member(other).Domain == newest.Member(desk.Index).Domain }
			if len(members) < minSafeDirectoryCount && !slices.ContainsFunc(members, hasSameDomain) {
				members = append(members, desk.Index)
			}
		}
		return nil
	})
	return members, err
}

// newAppointment returns an Appointment that lacks only ChooseMembers.
func (operator *Operator) newAppointment(caller appointment.Caller, signer chain.EpochSigner, names deskNames) appointment.Appointment {
	return appointment.Appointment{
		Roster: caller.Roster, Earlier: caller.Earlier, LocalAddresses: caller.LocalAddresses, Operator: signer, Record: appointment.Record(operator.path),
		RelayCounts:    operator.listPossibleRelayCounts(*operator.loadedNetwork.Load(), caller.Roster),
		DescribeMember: func(member roster.Index) string { return fmt.Sprintf("%q", names.getName(member)) },
	}
}
