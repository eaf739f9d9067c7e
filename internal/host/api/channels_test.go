package api

import (
	"context"
	"reflect"
	"testing"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

func (backend *fakeBackend) ListChannels(context.Context) ([]outbox.ChannelSummary, error) {
	return backend.channels, backend.err
}

func (backend *fakeBackend) CloseChannel(_ context.Context, name string) (outbox.Closure, error) {
	for _, channel := range backend.channels {
		if channel.Name == name {
			return outbox.Closure{IsStored: true, PendingCount: 2}, backend.err
		}
	}
	return outbox.Closure{}, outbox.ErrUnknownChannel
}

func TestChannelsAreListedAndClosedByName(t *testing.T) {
	const name = "a/../b c?d#é%2F"
	backend := &fakeBackend{channels: []outbox.ChannelSummary{
		{Name: name, Tag: message.Tag{1}, Sequence: 7, Remaining: outbox.UnlimitedRemaining}, {Name: "exhausted", Sequence: 3},
	}}
	fixture := newFixture(t, backend)
	expected := []client.Channel{{Name: name, Tag: message.Tag{1}.String(), Sequence: 7}, {Name: "exhausted", Sequence: 3, Remaining: new(0)}}
	if channels, err := fixture.client.ListChannels(t.Context()); err != nil || !reflect.DeepEqual(channels, expected) {
		t.Errorf("ListChannels returned %+v, %v; expected %+v", channels, err, expected)
	}
	if closure, err := fixture.client.CloseChannel(t.Context(), name); err != nil || closure.PendingCount != 2 {
		t.Errorf("CloseChannel returned %+v, %v", closure, err)
	}
	checkError(t, fixture.sendRequest("DELETE", "/v1/channels/other", ""), 404, "not_found")
	checkError(t, fixture.sendRequest("DELETE", "/v1/channels", ""), 405, "method_not_allowed")
	checkError(t, fixture.sendRequest("GET", "/v1/channels/exhausted", ""), 405, "method_not_allowed")
	checkError(t, fixture.sendRequest("DELETE", "/v1/channels/exhausted", "", "Authorization", ""), 401, "unauthorized")
	backend.err = outbox.ErrClosureNotStored
	checkError(t, fixture.sendRequest("DELETE", "/v1/channels/exhausted", ""), 500, "storage_failed")
}

func TestEmptyChannelListIsAnArray(t *testing.T) {
	if body := newFixture(t, &fakeBackend{}).sendRequest("GET", "/v1/channels", "").Body.String(); body != "{\"channels\":[]}\n" {
		t.Errorf("the body is %s", body)
	}
}
