package operator

import (
	"encoding/json"
	"net/http"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/keys"
)

// serveUDPTest gives the echo token only to a desk of the registry, so that strangers cannot reflect datagrams off the node.
func (server *server) serveUDPTest(request *http.Request, identity keys.IdentityPublic) ([]byte, error) {
	var test enrollment.UDPTestRequest
	if err := json.NewDecoder(request.Body).Decode(&test); err != nil {
		return nil, enrollment.NewRefusal("the request is malformed: %v", err)
	}
	claim := identity[:]
	if test.Secret != (enrollment.Secret{}) {
		claim = digestSecret(test.Secret)
	}
	if err := server.operator.view(func(registry *registry) error {
		caller, err := registry.findClaimant(claim)
		if err == nil && caller == nil {
			return enrollment.NewRefusal("the caller has neither an invitation nor a member's key")
		}
		return err
	}); err != nil {
		return nil, err
	}
	return json.Marshal(enrollment.UDPTestResponse{Address: server.state.Load().network.Addresses.Directory, Token: server.echoToken})
}
