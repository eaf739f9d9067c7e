package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/admin/enrollment"
)

func TestCertificateFollowsANewSigningKeyAtOnce(t *testing.T) {
	f := newFixture(t)
	service := f.createServer()
	retired := service.getCertificate()
	checkNoError(t, New(f.path).RotateSigningKey(f.GetOperatorKeyFile()))
	if bytes.Equal(service.getCertificate().Certificate[0], retired.Certificate[0]) {
		t.Error("the service presents the retired key")
	}
}

func TestCheckInReportsARosterThatNoRelayHas(t *testing.T) {
	f := newFixture(t)
	identity := f.admit("North").Keys.Identity
	f.publishRoster()
	f.publishChange()
	service, status := f.createServer(), newLinkedStatus(true, 3)
	for _, status.NeighborRosterSerial = range []uint64{2, 3} {
		service.monitor.recordStatus(status)
		var response enrollment.CheckInResponse
		encoded, err := service.serveCheckIn(nil, identity)
		checkNoError(t, errors.Join(err, json.Unmarshal(encoded, &response)))
		if response.IsUnsent != (status.NeighborRosterSerial == 2) {
			t.Errorf("the relays have roster %d, and the response is %+v", status.NeighborRosterSerial, response)
		}
	}
}

func TestPublisherAdoptsARosterWhoseDirectorySyncFailed(t *testing.T) {
	f := newFixture(t)
	service := f.createServer()
	written := f.publishChange() // The service does not get this result, as after that error.
	if service.pollRegistry(); !service.state.Load().newest.Equal(written) {
		t.Error("the service still answers with the earlier roster")
	}
}

func TestSlowUploadIsMeasuredAgain(t *testing.T) {
	for name, test := range map[string]struct {
		err               error
		duration          time.Duration
		permitCount       int
		isSuccessExpected bool
	}{
		"busy host":    {enrollment.UploadError{}, 50 * time.Second, 1, true},
		"slow link":    {enrollment.UploadError{}, time.Hour, 1, false},
		"closed port":  {errors.New("closed"), time.Second, 1, false},
		"desks queued": {enrollment.UploadError{}, time.Second, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			service, startedAt := &server{relayTestPermits: make(chan struct{}, test.permitCount)}, time.Now()
			_, err := service.addUploadRetries(func(context.Context, netip.AddrPort, enrollment.Secret) (float64, error) {
				if time.Since(startedAt) < test.duration {
					return 0, test.err
				}
				return 50, nil
			})(t.Context(), netip.AddrPort{}, enrollment.Secret{})
			if (err == nil) != test.isSuccessExpected || time.Since(startedAt) > enrollment.RequestTimeout/2 {
				t.Errorf("%s: the error is %v after %v", name, err, time.Since(startedAt))
			}
		})
	}
}

func TestJoinAloneCausesNoAttemptToPublish(t *testing.T) {
	f := newFixture(t)
	request, service := f.newRequest(f.invite("North", time.Hour)), f.createServer()
	service.monitor.recordStatus(newLinkedStatus(true, 1))
	service.pollRegistry()
	checkNoError(t, errors.Join(f.tryJoin(request), os.Remove(f.GetNodeConfigFile()))) // An attempt now fails.
	service.pollRegistry()
	checkNoError(t, service.state.Load().failure)
	f.joinAndCheckIn(request)
	service.pollRegistry()
	checkError(t, service.state.Load().failure, "node.toml")
}

func TestCheckInTakesAMissingRelayCountFromTheRoster(t *testing.T) {
	f := newFixture(t)
	checkNoError(t, f.update(func(registry *registry) error {
		registry.RelayCount = 0
		return nil
	}))
	desk, err := f.checkIn(f.admit("North").Keys.Identity)
	if checkNoError(t, err); desk.RelayCountBeforeEntry != 5 {
		t.Errorf("RelayCountBeforeEntry is %d; expected 5", desk.RelayCountBeforeEntry)
	}
}
