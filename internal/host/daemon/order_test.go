package daemon

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/host/conversation"
)

// orderingCore refuses every submission, and lists their payloads.
type orderingCore struct {
	*scriptedCore
	payloads []byte
}

func (core *orderingCore) Submit(_ clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	if !submission.IsLookup {
		core.payloads = append(core.payloads, submission.Payload...)
	}
	return outbox.Receipt{}, outbox.ErrInvalidSubmission
}

// startingCore is an orderingCore whose named channels are unchecked while isChecking.
type startingCore struct {
	orderingCore
	isChecking bool
}

func (core *startingCore) Submit(now clock.Local, submission outbox.Submission) (outbox.Receipt, error) {
	if core.isChecking && submission.Channel != "" {
		return outbox.Receipt{}, &outbox.BusyError{RetryAfter: 100 * time.Millisecond, IsStarting: true}
	}
	return core.orderingCore.Submit(now, submission)
}

func TestSubmissionsAwaitTheStartInTheOrderOfTheirChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, backend, scripted := startBackend(t, nil)
		core := &startingCore{orderingCore{scriptedCore: scripted}, true}
		backend.driver.runEvent(func(clock.Local) { backend.driver.core = core })
		ctx, cancel := context.WithCancel(ctx)
		cancel() // A closed connection cancels no submission.
		for index, channel := range []string{"a", "a", "", "a"} {
			go func() {
				_, _ = backend.Submit(ctx, outbox.Submission{Payload: []byte{'0' + byte(index)}, Channel: channel}, time.Time{}, 0)
			}()
			time.Sleep(30 * time.Millisecond)
		}
		backend.driver.runEvent(func(clock.Local) { core.isChecking = false })
		time.Sleep(time.Second)
		backend.driver.runEvent(func(clock.Local) {
			if expected := "2013"; string(core.payloads) != expected {
				t.Errorf("the core got %q; expected %q", core.payloads, expected)
			}
		})
	})
}

// CloseChannel appends "c" to payloads, and refuses the closure.
func (core *startingCore) CloseChannel(string) (outbox.ClosureID, error) {
	core.payloads = append(core.payloads, 'c')
	return 0, errors.ErrUnsupported
}

// A submission after the closure would open a new channel, and store its name and key.
func TestClosureFollowsTheWaitingSubmissionsOfItsChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, backend, scripted := startBackend(t, nil)
		core := &startingCore{orderingCore{scriptedCore: scripted}, true}
		backend.driver.runEvent(func(clock.Local) { backend.driver.core = core })
		waiting := outbox.Submission{Payload: []byte("0"), Channel: "a"}
		go func() { _, _ = backend.Submit(ctx, waiting, time.Time{}, 0) }()
		time.Sleep(time.Second)
		go func() { _, _ = backend.CloseChannel(ctx, waiting.Channel) }()
		time.Sleep(time.Second)
		backend.driver.runEvent(func(clock.Local) { core.isChecking = false })
		time.Sleep(time.Second)
		backend.driver.runEvent(func(clock.Local) {
			if expected := "0c"; string(core.payloads) != expected {
				t.Errorf("the core got %q; expected %q", core.payloads, expected)
			}
		})
	})
}

func TestDraftFromBeforeTheStartIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, backend, scripted := startBackend(t, nil)
		backend.conversationLog = &conversation.Log{}
		core := &startingCore{orderingCore{scriptedCore: scripted}, true}
		backend.driver.runEvent(func(clock.Local) { backend.driver.core = core })
		go func() { _, _ = backend.Submit(ctx, outbox.Submission{Channel: "a"}, time.Time{}, 0) }()
		time.AfterFunc(2*time.Second, func() { backend.driver.runEvent(func(clock.Local) { core.isChecking = false }) })
		time.Sleep(time.Second)
		draft := outbox.Submission{Channel: "a", EncodePayload: func(outbox.Channel) ([]byte, error) { return nil, nil }}
		_, err := backend.Submit(ctx, draft, time.Time{}, 0)
		if _, isBusy := errors.AsType[*outbox.BusyError](err); !isBusy {
			t.Errorf("Submit returned %v; expected busy", err)
		}
		time.Sleep(2 * time.Second)
	})
}
