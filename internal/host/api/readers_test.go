package api

import (
	"errors"
	"fmt"
	"testing"

	"treecast/client"
	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
	"treecast/internal/testutil/apitest"
	"treecast/internal/testutil/require"
)

func TestEachPersonHasOwnCountsAndFollowsOwnWatches(t *testing.T) {
	desk, ctx, directory := newFixture(t, &fakeBackend{}), t.Context(), t.TempDir()
	keeper := desk.startKeeper()
	tokens := map[string]string{"desk": testToken}
	var url string
	restartHandler := func() {
		desk.handler = NewHandler(testToken, directory, &fakeBackend{}, desk.store)
		server := apitest.StartServer(t, testToken, desk.handler)
		t.Cleanup(server.Close)
		url = server.URL
	}
	newClient := func(name string) *client.Client {
		created := client.New(url, tokens[name])
		t.Cleanup(created.CloseIdleConnections)
		return created
	}
	checkCounts := func(step, expected string) {
		t.Helper()
		var counts [][]uint64
		for _, name := range []string{"desk", "ana", "ana-phone", "ben"} {
			watches, err := newClient(name).ListWatches(ctx)
			requireNoError(t, err)
			counts = append(counts, []uint64{watches[0].NewCount, watches[1].NewCount})
		}
		require.Equal(t, "counts after "+step, fmt.Sprint(counts), expected)
	}
	restartHandler()
	tokens["ana"], tokens["ben"] = desk.createToken(t, "ana", "read"), desk.createToken(t, "ben", "read")
	tokens["ana-phone"] = desk.createToken(t, "ana-phone", "read&person=ana")
	for _, name := range []string{"port", "school"} {
		requireNoError(t, newClient("desk").PutWatch(ctx, name, name))
	}
	desk.appendMessages(signTips("port 1", "port 2", "school 1"))
	_, err := keeper.KeepBackfill(ctx, []inboxlog.Entry{{Message: signTips("an archived port")[0], AppendTime: 1}})
	requireNoError(t, err)
	checkCounts("three deliveries and one backfilled tip", "[[3 1] [3 1] [3 1] [3 1]]")
	requireNoError(t, newClient("ana-phone").MarkWatchSeen(ctx, "port", ""))
	checkCounts("ana's mark", "[[3 1] [0 1] [0 1] [3 1]]")
	requireNoError(t, newClient("desk").MarkWatchSeen(ctx, "port", ""))
	checkCounts("the api_token's mark", "[[0 1] [0 1] [0 1] [3 1]]")
	requireNoError(t, newClient("ana").FollowWatch(ctx, "school", false))
	requireNoError(t, newClient("desk").FollowWatch(ctx, "port", false))
	desk.appendMessages(signTips("port and school"))
	checkCounts("unfollowing", "[[0 2] [1 0] [1 0] [4 2]]")
	restartHandler()
	checkCounts("a restart", "[[0 2] [1 0] [1 0] [4 2]]")
	requireNoError(t, newClient("ana").FollowWatch(ctx, "school", true))
	requireNoError(t, newClient("desk").FollowWatch(ctx, "port", true))
	checkCounts("following again", "[[1 2] [1 2] [1 2] [4 2]]")

	requireNoError(t, newClient("desk").RevokeToken(ctx, "ben"))
	requireNoError(t, newClient("desk").RemoveWatch(ctx, "port"))
	states, err := desk.store.ListReaderStates()
	if err != nil || len(states) != 1 || states[0].Person != "ana" || states[0].WatchName != "school" {
		t.Errorf("the stored states are %+v with error %v; expected only ana's of the watch school", states, err)
	}
}

// unreadableWatches is a WatchStorage whose file is damaged, which must not prevent a revocation.
type unreadableWatches struct{ WatchStorage }

func (unreadableWatches) ListWatches() ([]store.Watch, error) { return nil, errors.New("damaged") }
