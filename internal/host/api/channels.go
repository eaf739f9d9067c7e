package api

import (
	"net/http"
	"net/url"
	"strings"

	"treecast/client"
	"treecast/internal/core/outbox"
	"treecast/internal/format/message"
)

const channelPathPrefix = "/v1/channels/"

func (handler *handler) serveChannelList(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	summaries, err := handler.backend.ListChannels(request.Context())
	if err != nil {
		return err
	}
	list := client.ChannelList{Channels: make([]client.Channel, len(summaries))}
	for index, summary := range summaries {
		converted := client.Channel{Name: summary.Name, Sequence: summary.Sequence}
		if summary.Tag != (message.Tag{}) {
			converted.Tag = summary.Tag.String()
		}
		if summary.Remaining != outbox.UnlimitedRemaining {
			converted.Remaining = &summary.Remaining
		}
		list.Channels[index] = converted
	}
	writeJSON(writer, http.StatusOK, list)
	return nil
}

func (handler *handler) serveChannelClosure(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	closure, err := handler.backend.CloseChannel(request.Context(), strings.TrimPrefix(request.URL.Path, channelPathPrefix))
	if err != nil {
		return err
	}
	writeJSON(writer, http.StatusOK, client.ChannelClosure{PendingCount: closure.PendingCount})
	return nil
}
