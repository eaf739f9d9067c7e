package forward

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"treecast/client"
	"treecast/internal/testutil/knownbug"
)

// collectKeysAroundEarlyRetractions serves a log with two retractions, of which one gets a matching tip once
// the node has answered tipStatusCount statuses. The second status shows a complete log.
func collectKeysAroundEarlyRetractions(t *testing.T, tipStatusCount int32) []string {
	const (
		retraction = `data: {"cursor":"%s","received_at":"2027-01-01T00:00:00Z","id":"%s","author_key":"%s","kind":"retraction",%s}` + "\n\n"
		other      = `data: {"cursor":"3","id":"other"}` + "\n\n"
		tip        = `data: {"cursor":"4","id":"tip","author_key":"aa","accepts_replies":true,"status":"retracted","amendment":{"id":"early"}}` + "\n\n"
	)
	var statusCount atomic.Int32
	return collectKeys(t, Forwarder{Filter: client.Filter{Match: "port"}}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" {
			_, _ = fmt.Fprintf(writer, `{"network_time":"2027-01-01T00:01:00Z","catching_up":%t}`, statusCount.Add(1) == 1)
			return
		}
		annotation := `"is_unmatched":true`
		if statusCount.Load() >= tipStatusCount {
			annotation = `"tip_id":"tip"`
		}
		_, _ = io.WriteString(writer, fmt.Sprintf(retraction, "1", "foreign", "bb", `"is_unmatched":true`)+
			fmt.Sprintf(retraction, "2", "early", "aa", annotation)+other+tip+"data: malformed\n")
	})
}

// A webhook that has the tip from another desk discards the repeat, and with it the field amendment.
func TestRetractionThatPrecedesItsMatchingTipIsPostedInOrder(t *testing.T) {
	if keys, expected := collectKeysAroundEarlyRetractions(t, 2), []string{"early", "other", "tip"}; !slices.Equal(keys, expected) {
		t.Errorf("the webhook got %q; expected %q", keys, expected)
	}
}

func TestRetractionIsPostedIfItsTipFollowsACompleteLog(t *testing.T) {
	var violation error
	if keys := collectKeysAroundEarlyRetractions(t, 3); slices.Equal(keys, []string{"other", "tip"}) {
		violation = errors.New("the webhook got no request with the retraction's key")
	} else if !slices.Equal(keys, []string{"early", "other", "tip"}) {
		t.Fatalf("the webhook got %q", keys)
	}
	knownbug.ExpectFailure(t, "second-desk-hides-early-retraction", violation)
}

func TestAmendmentsWithoutATipDelayTheFeedOnce(t *testing.T) {
	for name, test := range map[string]struct {
		status      client.Status
		clockOffset time.Duration
		expected    time.Duration
	}{
		"complete":            {client.Status{IsReady: true, Chain: client.ChainStatus{IsFresh: true}}, 0, tipDelay},
		"time stepped back":   {client.Status{IsReady: true, Chain: client.ChainStatus{IsFresh: true}}, -time.Hour, tipDelay},
		"without directories": {client.Status{IsReady: true, IsCatchingUp: true}, 0, checkpointTimeout},
		"offline":             {client.Status{IsCatchingUp: true}, 0, catchUpTimeout},
		"never catching up":   {client.Status{IsReady: true, IsCatchingUp: true, Chain: client.ChainStatus{IsFresh: true}}, 0, catchUpTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			var completeness logCompleteness
			startTime := time.Now()
			getStatus := func(context.Context) (client.Status, error) {
				test.status.NetworkTime = time.Now().Add(test.clockOffset)
				return test.status, nil
			}
			for range 100 {
				if completeness.mayTipFollow(client.Entry{ReceivedAt: startTime}) {
					checkNoError(t, completeness.waitForTips(t.Context(), getStatus, startTime))
				}
			}
			if elapsed := time.Since(startTime); elapsed != test.expected {
				t.Errorf("%s: the feed waited for %v; expected %v", name, elapsed, test.expected)
			}
			startTime = time.Now()
			checkNoError(t, completeness.waitForTips(t.Context(), getStatus, startTime))
			if elapsed := time.Since(startTime); elapsed != test.expected {
				t.Errorf("%s: a later amendment waited for %v; expected %v", name, elapsed, test.expected)
			}
		})
	}
}

func TestOutageDoesNotUseUpTheWaitForTheCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage, reconnection, catchUp = catchUpTimeout - time.Minute, 5 * time.Second, 5 * time.Minute
		startTime := time.Now()
		checkNoError(t, new(logCompleteness).waitForTips(t.Context(), func(context.Context) (client.Status, error) {
			elapsed := time.Since(startTime)
			return client.Status{
				NetworkTime: time.Now(), IsReady: elapsed >= outage, Chain: client.ChainStatus{IsFresh: elapsed >= outage+reconnection},
				IsCatchingUp: elapsed < outage+catchUp,
			}, nil
		}, startTime))
		if elapsed := time.Since(startTime); elapsed != outage+catchUp {
			t.Errorf("the feed waited for %v; expected %v", elapsed, outage+catchUp)
		}
	})
}
