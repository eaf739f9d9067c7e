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
	members := make([]roster.Member, newest.MemberCount())
	for index := range roster.Index(len(members)) {
		members[index] = newest.Member(index)
		batch.Apply(index, &members[index].Keys.Onion)
	}
	header := newest.Header
	header.Serial, header.Seed = header.Serial+1, drawRandomSeed()
	header.ActivationRound = getRound(baseActivationDelay+time.Duration(len(members))*activationDelayPerNode) + 1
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
