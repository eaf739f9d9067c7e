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
	"treecast/internal/format/clock"
)

// emptyLog has only what a stamp needs.
type emptyLog struct{ LogReader }

func (emptyLog) EndCursor() string { return "" }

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
		{92 * time.Second, 32 * time.Second, true, false, 409},
		{32 * time.Second, 2 * time.Second, true, false, 202},
	} {
		synctest.Test(t, func(t *testing.T) {
			backend := &keylessBackend{}
			backend.status.Time.Network = clock.Network(time.Hour)
			desk := &fixture{handler: NewHandler(testToken, t.TempDir(), backend, log)}
			stamp := desk.fetchStampText(t)
			time.Sleep(test.age)
			backend.status.Time.Network += clock.Network(test.age)
			if test.hasRestart {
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
