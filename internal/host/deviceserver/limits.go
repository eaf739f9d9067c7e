package deviceserver

import (
	"context"
	"fmt"
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"treecast/client"
)

// Rates are per second.
const (
	maxConnectionCount = 256
	// maxRequestCount bounds the devices' requests in progress, streams included. It leaves connections that a new one can replace.
	maxRequestCount, maxDeviceRequestCount = maxConnectionCount / 2, 16

	// A page makes about 5 requests a second. Further ones are delayed.
	deviceRequestRate, deviceRequestBurst = 50, 200
	// A page loads about 50 files, and a newsroom's devices may share an address.
	anonymousRequestRate, anonymousRequestBurst = 25, 500
	addressHandshakeRate, addressHandshakeBurst = 10, 100
	deviceHandshakeRate, deviceHandshakeBurst   = 1, 20
	// It takes 200 addresses to exhaust reservedHandshakeRate.
	rareHandshakeRate, rareHandshakeBurst                           = 0.1, 20
	reservedHandshakeRate, commonHandshakeRate, totalHandshakeBurst = 20, 30, 200

	pairingAttemptInterval                  = 6 * time.Second
	pairingAttemptRate, pairingAttemptBurst = float64(time.Second) / float64(pairingAttemptInterval), 10

	addressBucketCount = 1024
)

// getClientPrefix returns the addresses that count as one client. A host can choose any address of its IPv6 subnet.
func getClientPrefix(ip netip.Addr) netip.Prefix {
	prefix, _ := ip.Unmap().Prefix(min(ip.Unmap().BitLen(), 64)) // The length is valid.
	return prefix
}

// addressLimiter has a fixed size. Addresses with the same hash share a rate, and the secret seed keeps a client from choosing whose.
type addressLimiter struct {
	seed    maphash.Seed
	buckets [addressBucketCount]*rate.Limiter
}

func newAddressLimiter(eventRate float64, burst int) *addressLimiter {
	limiter := &addressLimiter{seed: maphash.MakeSeed()}
	for index := range limiter.buckets {
		limiter.buckets[index] = rate.NewLimiter(rate.Limit(eventRate), burst)
	}
	return limiter
}

func (limiter *addressLimiter) allowEvent(address netip.Prefix) bool {
	return limiter.buckets[limiter.getBucketIndex(address)].Allow()
}

func (limiter *addressLimiter) getBucketIndex(address netip.Prefix) uint64 {
	return maphash.Comparable(limiter.seed, address.Addr().As16()) % addressBucketCount
}

// requestTable counts the requests of paired devices.
type requestTable struct {
	mutex      sync.Mutex
	totalCount int
	// usageByName grows only by a pairing, which needs the api_token.
	usageByName map[string]*deviceUsage
}

type deviceUsage struct {
	requestCount           int
	limiter, handshakeRate *rate.Limiter
	// address is that of the last request.
	address netip.Prefix
}

// admitRequest waits until the rate of the device with name allows a request. The caller must call release at its end.
func (table *requestTable) admitRequest(ctx context.Context, name string, address netip.Prefix) (release func(), err error) {
	usage, err := table.addRequest(name, address)
	if err != nil {
		return nil, err
	}
	release = func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		usage.requestCount--
		table.totalCount--
	}
	if err := usage.limiter.Wait(ctx); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (table *requestTable) addRequest(name string, address netip.Prefix) (*deviceUsage, error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.usageByName == nil {
		table.usageByName = map[string]*deviceUsage{}
	}
	usage := table.usageByName[name]
	if usage == nil {
		usage = &deviceUsage{limiter: rate.NewLimiter(deviceRequestRate, deviceRequestBurst), handshakeRate: rate.NewLimiter(deviceHandshakeRate, deviceHandshakeBurst)}
		table.usageByName[name] = usage
	}
	usage.address = address
	if usage.requestCount >= maxDeviceRequestCount || table.totalCount >= maxRequestCount {
		// CodeBusy would tell a client that repeats a submission that it is not stored.
		return nil, &client.Error{
			Code: client.CodeUnavailable, Message: fmt.Sprintf("too many requests are in progress; the limits are %d for a device and %d for all", maxDeviceRequestCount, maxRequestCount),
		}
	}
	usage.requestCount++
	table.totalCount++
	return usage, nil
}
