package inbox_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"treecast/internal/core/counter"
	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/messagetest"
	"treecast/internal/testutil/rostertest"
)

const (
	hour         = message.Hour(500_000)
	tickInterval = 250 * time.Millisecond
)

type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// desk is one relay's inbox, with a scripted directory.
type desk struct {
	*inbox.Inbox
	t            failer
	members      *roster.Roster
	log          *memorylog.Log
	signer       *chaintest.Signer
	now          clock.Instant
	channelCount int
	self         roster.Index
	downloadRate float64
}

func newTestNetwork(t *testing.T) rostertest.Network {
	network := rostertest.NewNetwork(t, 4, nil)
	network.Roster = rostertest.NewRosterWithTokens(t, 4, roster.TokenKey{Modulus: [256]byte{0x80}}, func(*roster.Parameters) {})
	return network
}

func newDesk(t *testing.T) *desk { return newDeskOf(t, newTestNetwork(t)) }

func newDeskOf(t failer, network rostertest.Network) *desk {
	d := &desk{
		t: t, members: network.Roster, log: memorylog.New(1), signer: chaintest.NewSigner(network.Roster.NetworkID(), network.Operator),
		now: clock.Instant{Local: clock.Local(hour.Start()), Network: hour.Start()},
	}
	d.crash()
	return d
}

// crash starts a new process on what is durable.
func (d *desk) crash() {
	d.log.Crash(0)
	d.Inbox = inbox.New(inbox.Config{Roster: d.members, Log: d.log, Counters: &counter.Set{}, Self: d.self, DownloadRate: d.downloadRate})
	d.HandleEpoch(d.now, d.signer.Epoch)
	d.Tick(d.now, true)
}

func (d *desk) tick() {
	d.now = clock.Instant{Local: d.now.Local.Add(tickInterval), Network: d.now.Network.Add(tickInterval)}
	d.Tick(d.now, true)
}

func (d *desk) run(duration time.Duration) {
	for range duration / tickInterval {
		d.tick()
		d.log.Sync()
	}
}

// runWithHeads is run while the directories sign an empty checkpoint every second.
func (d *desk) runWithHeads(duration time.Duration) {
	for range duration / time.Second {
		d.list()
		d.run(time.Second)
	}
}

func (d *desk) newChannel() *messagetest.Channel {
	d.channelCount++
	return messagetest.NewChannel(d.members.NetworkID(), strconv.Itoa(d.channelCount))
}

func (d *desk) add(messages ...*message.Message) {
	for _, added := range messages {
		d.Add(d.now, added)
	}
}

func (d *desk) receive(checkpoints ...*chain.Checkpoint) {
	d.t.Helper()
	for _, checkpoint := range checkpoints {
		if err := d.HandleCheckpoint(d.now, checkpoint); err != nil {
			d.t.Fatalf("checkpoint %d: %v", checkpoint.Height, err)
		}
	}
}

func (d *desk) list(messages ...*message.Message) {
	d.receive(d.signer.List(d.now.Network, messages...))
}

// listBelowFloor lists messages while the desk is away for longer than the history.
func (d *desk) listBelowFloor(messages ...*message.Message) {
	d.signer.List(d.now.Network, messages...)
	d.signer.RaiseFloor(len(d.signer.Checkpoints))
	d.list()
}

// assertLog requires the log to be expected, with nil for a gap or a replica.
func (d *desk) assertLog(expected ...*message.Message) {
	d.t.Helper()
	if int(d.log.End()) != len(expected) {
		d.t.Fatalf("the log has %d entries; expected %d", d.log.End(), len(expected))
	}
	for position := d.log.Start(); position < d.log.End(); position++ {
		if d.log.GetMessage(position) != expected[position] {
			d.t.Fatalf("the log has another entry at position %d", position)
		}
	}
}

func (d *desk) listMissing(priority inbox.Priority) []message.Fingerprint {
	return slices.Collect(d.ListMissing(priority, chain.Range{End: chain.MaxPosition}))
}

func (d *desk) rateOffer(offered *message.Message) inbox.Need {
	return d.RateOffer(d.GetKey(offered.Fingerprint()), offered.HasToken())
}
