package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"treecast/internal/format/codec"
	"treecast/internal/format/keys"
)

// Limits on an AddressList.
const (
	MaxMovedCount      = 1024
	MaxAddressListSize = 256 + MaxMovedCount*(indexSize+16+2)
)

var addressListMagic = [8]byte{'T', 'C', 'A', 'D', 'D', 'R', 'S', 1}

// AddressListVersion orders the address lists of one network.
type AddressListVersion struct {
	// LastSerial is that of the last roster to which the list applies. Later ones have its addresses.
	LastSerial uint64
	// Number ascends within one LastSerial.
	Number uint64
}

// AddressList has the new addresses of the members that have moved. No tree depends on an address, so it applies at
// once, while a roster takes minutes to come into force. It replaces every list of a lower version, and is immutable.
type AddressList struct {
	AddressListVersion
	addresses map[Index]netip.AddrPort
	encoded   []byte
}

type addressEntry struct {
	Member Index
	IP     [16]byte
	Port   uint16
}

// SignAddressList takes up to MaxMovedCount addresses, and applies all checks of ParseAddressList to the result.
func (signer Signer) SignAddressList(version AddressListVersion, addresses map[Index]netip.AddrPort) (*AddressList, error) {
	var entries []addressEntry
	for _, member := range slices.Sorted(maps.Keys(addresses)) {
		entries = append(entries, addressEntry{member, addresses[member].Addr().As16(), addresses[member].Port()})
	}
	encoded := codec.AppendList(codec.Append(nil, addressListMagic, version, signer.Delegation), entries)
	return ParseAddressList(append(encoded, signer.Key.Sign(sha256.Sum256(encoded))...), signer.Operator)
}

// PeekAddressListVersion returns the unverified version of an encoded list.
func PeekAddressListVersion(encoded []byte) (version AddressListVersion) {
	codec.NewReader(encoded, new([len(addressListMagic)]byte), &version)
	return version
}

// ParseAddressList is the inverse of AddressList.Bytes. It verifies that a signing key of operator has signed encoded, and copies it.
func ParseAddressList(encoded []byte, operator keys.OperatorPublic) (*AddressList, error) {
	if len(encoded) > MaxAddressListSize || !bytes.HasPrefix(encoded, addressListMagic[:]) {
		return nil, fmt.Errorf("not an address list of version 1 with at most %d bytes", MaxAddressListSize)
	}
	var delegation Delegation
	var signature [ed25519.SignatureSize]byte
	list := &AddressList{addresses: map[Index]netip.AddrPort{}, encoded: bytes.Clone(encoded)}
	reader := codec.NewReader(encoded[len(addressListMagic):], &list.AddressListVersion, &delegation)
	entries := codec.ReadList[addressEntry](reader)
	if reader.ReadValues(&signature); reader.Finish() != nil {
		return nil, fmt.Errorf("malformed address list: %w", reader.Finish())
	}
	if list.LastSerial > delegation.MaxSerial || delegation.Verify(operator) != nil ||
		!delegation.Key.Verify(sha256.Sum256(encoded[:len(encoded)-len(signature)]), signature[:]) {
		return nil, errors.New("the address list is not signed by a key that may sign its serial")
	}
	for _, entry := range entries {
		ip := netip.AddrFrom16(entry.IP).Unmap()
		if ip.IsUnspecified() || entry.Port == 0 {
			return nil, fmt.Errorf("the address list gives member %d no IP address or no port", entry.Member)
		}
		list.addresses[entry.Member] = netip.AddrPortFrom(ip, entry.Port)
	}
	return list, nil
}

// Bytes returns the signed encoding. The caller must not modify it.
func (list *AddressList) Bytes() []byte { return list.encoded }

// CountAddresses returns the number of members in the list.
func (list *AddressList) CountAddresses() int { return len(list.addresses) }

// Replaces reports whether version is above that of list, which may be nil.
func (version AddressListVersion) Replaces(list *AddressList) bool {
	return list == nil || cmp.Or(cmp.Compare(version.LastSerial, list.LastSerial), cmp.Compare(version.Number, list.Number)) > 0
}

// AppliesTo reports whether members may lack the addresses of a list with version.
func (version AddressListVersion) AppliesTo(members *Roster) bool {
	return members.Serial <= version.LastSerial
}

// WithAddresses returns a view of roster in which Member has the addresses of list, which may be nil. It gives
// none to a member without one. The encoding is unchanged.
func (roster *Roster) WithAddresses(list *AddressList) *Roster {
	if list == nil || !list.AppliesTo(roster) {
		return roster
	}
	view := *roster
	view.movedAddresses, view.viewed = list.addresses, roster
	return &view
}
