package gossip

import (
	"treecast/internal/core/counter"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
)

// The newest roster.AddressList is flooded. A link carries each list at most once in each direction.

// GetAddressList returns the list that applies to the roster in force, or nil.
func (gossip *Gossip) GetAddressList() *roster.AddressList {
	if gossip.addressList != nil && !gossip.addressList.AppliesTo(gossip.Roster) {
		gossip.addressList = nil
	}
	return gossip.addressList
}

func (gossip *Gossip) needsAddressList(version roster.AddressListVersion) bool {
	return version.AppliesTo(gossip.Roster) && version.Replaces(gossip.GetAddressList())
}

// AddAddressList takes a verified list, and ignores an outdated one.
func (gossip *Gossip) AddAddressList(list *roster.AddressList) {
	if !gossip.needsAddressList(list.AddressListVersion) {
		return
	}
	gossip.addressList = list
	for _, neighbor := range gossip.links {
		gossip.getFrame(neighbor).Addresses = list.Bytes()
	}
}

// exchangeAddressLists closes a link that has carried a forged list.
func (gossip *Gossip) exchangeAddressLists(neighbor *link, frame *wire.Frame) {
	if list := gossip.GetAddressList(); list != nil && frame.Hello != nil {
		gossip.getFrame(neighbor).Addresses = list.Bytes()
	}
	if len(frame.Addresses) == 0 || !gossip.needsAddressList(roster.PeekAddressListVersion(frame.Addresses)) {
		return
	}
	if list, err := roster.ParseAddressList(frame.Addresses, gossip.Roster.Operator()); err == nil {
		gossip.AddAddressList(list)
	} else {
		gossip.closeLink(neighbor, counter.LinkClosedProtocolError)
	}
}
