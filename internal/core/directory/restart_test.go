package directory_test

import (
	"testing"
	"time"
)

// A handover and a new epoch rely on this status.
func TestRestartedDirectoryNeverUnderstatesWhatItHasSigned(t *testing.T) {
	c := newCluster(t, options{directoryCount: 1})
	c.awaitReplicated(5*time.Second, c.runLoad(2*time.Second)...)
	h, signed := c.hosts[0], c.head
	c.restartHost(h)
	for range 200 {
		status := h.GetStatus()
		if !status.IsRestoring && (status.Index.End < signed.Listed.End || status.IsSigning && status.ComputedReplicatedEnd < signed.ReplicatedEnd) {
			t.Fatalf("the status is %+v after the directory has signed %+v", status, signed)
		}
		c.runStep()
	}
	if status := h.GetStatus(); status.IsRestoring || !status.IsSigning {
		t.Errorf("the status is %+v a second after the restart", status)
	}
}
