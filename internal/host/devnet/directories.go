package devnet

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/wait"
)

const (
	// largeNodeCount and more nodes have 6 directories by default, and fewer have 4.
	largeNodeCount = 16
	// repairInterval bounds how long a directory that has returned without its database stays out of the quorum.
	repairInterval     = 3 * time.Second
	appointmentTimeout = time.Minute
)

// ChooseDirectories returns the count relays with the lowest indexes. A count of 0 selects the default.
func ChooseDirectories(members *roster.Roster, count int) (directories []roster.Index, err error) {
	if count == 0 {
		if count = 4; members.MemberCount() >= largeNodeCount && members.RelayCount() >= chain.MaxDirectoryCount {
			count = chain.MaxDirectoryCount
		}
	}
	if err := appointment.CheckCount(count); err != nil {
		return nil, err
	}
	if count > members.RelayCount() {
		return nil, fmt.Errorf("the directory count is %d, but the network has only %d relays", count, members.RelayCount())
	}
	for index := roster.Index(0); len(directories) < count; index++ {
		if members.IsPublicRelay(index) {
			directories = append(directories, index)
		}
	}
	return directories, nil
}

// writeFirstEpoch does nothing if GenerateShare has run before, so that no erased directory gets its key back.
func writeFirstEpoch(directory string, operator keys.OperatorPrivate, members []roster.Index, endpoints []endpoint, drawSeed func() [keys.Size]byte) error {
	record := appointment.Record(directory)
	if recorded, _ := record.Read(operator.Public()); recorded != nil { // An interrupted Generate leaves another key's epoch.
		return nil
	}
	directories := make([]appointment.FirstDirectory, len(members))
	for rank, member := range members {
		if directories[rank] = (appointment.FirstDirectory{Member: member, KeySeed: drawSeed()}); endpoints[member].api.IsValid() {
			directories[rank].DataDir = filepath.Join(getNodeDirectory(directory, int(member)), dataDirName)
		}
	}
	return record.CreateFirstEpoch(operator, directories)
}

// SetDirectories changes Node.IsDirectory, and the set that RepairDirectories gives a network without an epoch.
func (network *Network) SetDirectories(members []roster.Index) {
	network.Directories = members
	for index := range network.Nodes {
		network.Nodes[index].IsDirectory = slices.Contains(members, roster.Index(index))
	}
}

func (network *Network) readOperatorKey() (keys.OperatorPrivate, error) {
	return config.ReadOperatorKey(filepath.Join(network.Directory, operatorKeyFileName))
}

// SurveyDirectories asks the running directories for their state.
func (network *Network) SurveyDirectories(ctx context.Context) (*appointment.Survey, error) {
	operator, err := network.readOperatorKey()
	if err != nil {
		return nil, err
	}
	recorded, err := appointment.Record(network.Directory).Read(operator.Public())
	if err != nil {
		return nil, err
	}
	caller := appointment.Caller{Roster: network.Roster, Signer: appointment.NewOfflineSigner(operator)}
	return caller.SurveyRelays(ctx, appointment.ListMembers(recorded)), nil
}

// AppointDirectories publishes an epoch with members, and waits until they sign. Most nodes must be running.
func (network *Network) AppointDirectories(ctx context.Context, members []roster.Index) error {
	network.appointmentMutex.Lock()
	defer network.appointmentMutex.Unlock()
	return network.publishEpoch(ctx, members)
}

func (network *Network) publishEpoch(ctx context.Context, members []roster.Index) error {
	operator, err := network.readOperatorKey()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, appointmentTimeout)
	defer cancel()
	_, err = appointment.Appointment{
		Roster: network.Roster, Operator: operator, Record: appointment.Record(network.Directory),
		ChooseMembers:  func(_, _ []roster.Index) ([]roster.Index, error) { return members, nil },
		DescribeMember: func(member roster.Index) string { return fmt.Sprintf("node %d", member) },
	}.Publish(ctx)
	return err
}

// RepairDirectories appoints the directories again if one runs but needs a new epoch, or if none was ever signed.
func (network *Network) RepairDirectories(ctx context.Context) error {
	network.appointmentMutex.Lock()
	defer network.appointmentMutex.Unlock()
	recorded, err := appointment.Record(network.Directory).Read(network.Roster.Operator())
	if err != nil {
		return err
	}
	members := network.Directories
	if recorded != nil {
		survey, err := network.SurveyDirectories(ctx)
		if err != nil || !survey.NeedsEpochAfter(recorded) {
			return err
		}
		members = appointment.ListMembers(recorded)
	}
	return network.publishEpoch(ctx, members)
}

// KeepDirectories does the operator's part after the loss of a directory's disk until ctx ends, and passes errors to reportError.
func (network *Network) KeepDirectories(ctx context.Context, reportError func(error)) {
	for wait.Sleep(ctx, repairInterval) == nil {
		if err := network.RepairDirectories(ctx); err != nil && ctx.Err() == nil {
			reportError(err)
		}
	}
}
