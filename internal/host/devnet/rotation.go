package devnet

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"treecast/internal/admin/rotation"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/wait"
)

const (
	// An update takes effect after baseActivationDelay, in which every node polls the
	// roster file twice, plus activationDelayPerNode for the copies on one busy disk.
	baseActivationDelay    = 2 * time.Second
	activationDelayPerNode = 30 * time.Millisecond
	// activationMargin lets every node activate a roster before the next one arrives.
	activationMargin = time.Second
)

// RotateKeys does the operator's part of relay key rotation until ctx ends, and passes
// errors to reportError. It takes the offers from the key files, because a local network
// has no join service.
func (network *Network) RotateKeys(ctx context.Context, reportError func(error)) {
	var queue rotation.Queue
	for wait.Sleep(ctx, rotation.GetUpdateInterval(network.Roster.Parameters)) == nil {
		if err := network.publishOffers(&queue, time.Now()); err != nil {
			reportError(err)
		}
	}
}

// ReadRoster returns the newest roster. Network.Roster is the one at Open or Generate.
func (network *Network) ReadRoster() (*roster.Roster, error) {
	encoded, err := os.ReadFile(filepath.Join(network.Directory, rosterFileName))
	if err != nil {
		return nil, err
	}
	return roster.Parse(encoded, network.Roster.Operator())
}

func (network *Network) publishOffers(queue *rotation.Queue, now time.Time) error {
	newest, err := network.ReadRoster()
	if err != nil {
		return err
	}
	timetable := schedule.NewTimetable(newest.Parameters)
	getRound := func(delay time.Duration) uint64 { return timetable.GetRound(clock.Network(now.Add(delay).UnixNano())) }
	if getRound(-activationMargin) < newest.ActivationRound {
		return nil
	}
	for _, node := range network.Nodes {
		// A node whose key file is unreadable, or whose offer is outdated, has nothing to publish.
		if secrets, err := config.ReadMemberSecrets(node.Config.KeyFile); err == nil && secrets.Keyring.Next != (keys.OnionPrivate{}) {
			_ = queue.Add(newest, roster.Index(node.Index), secrets.Keyring.GetOffer())
		}
	}
	batch := queue.TakeBatch(newest, now)
	if batch == nil {
		return nil
	}
	activationRound := getRound(baseActivationDelay+time.Duration(newest.MemberCount())*activationDelayPerNode) + 1
	return network.publishRoster(newest, activationRound, func(_ *roster.Parameters, members []roster.Member) {
		for index := range members {
			batch.Apply(roster.Index(index), &members[index].Keys.Onion)
		}
	})
}

// DeclareNotAnonymous adds the parameter not_anonymous to a stopped network that an earlier release has generated.
func (network *Network) DeclareNotAnonymous() error {
	newest, err := network.ReadRoster()
	if err != nil || newest.Parameters.NotAnonymous != 0 {
		return err
	}
	presentRound := schedule.NewTimetable(newest.Parameters).GetRound(clock.Network(time.Now().UnixNano()))
	return network.publishRoster(newest, max(presentRound, newest.ActivationRound+1), func(parameters *roster.Parameters, _ []roster.Member) {
		parameters.NotAnonymous = 1
	})
}

// publishRoster writes the successor of newest, with the changes of edit.
func (network *Network) publishRoster(newest *roster.Roster, activationRound uint64, edit func(*roster.Parameters, []roster.Member)) error {
	header, members := newest.Header, make([]roster.Member, newest.MemberCount())
	for index := range members {
		members[index] = newest.Member(roster.Index(index))
	}
	header.Serial, header.Seed, header.ActivationRound = header.Serial+1, drawRandomSeed(), activationRound
	edit(&header.Parameters, members)
	operator, err := network.readOperatorKey()
	if err != nil {
		return err
	}
	signed, err := roster.Sign(operator, header, members)
	if err != nil {
		return err
	}
	return diskio.WriteFileAtomically(filepath.Join(network.Directory, rosterFileName), signed.Bytes(), 0o600)
}
