package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/host/config"
	"treecast/internal/testutil/releasetest"
	"treecast/internal/testutil/transporttest"
)

// isolatedCore sends nothing to the addresses in its roster.
type isolatedCore struct{ node.Core }

func (core isolatedCore) TakeActions() node.Actions {
	actions := core.Core.TakeActions()
	actions.Packets, actions.Dials = nil, nil
	return actions
}

func TestDeskOfTheFirstReleaseOpensWhole(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	settings, err := config.Load(filepath.Join(releasetest.CopyDirectory(t, "desk"), "node.toml"))
	requireNoError(t, err)
	addresses := transporttest.FindFreeAddresses(t, 2)
	settings.ListenAddress, settings.APIAddress = addresses[0], addresses[1]
	// The second start reads what the first one has migrated.
	for range 2 {
		running := startNode(t, settings, Options{WrapCore: func(core node.Core, _ node.Config) node.Core { return isolatedCore{core} }})
		waitUntil(ctx, t, "the API", func() error {
			_, err := running.GetStatus(ctx)
			return err
		})
		checkReleasedEntries(ctx, t, running)
		checkReleasedChannels(ctx, t, running)
		checkReleasedReceipts(ctx, t, running)
		running.stop()
	}
}

func listReleasedEntries(t *testing.T) (entries []client.Entry) {
	for line := range bytes.Lines(releasetest.ReadFile(t, "expected/tail.jsonl")) {
		var entry client.Entry
		requireNoError(t, json.Unmarshal(line, &entry))
		entries = append(entries, entry)
	}
	return entries
}

// checkReleasedEntries reads from the start and from every cursor that the release gave out.
func checkReleasedEntries(ctx context.Context, t *testing.T, running runningNode) {
	expected, after := listReleasedEntries(t), ""
	for ; len(expected) > 0; after, expected = expected[0].Cursor, expected[1:] {
		page, err := running.ReadPage(ctx, after, 100)
		requireNoError(t, err)
		if !reflect.DeepEqual(page.Entries, expected) {
			t.Fatalf("the entries after %q are %+v; expected %+v", after, page.Entries, expected)
		}
	}
}

func checkReleasedChannels(ctx context.Context, t *testing.T, running runningNode) {
	var released client.ChannelList
	requireNoError(t, json.Unmarshal(releasetest.ReadFile(t, "expected/channels.json"), &released))
	channels, err := running.ListChannels(ctx)
	requireNoError(t, err)
	for _, expected := range released.Channels {
		if expected.Remaining != nil && *expected.Remaining == 0 {
			continue // The node may erase the name of an exhausted channel.
		}
		if !slices.ContainsFunc(channels, func(channel client.Channel) bool { return reflect.DeepEqual(channel, expected) }) {
			t.Errorf("the channels %+v lack %+v", channels, expected)
		}
	}
}

// checkReleasedReceipts repeats the pending submission and the last accepted one.
func checkReleasedReceipts(ctx context.Context, t *testing.T, running runningNode) {
	var pending client.Receipt
	requireNoError(t, json.Unmarshal(releasetest.ReadFile(t, "expected/pending.json"), &pending))
	entries := listReleasedEntries(t)
	accepted := entries[len(entries)-1]
	for _, test := range []struct {
		submission client.Submission
		id         string
		state      client.State
	}{
		{client.Submission{Channel: "story", Payload: []byte("pending"), IdempotencyKey: "pending-key"}, pending.ID, client.StatePending},
		{client.Submission{Payload: accepted.Payload, IdempotencyKey: "accepted-key"}, accepted.ID, client.StateAccepted},
	} {
		receipt, err := running.Submit(ctx, test.submission, 0)
		if err != nil || receipt.ID != test.id || receipt.State != test.state {
			t.Errorf("the repeat of %s gave %+v and error %v; expected %s %s", test.submission.IdempotencyKey, receipt, err, test.state, test.id)
		}
	}
}
