package timing

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/core/schedule"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/host/daemon"
	"treecast/internal/host/desk"
	"treecast/internal/host/tuning"
)

const (
	// leakVariable has the plantedLeak of a node.
	leakVariable = "TREECAST_TEST_LEAKS"
	// tickFileSuffix is appended to the path of a node's configuration file.
	tickFileSuffix = ".ticks"
)

// plantedLeak makes a node a positive control.
type plantedLeak string

const (
	leakNone    plantedLeak = "product"
	leakTrees   plantedLeak = "control-trees"
	leakQueries plantedLeak = "control-queries"
)

func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	if err := runTimedNode(os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runTimedNode runs the product's daemon with the cover of largeMemberCount members, and then writes timedCore.tickDurations.
func runTimedNode(configFile string) error {
	tuning.TuneRuntime()
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	defer cancel()
	timed := &timedCore{tickDurations: map[uint64]time.Duration{}, leak: plantedLeak(os.Getenv(leakVariable))}
	err := desk.Run(ctx, configFile, daemon.Options{WrapCore: func(unused node.Core, config node.Config) node.Core {
		config.Roster = config.Roster.SimulateThinning(largeMemberCount)
		config.HeaderCipher = timedCipher{config.HeaderCipher, timed, onion.GetHeaderSize(config.Roster.Parameters, roster.DecoyLayer)}
		timed.Core, timed.timetable = node.New(config, unused.NextTick()), schedule.NewTimetable(config.Roster.Parameters)
		return timed
	}})
	encoded, _ := json.Marshal(timed.tickDurations) // No field can fail.
	return errors.Join(err, os.WriteFile(configFile+tickFileSuffix, encoded, 0o600))
}

// timedCore measures the tick that builds each round's tree, until its output has left. A neighbor can time it too, by
// a request whose answer leaves after that tick, but never more exactly.
type timedCore struct {
	node.Core
	timetable schedule.Timetable
	// tickDurations is indexed by round.
	tickDurations map[uint64]time.Duration
	tickStart     time.Time
	tickRound     uint64
	leak          plantedLeak
	hasSealed     bool
}

func (core *timedCore) Tick(now clock.Local) {
	const maxClockOffset = 50 * time.Millisecond
	core.tickStart, core.tickRound = time.Now(), core.timetable.GetRound(clock.Network(now).Add(maxClockOffset))
	core.Core.Tick(now)
}

// NextTick or NextCellTick is the driver's first call after it has sent the output of a tick.
func (core *timedCore) NextTick() clock.Local {
	core.recordTickEnd()
	return core.Core.NextTick()
}

func (core *timedCore) NextCellTick() clock.Local {
	core.recordTickEnd()
	return core.Core.NextCellTick()
}

func (core *timedCore) recordTickEnd() {
	if core.hasSealed {
		core.tickDurations[core.tickRound], core.hasSealed = time.Since(core.tickStart), false
	}
}

func (core *timedCore) GetReceipt(id message.ID) (outbox.Receipt, bool) {
	if core.leak == leakQueries {
		time.Sleep(20 * time.Millisecond)
	}
	return core.Core.GetReceipt(id)
}

// timedCipher tells core of each seal. In a control, it takes longer for a header at which a cell ends, and longest for that of a decoy.
type timedCipher struct {
	onion.HeaderCipher
	core            *timedCore
	decoyHeaderSize int
}

func (cipher timedCipher) Seal(output []byte, random io.Reader, recipient roster.Index, associatedData, plaintext []byte) ([]byte, error) {
	const childOffset = 16
	cipher.core.hasSealed = true
	if cipher.core.leak == leakTrees && len(plaintext) >= childOffset+4 && binary.BigEndian.Uint32(plaintext[childOffset:]) == math.MaxUint32 {
		delay := 2 * time.Millisecond
		if len(plaintext)+onion.HeaderOverhead == cipher.decoyHeaderSize {
			delay *= 2
		}
		for start := time.Now(); time.Since(start) < delay; { //nolint:revive // A sleep would add the timer slack.
		}
	}
	return cipher.HeaderCipher.Seal(output, random, recipient, associatedData, plaintext)
}
