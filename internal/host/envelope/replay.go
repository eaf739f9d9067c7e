package envelope

import (
	"crypto/rand"
	"net/http"
	"sync"
)

// maxNonceCount bounds the nonces of one epoch. An open page uses that many in about an hour.
const maxNonceCount = 1 << 14

// ReplayFilter lets each request run at most once, except a read of the status, from which a page learns the epoch.
// It remembers the nonces of one random epoch, which any other request must name. The zero value is ready for use.
type ReplayFilter struct {
	mutex  sync.Mutex
	epoch  string
	nonces map[Nonce]bool
}

// AdmitRequest reports whether the request of exchange may run, and returns the epoch for its response.
// It records reads too, so that the number of nonces marks no sender.
func (filter *ReplayFilter) AdmitRequest(exchange *Exchange) (epoch string, isAdmitted bool) {
	filter.mutex.Lock()
	defer filter.mutex.Unlock()
	if filter.nonces == nil || len(filter.nonces) >= maxNonceCount {
		filter.epoch, filter.nonces = rand.Text(), map[Nonce]bool{}
	}
	isStatusRead := exchange.Request.Method == http.MethodGet && exchange.Request.URL.Path == "/v1/status"
	isAdmitted = !filter.nonces[exchange.Nonce] && (isStatusRead || exchange.Epoch == filter.epoch)
	filter.nonces[exchange.Nonce] = true
	return filter.epoch, isAdmitted
}
