package deviceserver

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"
)

// countHandshakes has floodCount addresses connect 20 times a second each for a minute, and then for another
// while client connects every 6 s. It returns the admitted handshakes of client, and those of all in the second minute.
func countHandshakes(limiter *handshakeLimiter, floodCount int, client netip.Prefix) (clientCount, totalCount int) {
	const stepsPerMinute = 1200
	for step := range 2 * stepsPerMinute {
		time.Sleep(time.Minute / stepsPerMinute)
		for index := range floodCount {
			if limiter.allowHandshake(getClientPrefix(netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)}))) && step >= stepsPerMinute {
				totalCount++
			}
		}
		if step >= stepsPerMinute && step%(stepsPerMinute/10) == 0 && limiter.allowHandshake(client) {
			clientCount, totalCount = clientCount+1, totalCount+1
		}
	}
	return clientCount, totalCount
}

func TestFloodOfHandshakesLocksOutNoDevice(t *testing.T) {
	for _, test := range []struct {
		floodCount int
		isPaired   bool
	}{{16, false}, {128, false}, {1024, true}} {
		synctest.Test(t, func(t *testing.T) {
			var requests requestTable
			limiter, client := newHandshakeLimiter(&requests), getClientPrefix(netip.MustParseAddr("192.0.2.1"))
			if test.isPaired {
				_, err := requests.admitRequest(t.Context(), "phone", client)
				requireNoError(t, err)
			} else { // The hash is random, so the client gets a counter that no flooding address shares.
				isUsed := map[uint64]bool{}
				for index := range test.floodCount {
					isUsed[limiter.rareRate.getBucketIndex(getClientPrefix(netip.AddrFrom4([4]byte{10, 0, 0, byte(index)})))] = true
				}
				for isUsed[limiter.rareRate.getBucketIndex(client)] {
					client = getClientPrefix(client.Addr().Next())
				}
			}
			clientCount, totalCount := countHandshakes(limiter, test.floodCount, client)
			require.Equal(t, "the client's handshakes of 10", clientCount, 10)
			if limit := 60*(reservedHandshakeRate+commonHandshakeRate) + 2*totalHandshakeBurst; totalCount > limit {
				t.Errorf("%d addresses got %d handshakes in a minute; the limit is %d", test.floodCount, totalCount, limit)
			}
		})
	}
}
