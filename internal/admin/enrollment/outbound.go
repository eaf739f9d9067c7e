package enrollment

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"time"
)

// PathOutbound makes a member that does not relay an outbound relay. Its body is the upload test.
const PathOutbound = "/v1/outbound-relay"

// MaxUploadSize bounds the body of PathOutbound, and MaxUploadDuration the time in which it must arrive.
const (
	MaxUploadSize     = 2 * uploadBlockSize
	MaxUploadDuration = uploadTimeout + slowStartRoundTripCount*maxRoundTrip
)

// A busy host at either end can halve a measurement, so a desk repeats one above that, up to maxUploadTestCount in all.
const maxUploadTestCount = 3

// OutboundResponse says whether the desk will be listed as an outbound relay.
type OutboundResponse struct {
	IsAdmitted bool `json:"admitted"`
	// UploadMbitsPerSecond is 0 if the desk has passed an earlier test.
	UploadMbitsPerSecond float64 `json:"upload_mbit_s,omitempty"`
}

// RequestOutboundRole uploads to the service, which lists the member as an outbound relay if that is fast enough.
// It returns the measured Mbit/s, which are 0 if the member is one already.
func (client *Client) RequestOutboundRole(ctx context.Context) (float64, error) {
	for testCount := 1; ; testCount++ {
		var response OutboundResponse
		encoded, err := client.postStream(ctx, PathOutbound, io.LimitReader(&timedUpload{}, MaxUploadSize), MaxMessageSize)
		if err == nil {
			err = json.Unmarshal(encoded, &response)
		}
		switch rate := response.UploadMbitsPerSecond; {
		case err != nil || response.IsAdmitted:
			return rate, err
		case rate < MinRelayMbitsPerSecond/2 || testCount == maxUploadTestCount:
			return rate, newSlowUploadError(rate)
		}
	}
}

// timedUpload is random bytes, which a compressing tunnel cannot speed up. It ends uploadTimeout after its first read.
type timedUpload struct{ deadline time.Time }

func (upload *timedUpload) Read(buffer []byte) (int, error) {
	if upload.deadline.IsZero() {
		upload.deadline = time.Now().Add(uploadTimeout)
	} else if time.Now().After(upload.deadline) {
		return 0, io.EOF
	}
	return rand.Read(buffer)
}

// MeasureUpload returns the Mbit/s of the last block of a test that has begun to arrive.
func MeasureUpload(upload io.Reader) (mbitsPerSecond float64) {
	block := make([]byte, uploadBlockSize)
	for range MaxUploadSize / uploadBlockSize {
		start := time.Now()
		size, err := io.ReadFull(upload, block)
		if size >= minUploadSize {
			mbitsPerSecond = computeRate(size, time.Since(start))
		}
		if err != nil {
			break
		}
	}
	return mbitsPerSecond
}

func computeRate(size int, duration time.Duration) (mbitsPerSecond float64) {
	return 8 * float64(size) / 1e6 / max(duration, time.Millisecond).Seconds()
}

func newSlowUploadError(mbitsPerSecond float64) error {
	return UploadError{Reason: fmt.Sprintf("the upload is %.1f Mbit/s; a relay needs %d", mbitsPerSecond, MinRelayMbitsPerSecond)}
}
