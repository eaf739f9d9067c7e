package test

import (
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
)

func TestDeskThatIsRevokedBeforeItsListingIsNotToldToRetry(t *testing.T) {
	t.Parallel()
	network := startManagedNetwork(t, "--canary-interval", "0")
	desk := network.admitDesk("North")
	desk.waitForOutput("the network starts once 3 desks", "status")
	desk.checkRefusal("exit status 75", "send", "too early")
	network.operator.run("operator", "revoke", "North")
	desk.waitForOutput("revoked or replaced", "status")
	desk.checkRefusal("exit status 1", "send", "too late")
	_, err := desk.Client.Submit(network.ctx, client.Submission{Payload: []byte("too late")}, 0)
	if code := client.GetErrorCode(err); code != "revoked" {
		t.Errorf("the error is %v; expected the code revoked", err)
	}
}

func TestRevokedMajorityAcceptsNothingWhileTheServiceIsDown(t *testing.T) {
	network, revoked := startNetworkOfDesks(t, "A", "B", "C")
	admin := network.operator
	for _, desk := range revoked {
		desk.stop()
	}
	network.waitForHealth("the node has lost its majority", func(health operator.Health) bool { return !health.IsReady })
	admin.run("operator", "recover", "--no-network")
	for _, name := range []string{"D", "E", "F"} {
		network.admitDesk(name, "--relay", "yes")
	}
	network.waitForHealth("a roster lists the replacements", func(health operator.Health) bool { return health.RelayCount == 7 })
	admin.run("operator", "revoke", "A", "B", "C")
	admin.stop()
	for _, desk := range revoked {
		desk.start()
	}
	network.waitUntilReady(4, revoked...)
	receipt, err := revoked[0].Client.Submit(network.ctx, client.Submission{Payload: []byte("after the revocation")}, 15*time.Second)
	if err != nil || receipt.State != client.StatePending {
		t.Errorf("Submit returned %+v and %v; expected a pending broadcast", receipt, err)
	}
}
