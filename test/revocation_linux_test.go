package test

import (
	"testing"

	"treecast/client"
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
