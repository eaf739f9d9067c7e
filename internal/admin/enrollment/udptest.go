package enrollment

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"

	"treecast/internal/host/datagram"
	"treecast/internal/host/transport"
)

// PathUDPTest tells a member or the holder of an invitation how to test UDP.
const PathUDPTest = "/v1/udp-test"

// udpTestCount datagrams outlast a restart of the operator's node.
const udpTestCount = 10

// UDPTestRequest has the zero Secret if the caller is a member.
type UDPTestRequest struct {
	Secret Secret `json:"secret"`
}

// UDPTestResponse names the address of the operator's node, which returns the datagrams that have Token.
type UDPTestResponse struct {
	Address netip.AddrPort `json:"address"`
	Token   Secret         `json:"token"`
}

// FindUDPFault returns why this host can neither send anonymously nor relay, or "". It returns
// "" too if the service refuses the caller, whose next request then gets the exact reason.
func (client *Client) FindUDPFault(ctx context.Context, secret Secret) (string, error) {
	body, _ := json.Marshal(UDPTestRequest{secret}) // A Secret always encodes.
	var test UDPTestResponse
	encoded, err := client.post(ctx, PathUDPTest, body, MaxMessageSize)
	if err == nil {
		err = json.Unmarshal(encoded, &test)
	}
	switch prefix := append([]byte{transport.EchoRequestMarker}, test.Token[:]...); {
	case errors.As(err, new(*Refusal)):
		return "", nil
	case err != nil || isEchoing(client.Source.IP, test.Address, prefix, datagram.MaxSize, udpTestCount):
		return "", err
	case isEchoing(client.Source.IP, test.Address, prefix, len(prefix), echoCount):
		return describeLargeDatagramLoss(test.Address), ctx.Err()
	}
	return fmt.Sprintf("UDP is blocked between this host and the operator's node at %s", test.Address), ctx.Err()
}

func describeLargeDatagramLoss(address netip.AddrPort) string {
	return fmt.Sprintf("the path to %s drops UDP datagrams of %d bytes", address, datagram.MaxSize)
}
