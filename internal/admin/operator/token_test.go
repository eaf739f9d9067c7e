package operator

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/desk"
	"treecast/internal/host/diskio"
	"treecast/internal/testutil/chaintest"
	"treecast/internal/testutil/rostertest"
)

func TestTokenKeyChangesWeeklyAndWithTheDirectories(t *testing.T) {
	network, start := rostertest.NewNetwork(t, 4, nil), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Truncate(tokenKeyLifetime)
	var members []roster.Member
	directories := []roster.Index{2, 0, 1}
	newest := rostertest.SignUpdate(t, network.Operator, network.Roster, func(header *roster.Header, listed []roster.Member) []roster.Member {
		members, listed[0].IsDirectory = listed, true
		header.ActivationRound = uint64(start.UnixMilli()) / uint64(header.Parameters.RoundMs)
		var err error
		header.TokenKey, err = chooseTokenKey(start, start, nil, members, directories)
		checkNoError(t, err)
		return members
	})
	isKept := func(age time.Duration) bool {
		key, err := chooseTokenKey(start.Add(age), start, newest, members, directories)
		checkNoError(t, err)
		return key == newest.TokenKey
	}
	if !newest.HasTokens() || !isKept(tokenKeyLifetime-time.Second) || isKept(tokenKeyLifetime) {
		t.Error("the token key is missing, or does not last for exactly one week")
	}
	if directories = []roster.Index{0, 1, 3}; isKept(0) {
		t.Error("a retired directory kept the token key")
	}
	if directories = []roster.Index{0, 1, 2}; !isKept(0) {
		t.Error("an epoch with the same directories voided all tokens")
	}
	if members[1].IsRevoked = true; isKept(0) {
		t.Error("a revoked directory kept the token key")
	}
	members[1].IsRevoked = false
	if members[0].Keys = keys.NewMemberPrivate([keys.Size]byte{9}).Public(); isKept(0) {
		t.Error("a directory with new keys kept a token key that it cannot open")
	}
}

// A roster's activation time can pass before it has spread, if the relays are slow.
func TestWaitForGrantsAwaitsTheSpreadOfARosterThatIsInForce(t *testing.T) {
	const unspreadAnswerCount = 3
	var requestCount atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(Health{PublishedSerial: math.MaxUint64, HasSpread: requestCount.Add(1) > unspreadAnswerCount})
	}))
	defer service.Close()
	address, f := netip.MustParseAddrPort(service.Listener.Addr().String()), &fixture{Operator: New(t.TempDir()), t: t}
	_, err := f.Create(Addresses{Directory: netip.AddrPortFrom(testDirectoryAddress.Addr(), address.Port()-metricsPortOffset)})
	checkNoError(t, err)
	for index := range 4 {
		f.admit(fmt.Sprint(index))
	}
	time.Sleep(time.Until(desk.GetActivationTime(f.publishRoster().Header)))
	lock, err := diskio.LockFile(f.getPath(serveLockFileName))
	checkNoError(t, err)
	defer lock.Close()
	epoch := chaintest.NewTerm(keys.NewOperatorPrivate(drawSeed()), nil, directoryIndex).Epoch

	if activation, err := f.WaitForGrants(t.Context(), epoch); err != nil || !activation.IsZero() || requestCount.Load() <= unspreadAnswerCount {
		t.Errorf("WaitForGrants returned %v and %v after %d answers; expected the zero time after over %d", activation, err, requestCount.Load(), unspreadAnswerCount)
	}
	service.Close()
	if activation, err := f.WaitForGrants(t.Context(), epoch); err != nil || !activation.IsZero() {
		t.Errorf("without the service, WaitForGrants returned %v and %v; expected the zero time", activation, err)
	}
}
