package enrollment

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// The endpoints of the join service. Each identifies its caller by the identity
// key in the TLS client certificate.
const (
	PathJoin    = "/v1/join"
	PathCheckIn = "/v1/check-in"
	PathOffer   = "/v1/onion-key"
	PathName    = "/v1/name"
	PathMove    = "/v1/move"
	PathRoster  = "/v1/roster"
)

// MaxMessageSize bounds every JSON body.
const MaxMessageSize = 4096

// MemberKeys is a keys.MemberPublic that JSON encodes in hexadecimal.
type MemberKeys keys.MemberPublic

// MarshalText implements encoding.TextMarshaler.
func (public MemberKeys) MarshalText() ([]byte, error) {
	encoded, err := binary.Append(nil, binary.BigEndian, public)
	return hex.AppendEncode(nil, encoded), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (public *MemberKeys) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	if size := binary.Size(public); err != nil || len(encoded) != size {
		return fmt.Errorf("member keys are not %d hexadecimal digits", 2*size)
	}
	_, err = binary.Decode(encoded, binary.BigEndian, public)
	return err
}

// JoinRequest redeems an invitation. A repeat with the same keys succeeds.
type JoinRequest struct {
	Secret Secret     `json:"secret"`
	Keys   MemberKeys `json:"keys"`
	// Relay is nil if the desk declines to relay.
	Relay *RelayOffer `json:"relay,omitempty"`
}

// RelayOffer asks the service to test a port at the request's source address.
type RelayOffer struct {
	// Port is 0 if the desk could not bind it. A relay whose running node holds the
	// port then keeps its address.
	Port  uint16 `json:"port"`
	Token Secret `json:"token"`
	// ListedPort is the port in the desk's own roster, or 0. It differs from the registry's after an undo.
	ListedPort uint16 `json:"listed_port,omitempty"`
	// IsRequired: if the test fails, refuse the request and keep the invitation.
	IsRequired bool `json:"required"`
	// IsDefault: the user has not asked to relay, so a member that does not relay stays so.
	IsDefault bool `json:"default,omitempty"`
}

// JoinResponse says how the desk will be listed.
type JoinResponse struct {
	Name string `json:"name"`
	// RelayAddress is the zero value, and NonRelayReason is set, unless it is a public relay.
	RelayAddress   netip.AddrPort `json:"relay_address"`
	NonRelayReason string         `json:"non_relay_reason,omitempty"`
	// MayBeOutbound: that reason does not rule out Client.RequestOutboundRole.
	MayBeOutbound bool `json:"may_be_outbound,omitempty"`
	// UploadMbitsPerSecond is 0 unless it was measured.
	UploadMbitsPerSecond float64 `json:"upload_mbit_s,omitempty"`
}

// CheckInResponse answers a running node whose key is not in force yet, or that may lack a roster.
type CheckInResponse struct {
	// IsListed: the newest roster lists the key. Otherwise Reason says why not.
	IsListed     bool      `json:"listed"`
	Reason       string    `json:"reason,omitempty"`
	NetworkTime  time.Time `json:"network_time"`
	RetryAfterMs int64     `json:"retry_after_ms"`
	// Serial is that of the newest roster, if IsListed. HasSpread: the relays are known to have that roster.
	Serial    uint64 `json:"serial,omitempty"`
	HasSpread bool   `json:"spread,omitempty"`
	// IsUnsent: the network runs, and the directory node's neighbors lack that roster. It could be lost with the operator's host.
	IsUnsent bool `json:"unsent,omitempty"`
	// IsRestored: the registry awaits its recovery, and may lack the key's revocation.
	IsRestored bool `json:"restored,omitempty"`
}

// KeptRoleReason is the NonRelayReason of a desk that has kept its role.
const KeptRoleReason = "it did not relay before, and joined without --relay auto"

// RelayRefusalPrefix starts the reason of a Refusal that RelayOffer.IsRequired has caused.
const RelayRefusalPrefix = "this desk cannot relay: "

// UsedInvitationPrefix starts the reason of a Refusal for an invitation that another key has redeemed.
const UsedInvitationPrefix = "the invitation was already used. "

// Refusal is the service's final answer to a request, sent with status 403.
type Refusal struct {
	Reason string `json:"reason"`
	// SerialInForce is set only if a check-in is refused. The relays are known to use that roster, or a later one.
	SerialInForce uint64 `json:"serial_in_force,omitempty"`
	// Revocations accompanies SerialInForce, and is that of the service's registry.
	Revocations roster.RevocationLog `json:"revocations,omitzero"`
}

func (refusal *Refusal) Error() string { return refusal.Reason }

// NewRefusal formats a Refusal.
func NewRefusal(format string, arguments ...any) error {
	return &Refusal{Reason: fmt.Sprintf(format, arguments...)}
}
