package api

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
)

func TestExpiredStampStaysExpiredAfterACrashAndAClockStep(t *testing.T) {
	backend := &keylessBackend{fakeBackend{status: Status{Run: outbox.Run{ID: 1, Uptime: time.Hour}}}}
	backend.storedRun = outbox.Run{ID: 1, Uptime: time.Hour + 30*time.Second}
	desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, emptyLog{})}
	stamp := desk.fetchStampText(t)
	backend.status.Run.Uptime += maxStoreAge + time.Second
	checkError(t, desk.submitWithWallAge(stamp, maxStoreAge+time.Second), http.StatusConflict, client.CodeSubmissionExpired)
	backend.status.Run, backend.status.EarlierRuns = outbox.Run{ID: 2}, []outbox.Run{backend.storedRun}
	checkError(t, desk.submitWithWallAge(stamp, 20*time.Second), http.StatusGone, client.CodeOutcomeUnknown)
}

func TestExpiryThatCouldBeUndoneIsNotReported(t *testing.T) {
	for name, test := range map[string]struct {
		uptimeAge    time.Duration
		writeErr     error
		expectedCode client.ErrorCode
	}{
		"a forward step, or a memory image": {20 * time.Second, nil, client.CodeOutcomeUnknown},
		"a small correction":                {maxStoreAge - time.Second, nil, client.CodeUnavailable},
		"a failed write":                    {maxStoreAge + time.Second, errors.New("disk failure"), client.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			backend := &keylessBackend{fakeBackend{status: Status{Run: outbox.Run{ID: 1}}, writeErr: test.writeErr}}
			desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, emptyLog{})}
			stamp := desk.fetchStampText(t)
			backend.status.Run.Uptime = test.uptimeAge
			checkError(t, desk.submitWithWallAge(stamp, maxStoreAge+time.Second), statusCodeByErrorCode[test.expectedCode], test.expectedCode)
		})
	}
}

func TestOnlyARepeatHasTheSameSeed(t *testing.T) {
	backend := &fakeBackend{receipt: outbox.Receipt{State: outbox.StatePending}, status: Status{Run: outbox.Run{ID: 1, Uptime: time.Hour}}}
	backend.status.Time.Network = clock.Network(time.Hour)
	desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, emptyLog{})}
	getSeed := func(stamp, key, payload string) outbox.Seed {
		desk.sendRequest("POST", "/v1/broadcasts", payload, "Idempotency-Key", key, "Idempotency-Stamp", stamp)
		return *backend.submissions[len(backend.submissions)-1].Seed
	}
	stamp := desk.fetchStampText(t)
	first := getSeed(stamp, "key", "tip")
	for index, other := range []outbox.Seed{getSeed(desk.fetchStampText(t), "key", "tip"), getSeed(stamp, "other", "tip"), getSeed(stamp, "key", "other")} {
		if other.Key == first.Key {
			t.Errorf("the other submission %d has the first one's key", index)
		}
	}
	backend.status.Time.Network += clock.Network(20 * time.Second)
	backend.status.Run, backend.status.EarlierRuns = outbox.Run{ID: 2}, []outbox.Run{{ID: 1, Uptime: time.Hour - 30*time.Second}}
	desk.handler = NewHandler(testToken, t.TempDir(), backend, emptyLog{})
	if repeat := getSeed(stamp, "key", "tip"); repeat != first {
		t.Errorf("after a rollback, the repeat has the seed %v; expected %v", repeat, first)
	}
}

func TestRestartedNodeDoesNotRepeatALoggedSuccessor(t *testing.T) {
	backend := &keylessBackend{fakeBackend{status: Status{Run: outbox.Run{ID: 1}}}}
	desk, messages := newFixture(t, backend), signChannel(t, 3, 10)
	desk.appendMessages(messages[:2])
	stamp := desk.fetchStampText(t)
	backend.status.Run, backend.status.EarlierRuns = outbox.Run{ID: 2}, []outbox.Run{{ID: 1}}
	checkRepeat := func(repeated *message.Message, expectedCode int) {
		t.Helper()
		response := desk.sendRequest("POST", "/v1/broadcasts?channel=story", string(repeated.Payload()), "Idempotency-Key", "key", "Idempotency-Stamp", stamp)
		if response.Code != expectedCode {
			t.Errorf("the response is %d %s; expected %d", response.Code, response.Body, expectedCode)
		}
	}
	checkRepeat(messages[2], http.StatusTooManyRequests)
	desk.appendMessages(messages[2:])
	backend.status.IsReady = true
	checkRepeat(messages[2], http.StatusGone)
	checkRepeat(messages[1], http.StatusAccepted)
}
