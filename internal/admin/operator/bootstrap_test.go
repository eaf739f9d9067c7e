package operator

import (
	"fmt"
	"testing"
	"time"
)

func TestLargeSecondRosterWaitsForFirstContact(t *testing.T) {
	for name, endWait := range map[string]func(*server){
		"contact": func(service *server) { service.monitor.recordStatus(newLinkedStatus(true, 1)) },
		"timeout": func(*server) { time.Sleep(catchUpTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeTime(t, func(t *testing.T, f *fixture) {
				service := f.createServer()
				service.state.Load().isFirstRun = true
				for index := range 40 {
					f.admit(fmt.Sprint("new-", index))
				}
				service.pollRegistry()
				if serial := service.state.Load().newest.Serial; serial != 1 {
					t.Errorf("the serial is %d before the directory node has links; expected 1", serial)
				}
				endWait(service)
				service.pollRegistry()
				if count := service.state.Load().newest.ActiveCount(); count != 45 {
					t.Errorf("the roster has %d members after the wait; expected 45", count)
				}
			})
		})
	}
}
