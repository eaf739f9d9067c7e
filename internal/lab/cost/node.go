package cost

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/keys"
	"treecast/internal/format/message"
	"treecast/internal/host/daemon"
	"treecast/internal/host/desk"
	"treecast/internal/host/tuning"
	"treecast/internal/host/wait"
	"treecast/internal/lab/adversary"
	"treecast/internal/lab/scenario"
)

const (
	// channelSpacingSeconds separates the tips of one channel, about as a desk's windows do.
	channelSpacingSeconds = 5
	// allocationsSuffix is appended to the path of a node's configuration file.
	allocationsSuffix = ".allocations"
	// withholdingVariable is set in the environment of a node that withholds.
	withholdingVariable = "TREECAST_LAB_WITHHOLDING"
)

// allocations counts what a process has allocated on the heap.
type allocations struct{ ObjectCount, ByteCount uint64 }

// RunNode runs a node as "treecast node" does, and injects its share of the Load that arrives on input.
func RunNode(parent context.Context, configFile string, input io.Reader) error {
	tuning.TuneRuntime()
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	var load atomic.Pointer[Load]
	go func() {
		if err := followLoad(ctx, input, &load, configFile+allocationsSuffix); err != nil {
			fail(err)
		}
	}()
	err := desk.Run(ctx, configFile, daemon.Options{
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		WrapCore: func(unused node.Core, config node.Config) node.Core {
			config.Roster = config.Roster.SimulateThinning(MemberCount)
			if os.Getenv(withholdingVariable) != "" {
				return wrapInDropper(node.New(config, unused.NextTick()), config)
			}
			return newInjector(config, unused.NextTick(), &load, fail)
		},
	})
	if parent.Err() == nil {
		err = errors.Join(err, context.Cause(ctx))
	}
	return err
}

func wrapInDropper(core node.Core, config node.Config) node.Core {
	isColluder := make([]bool, config.Roster.MemberCount())
	isColluder[config.Self] = true
	coalition, _ := adversary.New(adversary.Config{Settings: scenario.Adversary{Behavior: scenario.BehaviorDrop}, IsColluder: isColluder}) // The behavior exists.
	return coalition.WrapCore(core, config)
}

// followLoad publishes the Load on input, and writes the allocations of its measured interval to outputFile.
func followLoad(ctx context.Context, input io.Reader, published *atomic.Pointer[Load], outputFile string) error {
	var load Load
	if err := json.NewDecoder(input).Decode(&load); err != nil {
		return err
	}
	published.Store(&load)
	from, until := load.GetMeasuredInterval()
	first, last := readAllocationsAt(ctx, from), readAllocationsAt(ctx, until)
	encoded, _ := json.Marshal(allocations{last.ObjectCount - first.ObjectCount, last.ByteCount - first.ByteCount}) // No field can fail.
	return os.WriteFile(outputFile, encoded, 0o600)
}

func readAllocationsAt(ctx context.Context, readTime time.Time) allocations {
	_ = wait.Sleep(ctx, time.Until(readTime)) // Nobody reads the result of an interrupted run.
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:objects"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return allocations{samples[0].Value.Uint64(), samples[1].Value.Uint64()}
}

// injector releases its due tips when the leaves of each round do. All nodes have the host's
// clock, so it takes local time for network time.
type injector struct {
	*node.Node
	load      *atomic.Pointer[Load]
	fail      func(error)
	index     int
	network   keys.NetworkID
	timetable schedule.Timetable

	releaseAt  clock.Local
	nextNumber int
	channels   map[int]*channel // by lane
	payload    []byte
}

type channel struct {
	key  message.ChannelKey
	last message.Reference
}

func newInjector(config node.Config, now clock.Local, load *atomic.Pointer[Load], fail func(error)) *injector {
	return &injector{
		Node: node.New(config, now), load: load, fail: fail, index: int(config.Self), nextNumber: int(config.Self),
		network: config.Roster.NetworkID(), timetable: schedule.NewTimetable(config.Roster.Parameters), channels: map[int]*channel{},
	}
}

// NextTick implements node.Core.
func (injector *injector) NextTick() clock.Local {
	return min(injector.Node.NextTick(), injector.releaseAt)
}

// Tick implements node.Core.
func (injector *injector) Tick(now clock.Local) {
	if now >= injector.releaseAt {
		treeDuration := injector.timetable.TreeDuration()
		round := injector.timetable.GetRound(clock.Network(now).Add(-treeDuration))
		injector.releaseAt = clock.Local(injector.timetable.GetRoundStart(round + 1).Add(treeDuration))
		// An offline node runs until its kill arrives, and would repeat the numbers of an honest one.
		if load := injector.load.Load(); load != nil && injector.index < load.CountHonestNodes() {
			for ; injector.nextNumber < load.CountDueTips(time.Unix(0, int64(now))); injector.nextNumber += load.CountHonestNodes() {
				injector.releaseTip(now, load)
			}
		}
	}
	injector.Node.Tick(now)
}

// releaseTip uses the node's lanes in turn. Each lane is a sequence of channels, and the lanes start theirs at different times.
func (injector *injector) releaseTip(now clock.Local, load *Load) {
	index, laneCount := injector.nextNumber/load.CountHonestNodes(), 1+channelSpacingSeconds*load.Rate/load.CountHonestNodes()
	lane := index % laneCount
	if injector.channels[lane] == nil || (index/laneCount+lane)%load.ChannelLength == 0 {
		injector.channels[lane] = &channel{}
		rand.Read(injector.channels[lane].key[:])
	}
	open := injector.channels[lane]
	injector.payload = load.AppendPayload(injector.payload[:0], injector.nextNumber, time.Unix(0, int64(now)))
	draft := message.Draft{Predecessor: open.last, Hour: message.GetHour(clock.Network(now)), Form: message.FormOriginal, Payload: injector.payload}
	tip, err := draft.Sign(injector.network, open.key)
	if err != nil {
		injector.fail(err)
		return
	}
	open.last = tip.Reference()
	injector.Release(now, tip)
}
