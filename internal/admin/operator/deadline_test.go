package operator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"treecast/internal/admin/rotation"
	"treecast/internal/host/desk"
)

func TestRevocationTakesEffectWithinTwoOfTheShortestDelays(t *testing.T) {
	for _, test := range []struct{ delayMs, roundMs int }{
		{3000, 1000}, {3600, 1000}, {5000, 1000}, {6500, 1000}, {8000, 1000}, {3000, 550}, {5600, 2800}, {20_000, 10_000},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				checkNoError(t, f.update(func(registry *registry) error {
					registry.Overrides = []Override{{"round_ms", fmt.Sprint(test.roundMs)}}
					registry.CheckedOverrides = registry.digestOverrides()
					return nil
				}))
				delay, round := time.Duration(test.delayMs)*time.Millisecond, time.Duration(test.roundMs)*time.Millisecond
				for phase := time.Duration(0); phase < round; phase += round / 5 {
					time.Sleep(10*round - time.Duration(time.Now().UnixNano())%round + phase)
					if elapsed := f.measureRevocation(fmt.Sprint("desk ", phase), delay); elapsed > 2*delay {
						t.Errorf("%v into a round, the revocation takes effect after %v", phase, elapsed)
					}
				}
			})
		})
	}
}

// measureRevocation revokes a new desk just after the publication of its first roster.
func (f *fixture) measureRevocation(name string, delay time.Duration) time.Duration {
	f.admit(name)
	pending, err := f.publish(time.Now(), delay, &rotation.Queue{}, skipListing)
	checkNoError(f.t, errors.Join(err, f.Revoke([]string{name})))
	revokedAt, service := time.Now(), f.createServer()
	service.ActivationDelay = delay
	service.monitor.recordStatus(newLinkedStatus(true, pending.Serial))
	for service.pollRegistry(); service.state.Load().newest.ActiveCount() == pending.ActiveCount(); service.pollRegistry() {
		time.Sleep(registryPollInterval)
	}
	activation := desk.GetActivationTime(service.state.Load().newest.Header)
	if time.Until(activation) < minRevocationDelay || len(service.rosterFileChanges) == 0 {
		f.t.Errorf("the roster has %v to spread; expected %v, and a notice to the node", time.Until(activation), minRevocationDelay)
	}
	return activation.Sub(revokedAt)
}

func TestRoundThatIsTooLongForTheDelayIsRefused(t *testing.T) {
	f := newFixture(t)
	service := f.createServer()
	service.ActivationDelay = MinActivationDelay
	service.recordService("")
	checkError(t, f.set("round_ms=2800"), "--activation-delay of at least 5.6s")
	f.storeOverrides(Override{"round_ms", "2800"})
	_, err := f.newServer(service.ServeOptions)
	checkError(t, err, "--activation-delay of at least 5.6s")
}
