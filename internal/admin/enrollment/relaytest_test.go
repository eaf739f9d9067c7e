package enrollment

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// delayedConnection has 256 KiB available at each read, which a busy host schedules every 10 ms.
type delayedConnection struct{ net.Conn }

func (delayedConnection) SetDeadline(time.Time) error { return nil }

func (delayedConnection) Write(data []byte) (int, error) { return len(data), nil }

func (delayedConnection) Read(buffer []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return min(len(buffer), 256<<10), nil
}

func TestBusyServiceMeasuresTheFullUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if rate, err := measureUpload(delayedConnection{}, Secret{}); err != nil || rate < 209 || rate > 210 {
			t.Errorf("measureUpload returned %.1f Mbit/s and error %v; expected 209.7 Mbit/s", rate, err)
		}
	})
}
