package datagram

import (
	"errors"
	"net/netip"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// The reasons for which a datagram is dropped or a packet cannot be sealed.
var (
	ErrMalformed      = errors.New("datagram has an invalid size or fragment index")
	ErrVersion        = errors.New("datagram has an unsupported version")
	ErrUnknownMember  = errors.New("index is not in the roster, or is revoked")
	ErrLowOrderKey    = errors.New("member's transport key is a low-order point")
	ErrAuthentication = errors.New("datagram failed authentication")
)

// Route holds the two ends of a datagram's path.
type Route struct {
	// Local is invalid if it is unknown, or if the kernel is to select it.
	Local  netip.Addr
	Remote netip.AddrPort
}

// NewEndpoint returns the sending and the receiving half for member self, whose
// transport key is private. The halves share state, and must not run concurrently.
func NewEndpoint(members *roster.Roster, self roster.Index, private keys.TransportPrivate) (*Sealer, *Opener) {
	cache := newKeyCache(members, self, private)
	parityFragments := int(members.Parameters.ParityFragments)
	sealer := &Sealer{self: self, keys: cache, parityFragments: parityFragments}
	return sealer, &Opener{sealer: sealer, keys: cache, parityFragments: parityFragments, reassembler: newReassembler()}
}
