package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"treecast/internal/admin/appointment"
	"treecast/internal/format/chain"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/desk"
	"treecast/internal/host/transport"
)

// surveySampleSize relays are asked for the highest epoch besides the operator's node, which may be down or restored.
const surveySampleSize = 16

// keyChangeMargin covers the restart with which a relay takes its new key, and an error of this host's clock.
const keyChangeMargin = 10 * time.Second

var errNotStarted = errors.New("the network has not started, so your own node is its only directory; appoint more once three desks relay")

// DirectorySet describes the directories of the highest epoch.
type DirectorySet struct {
	// Epoch is 0 if the network has no directories.
	Epoch       uint32            `json:"epoch"`
	Directories []DirectoryReport `json:"directories"`
	LiveCount   int               `json:"live_count"`
	Quorum      int               `json:"quorum"`
	// Height and CheckpointTime describe the newest checkpoint.
	Height         chain.Height `json:"height"`
	CheckpointTime time.Time    `json:"checkpoint_time,omitzero"`
	IsFresh        bool         `json:"fresh"`
	HasConflict    bool         `json:"conflict"`
	// IsReplaced: the operator has signed a later epoch, which no relay has.
	IsReplaced bool `json:"replaced,omitempty"`
}

// DirectoryReport describes one directory.
type DirectoryReport struct {
	Name string `json:"name"`
	appointment.DirectoryStatus
	IsLive bool `json:"live"`
}

// deskNames has the names of the desks that have an index.
type deskNames map[roster.Index]string

func (names deskNames) getName(member roster.Index) string {
	if name, isKnown := names[member]; isKnown {
		return name
	}
	return fmt.Sprintf("member %d", member)
}

func (operator *Operator) readDeskNames() (deskNames, error) {
	desks, err := operator.ListDesks()
	names := deskNames{}
	for _, desk := range desks {
		if desk.Entry != nil {
			names[desk.Index] = desk.Name
		}
	}
	return names, err
}

func (operator *Operator) describeDirectories(survey *appointment.Survey, names deskNames) DirectorySet {
	recorded, _ := appointment.Record(operator.path).Read(operator.loadedNetwork.Load().Operator) // An appointment reports the error.
	set := DirectorySet{
		Epoch: survey.Epoch.Number(), Directories: []DirectoryReport{},
		Height: survey.Head.Height, IsFresh: survey.IsFresh, HasConflict: survey.HasConflict, IsReplaced: survey.HasOutlasted(recorded),
	}
	if survey.Head.Time != 0 {
		set.CheckpointTime = time.Unix(0, int64(survey.Head.Time)).UTC()
	}
	for _, status := range survey.ListDirectories() {
		report := DirectoryReport{names.getName(status.Member), status, status.State == appointment.StateLive}
		if set.Directories, set.Quorum = append(set.Directories, report), survey.Epoch.GetTerm().GetQuorum(); report.IsLive {
			set.LiveCount++
		}
	}
	return set
}

// createFirstEpoch makes the operator's node the only directory.
func (operator *Operator) createFirstEpoch(operatorKey keys.OperatorPrivate) error {
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil {
		return err
	}
	first := appointment.FirstDirectory{Member: directoryIndex, KeySeed: drawSeed(), DataDir: settings.DataDir}
	return appointment.Record(operator.path).CreateFirstEpoch(operatorKey, []appointment.FirstDirectory{first})
}

func (operator *Operator) newCaller() (appointment.Caller, error) {
	network, err := operator.ReadNetwork()
	if err != nil {
		return appointment.Caller{}, err
	}
	newest, err := operator.findNewestRoster()
	if err == nil && newest == nil {
		err = errNotStarted
	}
	return newCaller(network, newest, operator.listEarlierRosters(newest), operator.findLocalAddresses(network)), err
}

// newCaller takes the result of listEarlierRosters, and keeps the rosters that may still be in force.
func newCaller(network Network, newest *roster.Roster, earlier []*roster.Roster, localAddresses map[roster.Index]netip.AddrPort) appointment.Caller {
	caller, successor := appointment.Caller{Roster: newest, Signer: network.getSigner(), LocalAddresses: localAddresses}, newest
	for _, previous := range earlier {
		if time.Since(desk.GetActivationTime(successor.Header)) > keyChangeMargin {
			break
		}
		caller.Earlier, successor = append(caller.Earlier, previous), previous
	}
	return caller
}

// findLocalAddresses returns appointment.Caller.LocalAddresses. A router need not forward connections from its own network.
func (operator *Operator) findLocalAddresses(network Network) map[roster.Index]netip.AddrPort {
	listed := network.Addresses.Directory
	settings, err := config.Load(operator.GetNodeConfigFile())
	if err != nil || listed.Addr().IsLoopback() || transport.IsLocalIP(listed.Addr()) {
		if network.MoveCount > 0 { // The newest roster may lack that address.
			return map[roster.Index]netip.AddrPort{directoryIndex: listed}
		}
		return nil
	}
	ip := settings.ListenAddress.Addr()
	if !ip.IsValid() || ip.IsUnspecified() {
		ip = network.Addresses.GetMetricsAddress().Addr()
	}
	return map[roster.Index]netip.AddrPort{directoryIndex: netip.AddrPortFrom(ip, cmp.Or(settings.ListenAddress.Port(), listed.Port()))}
}

// listEarlierRosters returns the directory node's rosters before newest, which may be nil, in descending order.
func (operator *Operator) listEarlierRosters(newest *roster.Roster) []*roster.Roster {
	rosters, _ := operator.listRosters() // The same error has prevented the read of newest.
	return slices.DeleteFunc(rosters, func(stored *roster.Roster) bool { return newest == nil || stored.Serial >= newest.Serial })
}

// SurveyDirectories asks the relays, and so works without the service.
func (operator *Operator) SurveyDirectories(ctx context.Context) (DirectorySet, error) {
	caller, err := operator.newCaller()
	if err != nil {
		return DirectorySet{}, err
	}
	names, err := operator.readDeskNames()
	if err != nil {
		return DirectorySet{}, err
	}
	survey := caller.SurveyRelays(ctx, append(caller.SampleRelays(surveySampleSize), directoryIndex))
	return operator.describeDirectories(survey, names), survey.CheckAnswered()
}

// DirectoryChange describes the next set of directories by the names of desks.
type DirectoryChange struct {
	OperatorKeyFile string
	// Names is the whole set. If it is empty, the present set is appointed again, with Successor in place of Replaced if that is not empty.
	Names               []string
	Replaced, Successor string
	// RebuildsIndex and DiscardsHistory are those of appointment.Appointment.
	RebuildsIndex, DiscardsHistory bool
	// ReportKeptKey, if not nil, gets the name of each directory that does not answer, and so keeps its key.
	ReportKeptKey func(name string)
}

// AppointDirectories is appointment.Appointment.Publish for change.
func (operator *Operator) AppointDirectories(ctx context.Context, change DirectoryChange) (*chain.Epoch, error) {
	if err := operator.checkOwner(); err != nil {
		return nil, err
	}
	caller, err := operator.newCaller()
	if err != nil {
		return nil, err
	}
	operatorKey, err := config.ReadOperatorKey(change.OperatorKeyFile)
	if err != nil {
		return nil, err
	}
	if operatorKey.Public() != caller.Signer.Operator {
		return nil, fmt.Errorf("%s holds the operator key of another network", change.OperatorKeyFile)
	}
	requested := change.Names
	if change.Replaced != "" {
		requested = []string{change.Replaced, change.Successor}
	}
	members, revoked, err := operator.findMembers(requested)
	if err != nil {
		return nil, err
	}
	names, err := operator.readDeskNames()
	if err != nil {
		return nil, err
	}
	planned := operator.newAppointment(caller, operatorKey, names)
	planned.RebuildsIndex, planned.DiscardsHistory, planned.IsRevoked = change.RebuildsIndex, change.DiscardsHistory, revoked
	if change.ReportKeptKey != nil {
		planned.ReportKeptKey = func(member roster.Index) { change.ReportKeptKey(names.getName(member)) }
	}
	planned.ChooseMembers = func(present, previous []roster.Index) ([]roster.Index, error) {
		next, err := change.applyTo(present, previous, members)
		if index := slices.IndexFunc(next, func(member roster.Index) bool { return revoked[member] }); index >= 0 {
			return nil, fmt.Errorf("%q is revoked, and cannot be a directory", names.getName(next[index]))
		}
		return next, err
	}
	return planned.Publish(ctx)
}

// applyTo takes the arguments of appointment.Appointment.ChooseMembers, and the indexes of Names, or else of Replaced and Successor.
func (change DirectoryChange) applyTo(present, previous, members []roster.Index) ([]roster.Index, error) {
	switch {
	case len(change.Names) > 0:
		return members, nil
	case len(present) == 0:
		return nil, errors.New("the network has no directories yet; name 4 or 6 relays with \"treecast operator directories appoint NAME...\"")
	case change.Replaced == "":
		return present, nil
	case !slices.Contains(present, members[0]) && slices.Contains(present, members[1]) && slices.Contains(previous, members[0]) && !slices.Contains(previous, members[1]):
		return present, nil // An interrupted command has published that set.
	case !slices.Contains(present, members[0]):
		return nil, fmt.Errorf("%q is not a directory; \"treecast operator directories\" shows them", change.Replaced)
	}
	present[slices.Index(present, members[0])] = members[1]
	return present, nil
}

// findMembers returns the indexes of the named desks, and those of all revoked ones, which the roster may still list.
func (operator *Operator) findMembers(names []string) (members []roster.Index, revoked map[roster.Index]bool, err error) {
	revoked = map[roster.Index]bool{}
	err = operator.view(func(registry *registry) error {
		for _, name := range names {
			desk, err := registry.getDesk(name)
			if err != nil {
				return err
			}
			if desk.Entry == nil {
				return fmt.Errorf("%q has not joined and run its node yet", desk.Name)
			}
			members = append(members, desk.Index)
		}
		desks, err := registry.listDesks()
		for _, desk := range desks {
			if desk.Entry != nil && desk.IsRevoked {
				revoked[desk.Index] = true
			}
		}
		return err
	})
	return members, revoked, err
}

// DirectoryLoss is the effect on the directories if some desks stop.
type DirectoryLoss struct {
	// Names are those of the desks that are directories.
	Names []string
	// RemainingCount live directories are not among them.
	RemainingCount, Quorum int
}

// AssessDirectoryLoss uses the service's latest survey or, without one, takes the last epoch's directories for live.
func (operator *Operator) AssessDirectoryLoss(stopping []string) (loss DirectoryLoss, err error) {
	health, _ := operator.FetchHealth() // The caller reports a service that is down.
	err = operator.view(func(registry *registry) error {
		isLive := map[roster.Index]bool{}
		for _, directory := range health.Directories.Directories {
			isLive[directory.Member] = directory.IsLive
		}
		if len(isLive) == 0 {
			recorded, err := appointment.Record(operator.path).Read(registry.Operator)
			if err != nil {
				return err
			}
			for _, member := range appointment.ListMembers(recorded) {
				isLive[member] = true
			}
		}
		desks, err := registry.listDesks()
		loss.Quorum = len(isLive)/2 + 1
		for _, desk := range desks {
			_, isDirectory := isLive[desk.Index]
			switch {
			case desk.Entry == nil || !isDirectory:
			case slices.ContainsFunc(stopping, func(name string) bool { return foldName(name) == foldName(desk.Name) }):
				loss.Names = append(loss.Names, desk.Name)
			case isLive[desk.Index] && desk.IsPublicRelay():
				loss.RemainingCount++
			}
		}
		return err
	})
	return loss, err
}
