package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/core/outbox"
	"treecast/internal/format/clock"
)

// emptyLog has only what a stamp needs.
type emptyLog struct{ Storage }

func (emptyLog) EndCursor() string { return "" }

func (emptyLog) HistoryCursor() string { return "" }

func (emptyLog) OutboxGeneration() uint64 { return 0 }

func (emptyLog) WaitForEntries(ctx context.Context, _ string) error { return ctx.Err() }

func (desk *fixture) fetchStampText(t *testing.T) string {
	var status client.Status
	if err := json.Unmarshal(desk.sendRequest("GET", "/v1/status", "").Body.Bytes(), &status); err != nil {
		t.Fatal(err)
	}
	return status.IdempotencyStamp
}

// submitWithWallAge sends stamp with a later wall time, which stands for a backward step of the clock.
func (desk *fixture) submitWithWallAge(stamp string, wallAge time.Duration) *httptest.ResponseRecorder {
	_, rest, _ := strings.Cut(stamp, ".")
	stamp = fmt.Sprintf("%d.%s", time.Now().Add(-wallAge).UnixMilli(), rest)
	return desk.sendRequest("POST", "/v1/broadcasts", "tip", "Idempotency-Key", "key", "Idempotency-Stamp", stamp)
}

func TestBackwardStepOfTheWallClockMakesNoStampYounger(t *testing.T) {
	log := emptyLog{}
	for _, test := range []struct {
		age, wallAge                 time.Duration
		hasRestart, isUnsynchronized bool
		expectedCode                 int
	}{
		{122 * time.Second, 92 * time.Second, false, true, 410},
		{122 * time.Second, 32 * time.Second, false, false, 410},
		{122 * time.Second, 32 * time.Second, true, false, 410},
		{122 * time.Second, 32 * time.Second, true, true, 503},
		{122 * time.Second, 92 * time.Second, true, true, 503},
		{92 * time.Second, 32 * time.Second, true, false, 410},
		{92 * time.Second, 32 * time.Second, false, false, 409},
		{32 * time.Second, 2 * time.Second, true, false, 202},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := &keylessBackend{}
			backend.status.Time.Network = clock.Network(time.Hour)
			desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, log)}
			stamp := desk.fetchStampText(t)
			time.Sleep(test.age)
			backend.status.Time.Network += clock.Network(test.age)
			backend.status.Run.Uptime = test.age
			if test.hasRestart { // The stored uptime is 0, so that only the other clocks show the age.
				backend.status.Run, backend.status.EarlierRuns = outbox.Run{ID: 1}, []outbox.Run{{}}
				desk.handler = NewHandler(testToken, t.TempDir(), backend, log)
			}
			if test.isUnsynchronized {
				backend.status.Warnings = []node.Warning{{Code: "clock_unsynchronized"}}
			}
			response := desk.submitWithWallAge(stamp, test.wallAge)
			if response.Code != test.expectedCode {
				t.Errorf("%+v: the response is %d %s", test, response.Code, response.Body)
			}
		})
	}
}

func TestClockStepWithARestartMakesNoStampYounger(t *testing.T) {
	const stampUptime, wallAge = time.Hour, 32 * time.Second
	newRun := func(id uint64, uptimeSeconds int) outbox.Run {
		return outbox.Run{ID: id, Uptime: time.Duration(uptimeSeconds) * time.Second}
	}
	for _, test := range []struct {
		earlierRuns  []outbox.Run
		expectedCode int
	}{
		{[]outbox.Run{newRun(1, 3722)}, 410},
		{[]outbox.Run{newRun(1, 3692)}, 410},
		{[]outbox.Run{newRun(1, 3632)}, 202},
		{[]outbox.Run{newRun(1, 3541), newRun(2, 1)}, 202},
		{[]outbox.Run{newRun(1, 3541), newRun(2, 122)}, 410},
		{[]outbox.Run{newRun(2, 1)}, 410},
		{[]outbox.Run{newRun(1, 3479)}, 410},
	} {
		for _, stampWarnings := range [][]node.Warning{nil, {{Code: "clock_unsynchronized"}}} {
			backend := &keylessBackend{}
			backend.status.Time.Network, backend.status.Warnings = clock.Network(time.Hour), stampWarnings
			backend.status.Run = outbox.Run{ID: 1, Uptime: stampUptime}
			desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, emptyLog{})}
			stamp := desk.fetchStampText(t)
			backend.status.Time.Network, backend.status.Warnings = clock.Network(time.Hour+wallAge), nil
			backend.status.Run, backend.status.EarlierRuns = outbox.Run{ID: 3}, test.earlierRuns
			if response := desk.submitWithWallAge(stamp, wallAge); response.Code != test.expectedCode {
				t.Errorf("%v, stamp %s: the response is %d %s", test, stamp, response.Code, response.Body)
			}
		}
	}
}

func TestStampOfAnotherBootStoresNothing(t *testing.T) {
	defer func(original func() string) { getBootID = original }(getBootID)
	for bootID, expectedCode := range map[string]int{"first": 202, "second": 410} {
		backend := &keylessBackend{fakeBackend{status: Status{Run: outbox.Run{ID: 1, Uptime: time.Hour}}}}
		desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, emptyLog{})}
		getBootID = func() string { return "first" }
		stamp := desk.fetchStampText(t)
		getBootID = func() string { return bootID }
		backend.status.Run, backend.status.EarlierRuns = outbox.Run{ID: 2}, []outbox.Run{{ID: 1, Uptime: time.Hour - 30*time.Second}}
		if response := desk.submitWithWallAge(stamp, 20*time.Second); response.Code != expectedCode {
			t.Errorf("in the %s boot, the response is %d %s; expected %d", bootID, response.Code, response.Body, expectedCode)
		}
	}
}
