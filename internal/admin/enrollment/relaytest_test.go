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
		if rate, err := measureUpload(delayedConnection{}, Secret{}, 0); err != nil || rate < 209 || rate > 210 {
			t.Errorf("measureUpload returned %.1f Mbit/s and error %v; expected 209.7 Mbit/s", rate, err)
		}
	})
}

func TestSlowStartOnALongPathPassesTheUploadTest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 900 * time.Millisecond
		service, desk := net.Pipe()
		defer service.Close()
		go func() {
			_, err := desk.Read(make([]byte, len(Secret{})))
			for windowSize := 14_600; err == nil; windowSize = min(2*windowSize, uploadBlockSize) {
				time.Sleep(roundTrip)
				_, err = desk.Write(make([]byte, windowSize))
			}
		}()
		if rate, err := measureUpload(service, Secret{}, roundTrip); err != nil || rate < MinRelayMbitsPerSecond {
			t.Errorf("measureUpload returned %.1f Mbit/s and error %v", rate, err)
		}
	})
}
