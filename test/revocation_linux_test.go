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
	desk := network.AdmitDesk("North")
	desk.WaitForOutput("the network starts once 3 desks", "status")
	desk.CheckRefusal("exit status 75", "send", "too early")
	network.Operator.Run("operator", "revoke", "North")
	desk.WaitForOutput("revoked or replaced", "status")
	desk.CheckRefusal("exit status 1", "send", "too late")
	_, err := desk.Client.Submit(network.Context(), client.Submission{Payload: []byte("too late")}, 0)
	if code := client.GetErrorCode(err); code != "revoked" {
		t.Errorf("the error is %v; expected the code revoked", err)
	}
}

func TestRevokedMajorityAcceptsNothingWhileTheServiceIsDown(t *testing.T) {
	network, revoked := startNetworkOfDesks(t, "A", "B", "C")
	admin := network.Operator
	for _, desk := range revoked {
		desk.Stop()
	}
	network.WaitForHealth("the node has lost its majority", func(health operator.Health) bool { return !health.IsReady })
	admin.Run("operator", "recover", "--no-network")
	for _, name := range []string{"D", "E", "F"} {
		network.AdmitDesk(name, "--relay", "yes")
	}
	network.WaitForHealth("a roster lists the replacements", func(health operator.Health) bool { return health.RelayCount == 7 })
	admin.Run("operator", "revoke", "A", "B", "C")
	admin.Stop()
	for _, desk := range revoked {
		desk.Launch()
	}
	network.WaitForMembers(4, revoked...)
	receipt, err := revoked[0].Client.Submit(network.Context(), client.Submission{Payload: []byte("after the revocation")}, 15*time.Second)
	if err != nil || receipt.State != client.StatePending {
		t.Errorf("Submit returned %+v and %v; expected a pending broadcast", receipt, err)
	}
}
