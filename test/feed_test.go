package test

import (
	"testing"
	"time"

	"treecast/client"
)

func TestPublicChannelIsDeliveredWithItsEnd(t *testing.T) {
	ctx := startParallelTest(t)
	cluster := startCluster(ctx, t, 6)
	const tipCount = 20
	for sequence := 1; sequence <= tipCount; sequence++ {
		submission := client.Submission{Payload: make([]byte, 4096), Channel: "feed", IsPublic: true}
		timeout := time.Duration(0)
		if sequence == tipCount {
			submission.IsLast, timeout = true, time.Minute
		}
		_, err := cluster.Nodes[0].Client.Submit(ctx, submission, timeout)
		checkNoError(t, err)
	}
	isEnded := false
	for ; !isEnded; time.Sleep(100 * time.Millisecond) {
		_, err := cluster.Nodes[1].Client.ReadToEnd(ctx, "", func(entry client.Entry) error {
			if entry.IsLast != (entry.Sequence == tipCount) {
				t.Errorf("last is %t for sequence %d of %d", entry.IsLast, entry.Sequence, tipCount)
			}
			isEnded = entry.Sequence == tipCount
			return nil
		})
		checkNoError(t, err)
	}
}
