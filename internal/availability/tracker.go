package availability

import (
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"treecast/internal/clock"
	"treecast/internal/roster"
	"treecast/internal/wire"
)

const (
	// A relay is absent after it has missed two heartbeats. At 50,000 relays the
	// directory receives 25,000 datagrams per second.
	heartbeatInterval = 2 * time.Second
	absenceTimeout    = 5 * time.Second
	// A bitmap of 50,000 members every issueInterval costs each node 13 kbit/s.
	issueInterval = 4 * time.Second
	// lifetimeSeconds outlasts a few missed bitmaps. After it, all relays are sampled.
	lifetimeSeconds = 20
	// maxLeadSeconds is how far the directory's clock may be ahead.
	maxLeadSeconds = 2
)

// Config connects a Tracker to the rest of its node.
type Config struct {
	Roster *roster.Roster
	Self   roster.Index
	// Identity signs bitmaps. Only the directory uses it.
	Identity ed25519.PrivateKey
	Output   *wire.Output
}

// Tracker sends a node's heartbeats and holds its newest bitmap. On the directory
// it also receives heartbeats and issues bitmaps.
type Tracker struct {
	Config
	newest          *Bitmap
	nextHeartbeatAt clock.Local
	nextIssueAt     clock.Local
	heardAt         []clock.Local // by member; nil except on the directory
}

// NewTracker returns a Tracker without a bitmap.
func NewTracker(config Config, random *rand.Rand, now clock.Local) *Tracker {
	// A random phase spreads the load of relays that start together.
	phase := time.Duration(random.Int64N(int64(heartbeatInterval)))
	return &Tracker{Config: config, nextHeartbeatAt: now.Add(phase), nextIssueAt: now.Add(absenceTimeout)}
}

// SetRoster changes the roster. A new directory collects heartbeats before it
// issues its first bitmap.
func (tracker *Tracker) SetRoster(now clock.Local, members *roster.Roster) {
	if !tracker.Roster.Member(tracker.Self).IsDirectory {
		tracker.nextIssueAt = now.Add(absenceTimeout)
	}
	tracker.Roster = members
}

// Tick sends a heartbeat or issues a bitmap if one is due. Call it several times
// a second. isConnected says that this node has network time and a majority.
func (tracker *Tracker) Tick(now clock.Instant, isConnected bool) {
	directory, exists := tracker.Roster.Directory()
	_, isRelay := tracker.Roster.RelayRank(tracker.Self)
	switch {
	case !exists || !isRelay:
	case directory != tracker.Self:
		if now.Local >= tracker.nextHeartbeatAt {
			tracker.nextHeartbeatAt = max(tracker.nextHeartbeatAt.Add(heartbeatInterval), now.Local.Add(heartbeatInterval/2))
			tracker.Output.SendPacket(directory, wire.Packet{IsHeartbeat: true})
		}
	case isConnected && now.Local >= tracker.nextIssueAt:
		tracker.nextIssueAt = now.Local.Add(issueInterval)
		tracker.newest = SignBitmap(tracker.Roster, tracker.Identity, now.Network, func(relay roster.Index) bool {
			return relay != tracker.Self && (int(relay) >= len(tracker.heardAt) || now.Local.Sub(tracker.heardAt[relay]) > absenceTimeout)
		})
	}
}

// HandleHeartbeat records that a member is online.
func (tracker *Tracker) HandleHeartbeat(now clock.Local, from roster.Index) {
	if directory, exists := tracker.Roster.Directory(); !exists || directory != tracker.Self || !tracker.Roster.Contains(from) {
		return
	}
	if missingCount := tracker.Roster.MemberCount() - len(tracker.heardAt); missingCount > 0 {
		tracker.heardAt = append(tracker.heardAt, make([]clock.Local, missingCount)...)
	}
	tracker.heardAt[from] = now
}

// GetBitmap returns the newest bitmap, or nil if there is no fresh one.
func (tracker *Tracker) GetBitmap(now clock.Network) *Bitmap {
	if tracker.newest == nil || !isFresh(now, tracker.newest.Serial()) {
		return nil
	}
	return tracker.newest
}

// GetSerial returns the serial of the bitmap that GetBitmap returns, or 0.
func (tracker *Tracker) GetSerial(now clock.Network) uint64 {
	if bitmap := tracker.GetBitmap(now); bitmap != nil {
		return bitmap.Serial()
	}
	return 0
}

// IsNeeded reports whether a bitmap with this serial would replace the present one.
func (tracker *Tracker) IsNeeded(now clock.Network, serial uint64) bool {
	return isFresh(now, serial) && serial > tracker.GetSerial(now)
}

// Install keeps an encoded bitmap if it is valid and needed.
func (tracker *Tracker) Install(now clock.Network, encoded []byte) error {
	bitmap, err := ParseBitmap(tracker.Roster, encoded)
	if err == nil && tracker.IsNeeded(now, bitmap.Serial()) {
		tracker.newest = bitmap
	}
	return err
}

func isFresh(now clock.Network, serial uint64) bool {
	second := uint64(now) / uint64(time.Second)
	return serial <= second+maxLeadSeconds && serial+lifetimeSeconds > second
}
