package deviceserver

import (
	"net/netip"

	"golang.org/x/time/rate"
)

// handshakeLimiter bounds the TLS handshakes, which use the processor that the node relays with. A flood exhausts only the
// common rate. A device has its own at the address of its last request, and another is reserved for addresses that rarely connect.
type handshakeLimiter struct {
	requests                 *requestTable
	rareRate, addressRate    *addressLimiter
	reservedRate, commonRate *rate.Limiter
}

func newHandshakeLimiter(requests *requestTable) *handshakeLimiter {
	return &handshakeLimiter{
		requests: requests,
		rareRate: newAddressLimiter(rareHandshakeRate, rareHandshakeBurst), addressRate: newAddressLimiter(addressHandshakeRate, addressHandshakeBurst),
		reservedRate: rate.NewLimiter(reservedHandshakeRate, totalHandshakeBurst), commonRate: rate.NewLimiter(commonHandshakeRate, totalHandshakeBurst),
	}
}

func (limiter *handshakeLimiter) allowHandshake(address netip.Prefix) bool {
	return limiter.requests.allowDeviceHandshake(address) ||
		limiter.rareRate.allowEvent(address) && limiter.reservedRate.Allow() ||
		limiter.addressRate.allowEvent(address) && limiter.commonRate.Allow()
}

// allowDeviceHandshake charges a device whose last request came from address.
func (table *requestTable) allowDeviceHandshake(address netip.Prefix) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, usage := range table.usageByName {
		if usage.address == address && usage.handshakeRate.Allow() {
			return true
		}
	}
	return false
}
