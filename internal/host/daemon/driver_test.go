package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/diskio"
	"treecast/internal/host/transport"
)

// scriptedCore holds one broadcast, which its next tick accepts once it is pending.
type scriptedCore struct {
	node.Core
	actions  node.Actions
	nextTick clock.Local
	ticks    []clock.Local
	packetAt clock.Local
	receipt  *outbox.Receipt
	warnings []node.Warning

	busyDuration time.Duration
}

func (core *scriptedCore) GetStatus(clock.Local) node.Status {
	return node.Status{Warnings: core.warnings}
}

func (core *scriptedCore) NextTick() clock.Local { return core.nextTick }

func (*scriptedCore) NextCellTick() clock.Local { return clock.Never }

func (core *scriptedCore) RecordBusyPeriod(duration time.Duration) { core.busyDuration += duration }

func (core *scriptedCore) TakeActions() (actions node.Actions) {
	actions, core.actions = core.actions, actions
	return actions
}

func (core *scriptedCore) Tick(now clock.Local) {
	core.ticks, core.nextTick = append(core.ticks, now), clock.Never
	if core.receipt != nil && core.receipt.State == outbox.StatePending {
		core.setState(outbox.StateAccepted)
	}
}

func (core *scriptedCore) Submit(_ clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	if len(submission.Payload) == 0 {
		return outbox.Receipt{}, outbox.ErrInvalidSubmission
	}
	if core.receipt == nil {
		core.receipt = &outbox.Receipt{ID: message.ID{1}}
		core.actions.OutboxWrite = &outbox.Snapshot{Records: make([]outbox.Record, 1)}
	}
	return *core.receipt, nil
}

const (
	writeDuration = 2 * time.Second
	faultDuration = 10 * time.Second
	acceptDelay   = 5 * time.Second
)

func (core *scriptedCore) HandleOutboxWritten(now clock.Local, isStored bool) {
	if !isStored {
		core.setState(outbox.StateRefused)
		return
	}
	core.setState(outbox.StatePending)
	core.nextTick = now.Add(acceptDelay)
}

func (core *scriptedCore) setState(state outbox.State) {
	core.receipt.State = state
	core.actions.Receipts = append(core.actions.Receipts, *core.receipt)
}

// recordingNetwork lists the calls that it gets.
type recordingNetwork []string

func (calls *recordingNetwork) record(name string) { *calls = append(*calls, name) }

func (*recordingNetwork) Receive(transport.Handler) time.Duration        { return time.Hour }
func (*recordingNetwork) ReceivePackets(transport.Handler) time.Duration { return time.Hour }
func (*recordingNetwork) Flush()                                         {}
func (calls *recordingNetwork) SendPacket(roster.Index, wire.Packet)     { calls.record("packet") }
func (calls *recordingNetwork) SendFrame(wire.LinkID, *wire.Frame)       { calls.record("frame") }
func (calls *recordingNetwork) CloseLink(wire.LinkID)                    { calls.record("close") }
func (calls *recordingNetwork) ChangePort()                              { calls.record("port") }
func (calls *recordingNetwork) SetRoster(*roster.Roster)                 { calls.record("roster") }
func (calls *recordingNetwork) Dial(roster.Index)                        { calls.record("dial") }

// startBackend runs a scriptedCore whose outbox writes return writeErr for faultDuration.
// ctx ends when the daemon would fail.
func startBackend(t *testing.T, writeErr error) (context.Context, *backend, *scriptedCore) {
	core := &scriptedCore{nextTick: clock.Never}
	driver := newDriver(core, &recordingNetwork{}, newFakeClock())
	ctx, fail := context.WithCancelCause(t.Context())
	t.Cleanup(startWorker(func(ctx context.Context) { driver.runLoop(ctx, time.Sleep) }))
	faultEnd := time.Now().Add(faultDuration)
	waitForFirstWrite := sync.OnceFunc(func() { time.Sleep(writeDuration) })
	writer := newOutboxWriter(driver, outbox.Snapshot{}, func(snapshot *outbox.Snapshot) error {
		if len(snapshot.Records) > 0 {
			waitForFirstWrite()
		}
		if time.Now().After(faultEnd) {
			return nil
		}
		return writeErr
	})
	go writer.run(ctx)
	synctest.Wait()
	return ctx, &backend{driver: driver, recordReport: writer.recordReport, fail: fail, checkExposure: findNoExposure}, core
}

func findNoExposure(clock.Local) error { return nil }

var submission = outbox.Submission{Payload: []byte("payload")}

func TestActionsAreAppliedInOrder(t *testing.T) {
	var calls recordingNetwork
	core := &scriptedCore{actions: node.Actions{
		Dials: make([]roster.Index, 1), Closes: make([]wire.LinkID, 1),
		Frames: []wire.AddressedFrame{{Frame: &wire.Frame{}}}, Packets: make([]wire.AddressedPacket, 1),
	}}
	newDriver(core, &calls, newFakeClock()).runEvent(func(clock.Local) {})
	if expected := []string{"packet", "frame", "close", "dial"}; !slices.Equal(calls, expected) {
		t.Errorf("got %v; expected %v", calls, expected)
	}
}

func TestPollIntervalFollowsTheFramesThatTheNodeSends(t *testing.T) {
	for expected, frame := range map[time.Duration]*wire.Frame{
		idlePollInterval: {Status: &wire.Status{}}, activePollInterval: {HeadRequest: new(chain.Height)}, directoryPollInterval: {DirectoryMessage: []byte{1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			core := &scriptedCore{actions: node.Actions{Frames: []wire.AddressedFrame{{Frame: frame}}}}
			driver := newDriver(core, &recordingNetwork{}, newFakeClock())
			for _, expected := range []time.Duration{expected, idlePollInterval} {
				if interval := driver.poll().Sub(driver.clock.readTime()); interval != expected {
					t.Errorf("the poll interval is %v; expected %v", interval, expected)
				}
				time.Sleep(activeDuration)
			}
		})
	}
}

// buildingCore takes buildDuration for each tick, which also has a packet to send.
type buildingCore struct {
	scriptedCore
	buildDuration time.Duration
}

func (core *buildingCore) Tick(clock.Local) {
	time.Sleep(core.buildDuration)
	core.actions = node.Actions{HasBuiltTrees: true, Packets: make([]wire.AddressedPacket, 1)}
}

type timedNetwork struct {
	recordingNetwork
	sentAt time.Time
}

func (network *timedNetwork) SendPacket(roster.Index, wire.Packet) { network.sentAt = time.Now() }

func TestOutputOfATickDoesNotShowTheTimeToBuildItsTrees(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, buildDuration := range []time.Duration{400 * time.Microsecond, 415 * time.Microsecond} {
			network, start := &timedNetwork{}, time.Now()
			newDriver(&buildingCore{buildDuration: buildDuration}, network, newFakeClock()).poll()
			if delay := network.sentAt.Sub(start); delay != paddedTickDuration {
				t.Errorf("with a build of %v, a packet left after %v; expected %v", buildDuration, delay, paddedTickDuration)
			}
		}
	})
}

func TestLoopFollowsNextTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, backend, core := startBackend(t, nil)
		start := backend.driver.clock.readTime()
		for _, delays := range [][]time.Duration{{time.Hour, 1001 * time.Millisecond}, {3 * time.Second, 3507 * time.Millisecond}} {
			for _, delay := range delays {
				backend.driver.runEvent(func(clock.Local) { core.nextTick = start.Add(delay) })
			}
			time.Sleep(2 * time.Second)
		}
		backend.driver.runEvent(func(clock.Local) {
			if expected := []clock.Local{start.Add(1001 * time.Millisecond), start.Add(3507 * time.Millisecond)}; !slices.Equal(core.ticks, expected) {
				t.Errorf("ticks at %v; expected %v", core.ticks, expected)
			}
		})
	})
}

func TestLoopRunsItsTimersOnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, backend, _ := startBackend(t, nil)
		const delay = 3*idlePollInterval + time.Millisecond
		start, runTimes := time.Now(), make(chan time.Time, 1)
		backend.driver.timers.NewTimer(func() { runTimes <- time.Now() }).Reset(delay)
		if elapsed := (<-runTimes).Sub(start); elapsed != delay {
			t.Errorf("the timer ran after %v; expected %v", elapsed, delay)
		}
	})
}

// pacingCore has a tick for cells at cellsAt, and another at nextTick.
type pacingCore struct {
	scriptedCore
	cellsAt clock.Local
}

func (core *pacingCore) NextTick() clock.Local     { return min(core.nextTick, core.cellsAt) }
func (core *pacingCore) NextCellTick() clock.Local { return core.cellsAt }

func TestNearbyWakeUpsMergeWithoutDelayingCells(t *testing.T) {
	const soon, latest = 10 * time.Millisecond, idlePollInterval + idlePollInterval/3
	for _, test := range []struct{ tickDelay, cellDelay, expected time.Duration }{
		{soon, soon + maxTickDelay, soon + maxTickDelay},
		{soon, soon + maxTickDelay + 1, soon},
		{soon + 1, soon, soon},
		{latest, time.Hour, latest},
		{latest + 1, time.Hour, idlePollInterval},
	} {
		synctest.Test(t, func(t *testing.T) {
			local := newFakeClock()
			start := local.readTime()
			core := &pacingCore{scriptedCore{nextTick: start.Add(test.tickDelay)}, start.Add(test.cellDelay)}
			if delay := newDriver(core, &recordingNetwork{}, local).poll().Sub(start); delay != test.expected {
				t.Errorf("%+v: the next poll is after %v", test, delay)
			}
		})
	}
}

// cellNetwork has one cell for every Receive.
type cellNetwork struct{ recordingNetwork }

func (*cellNetwork) Receive(handler transport.Handler) time.Duration {
	handler.HandlePacket(0, wire.Packet{Cell: &wire.Cell{}})
	return time.Hour
}

func (core *scriptedCore) HandlePacket(now clock.Local, _ roster.Index, _ wire.Packet) {
	core.packetAt = now
}

func TestInputIsDatedBeforeADueTickUnlessTheNodeStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core, local := &scriptedCore{}, newFakeClock()
		driver := newDriver(core, &cellNetwork{}, local)
		for lateness, expectedAge := range map[time.Duration]time.Duration{-time.Second: 0, 0: 1, time.Millisecond: time.Millisecond + 1, time.Second: maxBackdating} {
			time.Sleep(time.Minute)
			now := local.readTime()
			core.nextTick = now.Add(-lateness)
			if driver.poll(); now.Sub(core.packetAt) != expectedAge {
				t.Errorf("%v after the tick was due, a packet was dated back by %v; expected %v", lateness, now.Sub(core.packetAt), expectedAge)
			}
		}
	})
}

// slowNetwork takes 150 ms to read its links, and a cell arrives meanwhile.
type slowNetwork struct{ recordingNetwork }

func (*slowNetwork) Receive(transport.Handler) time.Duration {
	time.Sleep(150 * time.Millisecond)
	return time.Hour
}

func (*slowNetwork) ReceivePackets(handler transport.Handler) time.Duration {
	return new(cellNetwork).Receive(handler)
}

func TestCellThatArrivesDuringASlowPollPrecedesTheTick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local := newFakeClock()
		slotEnd := local.readTime().Add(20 * time.Millisecond)
		core := &scriptedCore{nextTick: slotEnd}
		newDriver(core, &slowNetwork{}, local).poll()
		if core.packetAt != slotEnd-1 || !slices.Equal(core.ticks, []clock.Local{local.readTime()}) {
			t.Errorf("a cell at %d and ticks at %v; expected %d and %d", core.packetAt, core.ticks, slotEnd-1, local.readTime())
		}
	})
}

func TestBusyPeriodsHaveTheLateWakeUpsAndTheWorkButNoSleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wakeUpDelay = 7 * time.Millisecond
		for network, workDuration := range map[network]time.Duration{&recordingNetwork{}: 0, &slowNetwork{}: 150 * time.Millisecond} {
			core := &scriptedCore{nextTick: clock.Never}
			driver := newDriver(core, network, newFakeClock())
			time.Sleep(max(driver.poll().Sub(driver.clock.readTime()), 0) + wakeUpDelay)
			if driver.poll(); core.busyDuration != 2*workDuration+wakeUpDelay {
				t.Errorf("two polls were busy for %v; expected %v", core.busyDuration, 2*workDuration+wakeUpDelay)
			}
		}
	})
}

func TestSleeperWaitsAndCanBeReused(t *testing.T) {
	timer, err := newSleeper()
	if err != nil {
		t.Fatal(err)
	}
	defer timer.close()
	for _, duration := range []time.Duration{5 * time.Millisecond, -time.Second, 0, 5 * time.Millisecond} {
		start := time.Now()
		if timer.sleep(duration); time.Since(start) < duration {
			t.Errorf("slept %v; expected at least %v", time.Since(start), duration)
		}
	}
}

func TestSubmitReportsOnlyStoredOutcomes(t *testing.T) {
	for name, test := range map[string]struct {
		writeErr           error
		timeout, stopAfter time.Duration
		expectedState      outbox.State
		expectedDuration   time.Duration
	}{
		"accepted":              {nil, time.Minute, time.Hour, outbox.StateAccepted, writeDuration + acceptDelay},
		"timeout while pending": {nil, 3 * time.Second, time.Hour, outbox.StatePending, 3 * time.Second},
		"timeout while storing": {nil, 0, time.Hour, outbox.StatePending, writeDuration},
		"stop while pending":    {nil, time.Minute, 4 * time.Second, outbox.StatePending, 4 * time.Second},
		"write failure":         {errors.New("disk full"), 0, time.Hour, outbox.StateRefused, writeDuration},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, backend, _ := startBackend(t, test.writeErr)
				ctx, cancel := context.WithTimeout(ctx, test.stopAfter)
				defer cancel()
				start := time.Now()
				// The second submitter repeats the first one's broadcast.
				for range 2 {
					go func() {
						receipt, err := backend.Submit(ctx, submission, time.Time{}, test.timeout)
						if err != nil || receipt.State != test.expectedState || time.Since(start) != test.expectedDuration {
							t.Errorf("got %v, %v after %v; expected %v after %v",
								receipt.State, err, time.Since(start), test.expectedState, test.expectedDuration)
						}
					}()
				}
				time.Sleep(2 * time.Minute)
				synctest.Wait()
				if count := len(backend.driver.watchers); count != 0 {
					t.Errorf("%d broadcasts are still watched", count)
				}
			})
		})
	}
}

func TestWriteWithAnUnknownOutcomeIsRepeatedUntilItSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, backend, _ := startBackend(t, fmt.Errorf("sync: %w", diskio.ErrOutcomeUnknown))
		start := time.Now()
		receipt, err := backend.Submit(ctx, submission, time.Time{}, 0)
		if err != nil || receipt.State != outbox.StatePending || time.Since(start) != faultDuration+outbox.WriteInterval {
			t.Errorf("got %v, %v after %v; expected pending just after the fault", receipt.State, err, time.Since(start))
		}
	})
}

func TestRevocationEndsTheWaitUnlessAKeyIsPending(t *testing.T) {
	for _, isKeyPending := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, backend, core := startBackend(t, nil)
			core.warnings = []node.Warning{{Code: "revoked"}}
			if isKeyPending {
				backend.editWarnings = func([]node.Warning) []node.Warning { return nil }
			}
			if receipt, err := backend.Submit(ctx, submission, time.Time{}, time.Hour); (err == nil) != isKeyPending {
				t.Errorf("key pending %t: got %v, %v", isKeyPending, receipt.State, err)
			}
		})
	}
}

func TestRefusalsAndCorePanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, backend, core := startBackend(t, nil)
		if _, err := backend.Submit(ctx, outbox.Submission{}, time.Time{}, 0); !errors.Is(err, outbox.ErrInvalidSubmission) {
			t.Errorf("got %v; expected the core's refusal", err)
		}
		// scriptedCore has no GetReceipt, so the call panics.
		if _, _, err := backend.GetReceipt(ctx, message.ID{}); err == nil || ctx.Err() == nil {
			t.Errorf("after a panic: error %v, daemon error %v", err, ctx.Err())
		}
		backend.close()
		if _, err := backend.Submit(t.Context(), submission, time.Time{}, 0); !errors.Is(err, errStopped) || core.receipt != nil {
			t.Errorf("after close: error %v, receipt %v", err, core.receipt)
		}
	})
}

// mixingCore has only ticks for cells.
type mixingCore struct{ scriptedCore }

func (core *mixingCore) NextCellTick() clock.Local { return core.nextTick }

func TestSlowLinksYieldToCellsButAreNotStarved(t *testing.T) {
	const receiveDuration = 150 * time.Millisecond // that of slowNetwork
	for _, test := range []struct {
		// pause follows a read of the links. The cells are due cellDelay later.
		pause, cellDelay time.Duration
		// tickDelay is negative for no tick.
		tickDelay, pollDuration time.Duration
	}{
		{0, 0, 0, receiveDuration},
		{0, receiveDuration, -1, 0},
		{0, receiveDuration + 1, -1, receiveDuration},
		{maxBackdating, 0, receiveDuration, receiveDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			core, local := &mixingCore{scriptedCore{nextTick: clock.Never}}, newFakeClock()
			driver := newDriver(core, &slowNetwork{}, local)
			driver.poll()
			time.Sleep(test.pause)
			start := local.readTime()
			core.nextTick = start.Add(test.cellDelay)
			driver.poll()
			var expectedTicks []clock.Local
			if test.tickDelay >= 0 {
				expectedTicks = append(expectedTicks, start.Add(test.tickDelay))
			}
			if duration := local.readTime().Sub(start); duration != test.pollDuration || !slices.Equal(core.ticks, expectedTicks) {
				t.Errorf("%+v: the poll at %d took %v, with ticks at %v", test, start, duration, core.ticks)
			}
		})
	}
}
