package daemon

import (
	"context"
	"fmt"
	"testing"
	"time"

	"treecast/client"
)

func TestRequestAfterItsStoreDeadlineIsALookup(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	running := startNode(t, writeNetwork(t, 6)[0], Options{})
	waitUntil(ctx, t, "the API", func() error {
		_, err := running.GetStatus(ctx)
		return err
	})
	stamp := fmt.Sprintf("%d..0", time.Now().Add(-61*time.Second).UnixMilli())
	_, err := running.Submit(ctx, client.Submission{Payload: []byte("tip"), IdempotencyKey: "key", IdempotencyStamp: stamp}, 0)
	if client.GetErrorCode(err) != client.CodeSubmissionExpired {
		t.Errorf("Submit returned %v; expected %s", err, client.CodeSubmissionExpired)
	}
}
