package operator

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"treecast/internal/admin/enrollment"
	"treecast/internal/host/wait"
)

const (
	// uploadRetryTimeout leaves time for the answer within enrollment.RequestTimeout.
	uploadRetryTimeout  = time.Minute
	uploadRetryInterval = 2 * time.Second
)

// addUploadRetries repeats a test whose upload was too slow, because load on either host only ever lowers
// the measured rate. A repeat needs a free permit, so that slow links do not keep other desks in the queue.
func (server *server) addUploadRetries(testRelay relayTester) relayTester {
	return func(ctx context.Context, address netip.AddrPort, token enrollment.Secret) (float64, error) {
		deadline := time.Now().Add(uploadRetryTimeout)
		rate, err := testRelay(ctx, address, token)
		for errors.As(err, new(enrollment.UploadError)) && time.Now().Before(deadline) && wait.Sleep(ctx, uploadRetryInterval) == nil {
			if len(server.relayTestPermits) == cap(server.relayTestPermits) {
				continue
			}
			wasSilent := isSilent(err)
			if rate, err = testRelay(ctx, address, token); wasSilent && isSilent(err) {
				break // Load does not explain two tests without an answer.
			}
		}
		return rate, err
	}
}

func isSilent(err error) bool {
	uploadErr, _ := errors.AsType[enrollment.UploadError](err)
	return uploadErr.IsSilent
}
