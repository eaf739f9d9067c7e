// Package enrollment is the protocol between a joining desk and the operator's
// join service: invitations, pinned TLS, requests, and the test of a relay's
// address.
//
// A desk's secret keys never leave it. No roster lists a desk before its node has checked in,
// because an absent relay would count against the fault bound.
//
// An invitation is invitationPrefix and then, in unpadded URL-safe base64, an invitationHeader, the
// service's HOST:PORT and a CRC-32 of both. The operator keeps only the SHA-256 of its Secret.
//
// The service takes JSON in POST requests over mutual TLS 1.3, between the signing key and the desk's
// identity key. A desk sends nothing unless the operator key has signed the delegation in the service's
// certificate and MinSerial permits it. Each end refuses another wire version.
//
// The relay test uses only the address from which the request came, so a desk cannot point it at
// another host. That address must have the operator's IP version, belong to no other relay, and be
// public unless the operator's is private. The desk uploads two blocks by TCP, and echoes a datagram
// of the largest size. Its upload_mbit_s becomes 80% of the measured rate, between 20 and 100.
package enrollment

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"strconv"
	"strings"
	"unicode/utf8"

	"treecast/internal/format/keys"
)

const (
	invitationPrefix = "treecast-invitation-1:"
	// MaxInvitationSize bounds the text of an invitation, white space included.
	MaxInvitationSize = 1024
	maxAddressSize    = 260
)

var invitationEncoding = base64.RawURLEncoding.Strict()

// Service locates and authenticates a network's join service.
type Service struct {
	// Address is a host name or an IP address, and a port.
	Address  string
	Operator keys.OperatorPublic
	// MinSerial is the first serial of the current signing key. It keeps a retired
	// key from impersonating the service.
	MinSerial uint64
}

// Secret proves that its holder was invited.
type Secret [16]byte

// Invitation is all that a desk needs to join. The service keeps its expiry.
type Invitation struct {
	Service
	Secret Secret
}

// invitationHeader precedes the address and a CRC-32 in the encoding.
type invitationHeader struct {
	Operator  keys.OperatorPublic
	MinSerial uint64
	Secret    Secret
}

// String returns the text that ParseInvitation reads.
func (invitation Invitation) String() string {
	encoded, _ := binary.Append(nil, binary.BigEndian, invitationHeader{invitation.Operator, invitation.MinSerial, invitation.Secret})
	encoded = append(encoded, invitation.Address...)
	return invitationPrefix + invitationEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// ParseInvitation ignores the white space and quotation marks that mail adds, and any text
// before the invitation. It never quotes text in an error, because text is secret.
func ParseInvitation(text string) (Invitation, error) {
	invitation, err := decodeInvitation(text)
	if err != nil && len(text) <= MaxInvitationSize && (!utf8.ValidString(text) || strings.ContainsRune(text, 0)) {
		return Invitation{}, errors.New("the invitation's text is not UTF-8; paste it, or save its file as UTF-8")
	}
	return invitation, err
}

func decodeInvitation(text string) (Invitation, error) {
	if len(text) > MaxInvitationSize {
		return Invitation{}, fmt.Errorf("the invitation has more than %d bytes", MaxInvitationSize)
	}
	_, body, hasPrefix := strings.Cut(strings.TrimRight(strings.Join(strings.Fields(text), ""), "\"'>“”’»`."), invitationPrefix)
	if !utf8.ValidString(body) || !hasPrefix && !utf8.ValidString(text) {
		return Invitation{}, errors.New("the invitation is not UTF-8; paste it, or save it in that encoding")
	}
	if !hasPrefix {
		return Invitation{}, fmt.Errorf("not an invitation: expected text that starts with %q", invitationPrefix)
	}
	var header invitationHeader
	encoded, err := invitationEncoding.DecodeString(body)
	end := len(encoded) - crc32.Size
	if err != nil || end < binary.Size(header) || crc32.ChecksumIEEE(encoded[:end]) != binary.BigEndian.Uint32(encoded[end:]) {
		return Invitation{}, errors.New("the invitation is incomplete or altered; copy all of it again")
	}
	headerSize, _ := binary.Decode(encoded, binary.BigEndian, &header)
	invitation := Invitation{Service{string(encoded[headerSize:end]), header.Operator, header.MinSerial}, header.Secret}
	return invitation, CheckServiceAddress(invitation.Address)
}

// CheckServiceAddress returns an error unless address is a host and a port.
func CheckServiceAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	const hostCharacters = "abcdefghijklmnopqrstuvwxyz0123456789.-:"
	if err != nil || portErr != nil || port == 0 || host == "" || len(address) > maxAddressSize || strings.Trim(strings.ToLower(host), hostCharacters) != "" {
		return fmt.Errorf("the join service's address is %.100q; expected a host and a port such as \"join.example.org:7411\"", address)
	}
	return nil
}
